/**
 * What replication needs from an index, with no Lucene in it. Replication moves a {@link io.sluice.shard.CommitPoint}'s
 * files and a primary's log records without looking inside them, so the simulator can put a model in Lucene's place.
 * Read {@link io.sluice.shard.ShardHost} first.
 */
@NullMarked
package io.sluice.shard;

import org.jspecify.annotations.NullMarked;
