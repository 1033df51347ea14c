package io.sluice.job.byquery;

import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.job.JobRun;
import io.sluice.job.byquery.MatchAction.PlacedWrite;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Moment;
import io.sluice.write.JobCounts;
import io.sluice.write.JobTally;
import io.sluice.write.Operation;
import io.sluice.write.message.Addressing;
import io.sluice.write.message.JobStep;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import io.sluice.write.route.HoldLimit;
import io.sluice.write.route.WriteRouter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Brings one runner's writes to their shards as {@link JobStep}s, through any failover. One thread at a time uses it, and waits in it. */
final class TalliedWrites {
    /** A step is one turn of its shard, which other writes may have to wait for. */
    private static final long STEP_BYTES = 2 << 20;

    private static final long FIRST_PAUSE_MILLIS = 20;
    private static final long MAX_PAUSE_MILLIS = 1_000;

    private static final Duration CLOSING_BLINDLY = Duration.ofSeconds(10);

    private final JobMeans means;
    private final JobRun run;
    private final boolean proceeds;

    /** How far each shard's tally is known to have come. */
    private final Map<ShardId, Long> reached = new HashMap<>();

    /**
     * What came of a round.
     *
     * @param counts each shard's, for the whole job
     * @param isWhole if not, the job has failed, was cancelled or has written enough, or there is a refusal
     * @param refusal why the catalog forbids some of the writes
     */
    record Sent(
            Map<ShardId, JobCounts> counts,
            int retries,
            boolean isWhole,
            @Nullable SluiceException refusal) {}

    TalliedWrites(JobMeans means, JobRun run, boolean proceeds) {
        this.means = means;
        this.run = run;
        this.proceeds = proceeds;
    }

    /** A write's part of a full step, which has its script only once. */
    static long costInAStep(Operation operation) {
        long own = operation.costBytesAfter(operation);
        return own + (operation.costBytes() - own) * own / STEP_BYTES;
    }

    /** Every earlier position must be done with. The version is that of the catalog by which the writes were addressed. */
    Sent send(List<PlacedWrite> writes, WriteQuota quota, long catalogVersion) {
        Map<ShardId, List<PlacedWrite>> left = writes.stream()
                .collect(Collectors.groupingBy(
                        write -> write.item().shard(), LinkedHashMap::new, Collectors.toCollection(ArrayList::new)));
        Map<ShardId, JobCounts> counts = new HashMap<>();
        int retries = 0;
        for (long pause = FIRST_PAUSE_MILLIS; !left.isEmpty() && !run.wishes().cancelled(); ) {
            Map<ShardId, List<ShardRequest.Writes>> steps = new LinkedHashMap<>();
            if (quota.roomAfter(counts) <= 0) break;
            long writesBelow = quota.writesBelow(
                    left.values().stream().flatMap(List::stream).mapToLong(PlacedWrite::position), counts);
            left.forEach((shard, own) ->
                    steps.put(shard, stepsOf(own, reached.getOrDefault(shard, 0L), writesBelow, catalogVersion)));
            SluiceException refusal = exchange(steps, counts);
            boolean advanced = false;
            for (Map.Entry<ShardId, List<PlacedWrite>> shard : left.entrySet()) {
                // To the quota a write stays open until it has been counted.
                if (!counts.containsKey(shard.getKey())) continue;
                long next = reached.getOrDefault(shard.getKey(), 0L);
                advanced |= shard.getValue().removeIf(write -> write.position() < next);
            }
            left.values().removeIf(List::isEmpty);
            if (refusal != null || counts.values().stream().anyMatch(JobCounts::hasFailed))
                return new Sent(counts, retries, left.isEmpty(), refusal);
            if (advanced) continue;
            retries++;
            JobRun.sleep(pause);
            pause = Math.min(2 * pause, MAX_PAUSE_MILLIS);
        }
        return new Sent(counts, retries, left.isEmpty(), null);
    }

    /** Gives the shards' final counts. No runner's step is applied afterwards, however late it comes. */
    Map<ShardId, JobCounts> close(Set<ShardId> shards) {
        Map<ShardId, JobCounts> counts = new HashMap<>();
        for (long pause = 0; ; pause = MAX_PAUSE_MILLIS) {
            Map<ShardId, List<ShardRequest.Writes>> steps = new LinkedHashMap<>();
            for (ShardId shard : shards) {
                IndexMetadata index = means.indexOf(shard);
                if (index == null || reached.getOrDefault(shard, 0L) == JobTally.CLOSED) continue;
                steps.put(shard, emptyStep(run.id(), index, JobTally.CLOSED));
            }
            if (steps.isEmpty()) return counts;
            JobRun.sleep(pause);
            var _ = exchange(steps, counts);
        }
    }

