package io.sluice.job.byquery;

import io.sluice.id.ShardId;
import io.sluice.write.JobCounts;
import io.sluice.write.message.JobStep;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * What {@code max_docs} leaves to one round. Writes are allowed only below a position up to which there would be room if every match
 * that is still open were written. That is true whatever other runners have done, so together they write no more than {@code max_docs}.
 *
 * @param before each shard's counts when the job had that much room
 */
record WriteQuota(long room, Map<ShardId, JobCounts> before) {
    static WriteQuota of(QueryOrder order, JobProgress progress) {
        return new WriteQuota(order.maxDocs() - progress.counts().written(), Map.copyOf(progress.shards));
    }

    long roomAfter(Map<ShardId, JobCounts> counts) {
        return room
                - counts.entrySet().stream()
                        .mapToLong(shard -> shard.getValue().written()
                                - before.getOrDefault(shard.getKey(), JobCounts.NONE)
                                        .written())
                        .sum();
    }

    /** The position for {@link JobStep#writesBelow}. */
    long writesBelow(LongStream open, Map<ShardId, JobCounts> counts) {
        // Most jobs have no limit, and are spared the sorting.
        if (room > Integer.MAX_VALUE) return JobStep.ANYWHERE;
        return open.sorted().skip(roomAfter(counts)).findFirst().orElse(JobStep.ANYWHERE);
    }
}
