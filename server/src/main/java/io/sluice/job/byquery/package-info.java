/**
 * {@code _update_by_query}, {@code _delete_by_query} and {@code _reindex}. Each first has every shard choose its <em>matches</em>, and
 * lists their ids in the bucket. A match's place in that list is its <em>position</em>. The matches are then written in <em>rounds</em>,
 * and each shard's {@link io.sluice.write.JobTally} sees to it that no position is applied or counted twice, whichever nodes run the
 * job. Read {@link io.sluice.job.byquery.QueryJob} first.
 */
@NullMarked
package io.sluice.job.byquery;

import org.jspecify.annotations.NullMarked;
