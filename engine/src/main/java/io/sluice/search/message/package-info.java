/**
 * What nodes say to each other about a search. The <em>gatherer</em> is the node that the client talks to. It sends a
 * {@link io.sluice.search.message.NodeQuery} to each node that it picked, and gets a {@link
 * io.sluice.search.message.NodeAnswer} for all that node's shards together. A shard's <em>rank</em> is its position among
 * the search's shards, and breaks ties between hits.
 */
@NullMarked
package io.sluice.search.message;

import org.jspecify.annotations.NullMarked;
