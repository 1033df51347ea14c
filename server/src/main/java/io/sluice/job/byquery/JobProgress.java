package io.sluice.job.byquery;

import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.job.JobState;
import io.sluice.schema.Appended;
import io.sluice.schema.Fixed64;
import io.sluice.schema.Records;
import io.sluice.schema.Tag;
import io.sluice.write.JobCounts;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** What a job's next runner needs to know. Only the job's own thread uses it. */
final class JobProgress {
    /** A successor must be told of {@link JobState#CLOSING}, since the tallies that were closed look as if they had everything. */
    JobState state = JobState.PREPARING;

    /** Names the parts of the list of matches. */
    long listing;

    List<Long> partSizes = List.of();
    long total;

    /** Every match at a lower position is done with. */
    long done;

    /** Of those that no shard has counted, and the job's own failures. */
    JobCounts unwritten = JobCounts.NONE;

    boolean cancelled;
    boolean createdAnIndex;
    long retries;
    long throttledMillis;

    /** What each shard last said. A shard is stored here before it is sent anything, so that the last runner can close them all. */
    final SortedMap<ShardId, JobCounts> shards = new TreeMap<>();

    final Destinations destinations = new Destinations();

    /** Of a reindex's matches that are not done with. */
    final Placements placements = new Placements();

    final RunnerLosses losses = new RunnerLosses();

    /** As {@link MatchIndices} has them. */
    final SortedMap<String, String> heirs = new TreeMap<>();

    /** Those that it has begun to go over to. */
    final SortedMap<String, String> newSuccessors = new TreeMap<>();

    /**
     * A match that one runner copied may be gone when the next comes to it, and would then count as a no-op too. So no-ops are at most
     * what the other counts leave.
     */
    JobCounts counts() {
        JobCounts sum = shards.values().stream().reduce(unwritten, JobCounts::plus);
        long excess = handled(sum) - total;
        return excess > 0 ? sum.plus(JobCounts.ofNoops(-Math.min(excess, sum.noops()))) : sum;
    }

    static long handled(JobCounts counts) {
        return counts.written() + counts.conflicts() + counts.noops();
    }

    /** A shard forgets a tally that an earlier runner closed long ago, and then answers with an empty one. */
    void noteClosed(Map<ShardId, JobCounts> closed) {
        closed.forEach((shard, counts) -> {
            if (!counts.equals(JobCounts.NONE)) shards.put(shard, counts);
        });
    }

    /** Only the first failure of the job itself is kept, since the others follow from it. */
    void fail(QueryOrder order, SluiceException cause) {
        if (!unwritten.hasFailed())
            unwritten = unwritten.plus(
                    JobCounts.failed(String.join(",", order.indices().parts()), null, cause));
    }

    String partName(int number) {
        return partName(listing, number);
    }

    static String partName(long listing, int number) {
        return HexFormat.of().toHexDigits(listing) + "-" + number;
    }

    /** As a job's record has it. What feature level 1 stored ends with the placements. */
    private record Saved(
            JobState state,
            @Fixed64 long listing,
            List<Long> partSizes,
            long total,
            long done,
            JobCounts unwritten,
            boolean cancelled,
            boolean createdAnIndex,
            long retries,
            long throttledMillis,
            Map<ShardId, JobCounts> shards,
            Map<String, String> destinations,
            Placements.Saved placements,
            @Tag(1) @Appended RunnerLosses.Saved losses,
            @Tag(2) @Appended Map<String, String> heirs,
            @Tag(3) @Appended Map<String, String> newSuccessors,
            @Tag(4) @Appended List<String> outdated) {}

    static JobProgress decode(byte[] state) {
        JobProgress progress = new JobProgress();
        if (state.length == 0) return progress;
        Saved saved = Records.fromStoredBytes(state, Saved.class);
        progress.state = saved.state;
        progress.listing = saved.listing;
        progress.partSizes = saved.partSizes;
        progress.total = saved.total;
        progress.done = saved.done;
        progress.unwritten = saved.unwritten;
        progress.cancelled = saved.cancelled;
        progress.createdAnIndex = saved.createdAnIndex;
        progress.retries = saved.retries;
        progress.throttledMillis = saved.throttledMillis;
        progress.shards.putAll(saved.shards);
        progress.destinations.uuids.putAll(saved.destinations);
        progress.placements.restore(saved.placements);
        progress.losses.restore(saved.losses);
        progress.heirs.putAll(saved.heirs);
        progress.newSuccessors.putAll(saved.newSuccessors);
        progress.destinations.outdated.addAll(saved.outdated);
        return progress;
    }

    byte[] encode() {
        return Records.toBytes(new Saved(
                state,
                listing,
                partSizes,
                total,
                done,
                unwritten,
                cancelled,
                createdAnIndex,
                retries,
                throttledMillis,
                shards,
                destinations.uuids,
                placements.saved(),
                losses.saved(),
                heirs,
                newSuccessors,
                List.copyOf(destinations.outdated)));
    }
}
