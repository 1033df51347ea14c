package io.sluice.job.byquery;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.job.JobState;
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

    static JobProgress decode(byte[] state) {
        JobProgress progress = new JobProgress();
        if (state.length == 0) return progress;
        Decoder in = new Decoder(state);
        progress.state = in.choice(JobState.values());
        progress.listing = in.fixedLong();
        progress.partSizes = in.list(Decoder::number);
        progress.total = in.number();
        progress.done = in.number();
        progress.unwritten = JobCounts.readFrom(in);
        progress.cancelled = in.flag();
        progress.createdAnIndex = in.flag();
        progress.retries = in.number();
        progress.throttledMillis = in.number();
        for (int left = in.count(); left > 0; left--) progress.shards.put(ShardId.readFrom(in), JobCounts.readFrom(in));
        for (int left = in.count(); left > 0; left--) progress.destinations.uuids.put(in.string(), in.string());
        progress.placements.readFrom(in);
        // What feature level 1 stored ends here.
        if (in.remaining() > 0) progress.losses.readFrom(in);
        for (var uuids : List.of(progress.heirs, progress.newSuccessors)) {
            for (int left = in.remaining() > 0 ? in.count() : 0; left > 0; left--) uuids.put(in.string(), in.string());
        }
        if (in.remaining() > 0) progress.destinations.outdated.addAll(in.strings());
        return progress;
    }

    byte[] encode() {
        Encoder out = new Encoder().number(state.ordinal()).fixedLong(listing);
        unwritten.writeTo(
                out.list(partSizes, (size, _) -> out.number(size)).number(total).number(done));
        out.flag(cancelled).flag(createdAnIndex).number(retries).number(throttledMillis);
        out.list(shards.entrySet(), (shard, _) -> {
            shard.getKey().writeTo(out);
            shard.getValue().writeTo(out);
        });
        out.list(
                destinations.uuids.entrySet(),
                (to, _) -> out.string(to.getKey()).string(to.getValue()));
        placements.writeTo(out);
        losses.writeTo(out);
        for (var uuids : List.of(heirs, newSuccessors))
            out.list(uuids.entrySet(), (heir, _) -> out.string(heir.getKey()).string(heir.getValue()));
        return out.strings(List.copyOf(destinations.outdated)).toBytes();
    }
}
