/**
 * Aggregations. An {@link io.sluice.search.aggregation.Aggregation} is the parsed request, and its <em>tally</em> is what
 * has been counted so far. A node collects all its shards into one tally and sends that as bytes. The node that the client
 * talks to adds those up and renders them. Read {@link io.sluice.search.aggregation.Aggregations} first.
 */
@NullMarked
package io.sluice.search.aggregation;

import org.jspecify.annotations.NullMarked;
