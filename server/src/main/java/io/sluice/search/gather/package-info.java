/**
 * The gatherer's side of a search: it picks a copy of each shard, calls their nodes, goes around those that refuse or are slow,
 * and merges the answers. Read {@link io.sluice.search.gather.Gatherer} first.
 */
@NullMarked
package io.sluice.search.gather;

import org.jspecify.annotations.NullMarked;