    /** Asks a shard how far its tally has come. */
    long reachedBy(ShardId shard) {
        Map<ShardId, JobCounts> answered = new HashMap<>();
        for (long pause = 0; answered.isEmpty(); pause = MAX_PAUSE_MILLIS) {
            JobRun.sleep(pause);
            IndexMetadata index = means.indexOf(shard);
            if (index == null) throw SluiceException.indexNotFound(shard.indexUuid());
            SluiceException refusal = exchange(Map.of(shard, emptyStep(run.id(), index, 0)), answered);
            if (refusal != null) throw refusal;
        }
        return reached.getOrDefault(shard, 0L);
    }

    /** For a job whose shards are not known. It tries each once, so that one which is down does not keep the job from ending. */
    static void closeEverywhere(JobMeans means, long job) {
        Map<ShardId, List<ShardRequest.Writes>> steps = new LinkedHashMap<>();
        for (IndexMetadata index : means.resolver().cached().indices().values())
            index.shardIds().forEach(shard -> steps.put(shard, emptyStep(job, index, JobTally.CLOSED)));
        HoldLimit hold = new HoldLimit(CLOSING_BLINDLY, Deadline.after(Moment.now(Clock.SYSTEM), CLOSING_BLINDLY));
        means.router()
                .advance(steps, hold)
                .forEach((_, replies) ->
                        replies.getFirst().exceptionally(ShardReply::of).join());
    }

    private static List<ShardRequest.Writes> emptyStep(long job, IndexMetadata index, long end) {
        JobStep step = new JobStep(job, index.name(), 0, List.of(), end, true);
        return List.of(new ShardRequest.Writes(step, index.mappingVersion(), Addressing.BY_NAME, List.of()));
    }

    private List<ShardRequest.Writes> stepsOf(
            List<PlacedWrite> writes, long reachedBefore, long writesBelow, long catalogVersion) {
        IndexMetadata index = writes.getLast().item().index();
        List<Addressing.Alias> aliases = writes.stream()
                .map(PlacedWrite::item)
                .filter(item -> item.alias() != null)
                .map(item -> Addressing.Alias.of(item.index(), Objects.requireNonNull(item.alias())))
                .distinct()
                .toList();
        var addressing =
                new Addressing(catalogVersion, aliases, writes.getFirst().views());
        List<ShardRequest.Writes> steps = new ArrayList<>();
        long after = reachedBefore;
        for (Iterator<PlacedWrite> rest = writes.iterator(); rest.hasNext(); ) {
            List<Long> positions = new ArrayList<>();
            List<Operation> operations = new ArrayList<>();
            for (long bytes = 0;
                    bytes < STEP_BYTES && rest.hasNext();
                    bytes += operations.getLast().costBytesAfter(operations.getFirst())) {
                PlacedWrite write = rest.next();
                positions.add(write.position());
                operations.add(write.item().operation());
            }
            JobStep step = new JobStep(run.id(), index.name(), after, positions, positions.getLast() + 1, proceeds)
                    .writingBelow(writesBelow);
            steps.add(new ShardRequest.Writes(step, index.mappingVersion(), addressing, operations));
            after = step.end();
        }
        return steps;
    }

    /** Notes the tallies that come back, and gives a failure that sending the same again would not get past. */
    private @Nullable SluiceException exchange(
            Map<ShardId, List<ShardRequest.Writes>> steps, Map<ShardId, JobCounts> counts) {
        // Their time runs from before the lease is checked, or a pause here could outlast a closed tally.
        Deadline deadline = Deadline.after(Moment.now(Clock.SYSTEM), WriteRouter.MAX_WAIT);
        run.requireLease();
        Map<ShardId, Long> confirmed = Map.copyOf(reached);
        SluiceException refusal = null;
        SluiceException loss = null;
        for (var shard : means.router()
                .advance(steps, new HoldLimit(WriteRouter.MAX_WAIT, deadline))
                .entrySet()) {
            for (CompletableFuture<ShardReply> pending : shard.getValue()) {
                try {
                    JobTally tally =
                            JobMeans.reply(pending, ShardReply.Tallied.class).tally();
                    if (tally.next() < confirmed.getOrDefault(shard.getKey(), 0L)) loss = lossIn(shard.getKey());
                    else if (tally.next() < reached.getOrDefault(shard.getKey(), 0L)) continue;
                    reached.put(shard.getKey(), tally.next());
                    counts.put(shard.getKey(), tally.counts());
                } catch (SluiceException e) {
                    if (!JobMeans.passes(e) || e.type().equals(Addressing.ALIAS_CHANGED)) refusal = e;
                }
            }
        }
        return loss != null ? loss : refusal;
    }

    /** A tally is told only once it is in the log, so it goes back only if a slot is given up. */
    private SluiceException lossIn(ShardId shard) {
        IndexMetadata index = means.indexOf(shard);
        return new SluiceException(
                500,
                "illegal_state_exception",
                "a shard of [" + (index == null ? shard.indexUuid() : index.name())
                        + "] has lost some of this job's writes, since a part of its log was given up");
    }
}
