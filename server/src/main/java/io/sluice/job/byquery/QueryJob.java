package io.sluice.job.byquery;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.id.ShardId;
import io.sluice.indices.DeletedIndexRetry;
import io.sluice.job.JobRecord;
import io.sluice.job.JobRun;
import io.sluice.job.JobService;
import io.sluice.job.JobState;
import io.sluice.job.byquery.MatchAction.PlacedWrite;
import io.sluice.job.byquery.MatchAction.WriteRound;
import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.write.JobCounts;
import io.sluice.write.MatchPage;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.WriteCondition;
import io.sluice.write.route.RequestAge;
import io.sluice.write.route.WriteRouter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One runner's work on a job that is in the bucket: it lists the matches, writes them in rounds, and closes the shards' tallies. */
final class QueryJob {
    /** So many are no more than one bulk. */
    static final int FEW_MATCHES = 1_000;

    /** A round ends with a wait for the log, so it must give each shard several times as long to work. */
    private static final long ROUND_BYTES_PER_SHARD = 32 << 20;

    /** Of the node's memory for requests. */
    private static final int ROUNDS_PER_BUDGET = 8;

    /** For each match that was left unwritten, so many more are tried beyond {@code max_docs}. */
    private static final int LOOK_AHEAD = 8;

    private final JobMeans means;
    private final QueryOrder order;
    private final List<MatchSource> sources;
    private final JobRun run;
    private final JobRoom room;
    private final MemoryClaim listMemory;
    private final JobProgress progress;
    private final MatchAction matchAction;
    private final TalliedWrites writes;
    private final MatchIndices places;
    private final SwitchFollower switches;

    /** The part of the list that is in memory, and its first position. */
    private List<ListedMatch> part = List.of();

    private long partStart;
    private int roundSize;
    private int outdatedSaved;

    /** A round that is being written while the next is prepared. */
    private record Flight(long end, JobCounts unwritten, CompletableFuture<TalliedWrites.Sent> sent) {}

    private @Nullable Flight flight;

    QueryJob(JobMeans means, QueryOrder order, List<MatchSource> sources, JobRun run) {
        this.means = means;
        this.order = order;
        this.sources = sources;
        this.run = run;
        room = new JobRoom(means.memory());
        listMemory = means.memory().open();
        progress = JobProgress.decode(run.checkpoint());
        if (run.isResumed()) progress.losses.watchFrom(progress.done, () -> run.save(snapshot()));
        places = new MatchIndices(order, sources, progress.heirs);
        matchAction = MatchAction.of(means.behind(run.fence()), places, progress);
        writes = new TalliedWrites(means, run, order.proceeds());
        switches = new SwitchFollower(means, places, run, progress, writes);
        // What a copy takes is known only once some have been read.
        long bytesEach = Operation.OVERHEAD_BYTES
                + (order.script() == null ? 0L : order.script().length());
        roundSize =
                order.copy() != null ? FEW_MATCHES : Math.clamp(roundBytes() / bytesEach, 1, MatchListing.PART_MATCHES);
    }

    private long roundBytes() {
        return Math.min(
                ROUND_BYTES_PER_SHARD * Math.max(1, progress.shards.size()),
                means.memory().limitBytes() / ROUNDS_PER_BUDGET);
    }

    /** The first runner brings the listing that the request has begun. */
    ObjectNode run(@Nullable MatchListing begun) {
        try (var _ = room.hold(order, sources);
                listMemory) {
            // Its catalog may not have the job's indices yet, which would then pass for deleted.
            while (begun == null
                    && !attempt(() -> Failures.await(means.resolver().latest()))) run.requireLease();
            try (var _ = room.holdViews(order, sources, means.resolver().cached())) {
                if (progress.state == JobState.PREPARING) list(begun);
                if (progress.state == JobState.WORKING) write();
            }
        } catch (CancellationException e) {
            throw e;
        } catch (RuntimeException | StackOverflowError e) {
            progress.fail(order, Errors.explain(e));
        }
        land();
        if (progress.state != JobState.CLOSING) {
            progress.cancelled = run.wishes().cancelled();
            progress.state = JobState.CLOSING;
            run.save(snapshot());
        }
        progress.noteClosed(writes.close(progress.shards.keySet()));
        if (order.copy() != null) run.fence().settle();
        try {
            while (!attempt(() -> means.refresh(order, progress))) run.requireLease();
            means.requireNamedIndices(order, progress);
            if (places.mayLeaveATargetBehind()
                    && !progress.cancelled
                    && !progress.counts().hasFailed()) places.requireNoTargetLeftBehind(awaitLatestCatalog());
        } catch (SluiceException e) {
            progress.fail(order, e);
        }
        run.report(snapshot());
        return new JobAnswers(order, progress, run.wishes().rate()).result();
    }

    /** A job that has done its work must not fail for an outage of the store. */
    private Catalog awaitLatestCatalog() {
        for (; ; JobRun.sleep(JobMeans.RETRY_MILLIS)) {
            run.requireLease();
            try {
                return Failures.await(means.resolver().latest());
            } catch (SluiceException e) {
                if (e.status() != 503) throw e;
            }
        }
    }

    /** False, after a pause, if the work fails in a way that passes. */
    private boolean attempt(Runnable work) {
        try {
            work.run();
            return true;
        } catch (SluiceException e) {
            if (!JobMeans.passes(e)) throw e;
            JobRun.sleep(JobMeans.RETRY_MILLIS);
            return false;
        }
    }

    /** Nothing has been written yet, so a listing that cannot go on can start again. */
    private void list(@Nullable MatchListing begun) {
        for (MatchListing listing = begun; progress.state == JobState.PREPARING && goesOn(); listing = null) {
            try {
                store(listing != null ? listing : new MatchListing(means, order, sources, RequestAge.NONE));
            } catch (SluiceException e) {
                if (!JobMeans.passes(e) && !e.type().equals(MatchPage.LOST) && !DeletedIndexRetry.lostAnIndex(e))
                    throw e;
                JobRun.sleep(JobMeans.RETRY_MILLIS);
            }
        }
    }

    private void store(MatchListing listing) {
        // One part is fetched while another is being stored.
        long atOnce = Math.min(listing.total(), 2L * MatchListing.PART_MATCHES);
        try (var _ = room.awaitFor(atOnce, run::requireLease);
                MemoryClaim notes = room.forNotes()) {
            storeParts(listing, notes);
        }
    }

    private void storeParts(MatchListing listing, MemoryClaim notes) {
        progress.listing = ThreadLocalRandom.current().nextLong();
        progress.total = listing.total();
        run.report(snapshot());
        List<Long> sizes = new ArrayList<>();
        CompletableFuture<?> stored = CompletableFuture.completedFuture(true);
        long listed = 0;
        while (listed < order.mostMatches()) {
            if (!goesOn()) return;
            CompletableFuture<?> lastStored = stored;
            var patience = new MatchListing.Patience(
                    notes,
                    () -> {
                        Failures.await(lastStored);
                        return IntStream.range(0, sizes.size())
                                .mapToObj(this::readPart)
                                .flatMap(List::stream);
                    },
                    this::goesOn);
            List<ListedMatch> next = sizes.isEmpty() ? firstPart(listing, patience) : listing.next(patience);
            if (next.isEmpty()) break;
            String name = progress.partName(sizes.size());
            Failures.await(stored);
            stored = JobService.aside(() -> {
                run.putPart(name, ListedMatch.encode(next));
                return true;
            });
            if (sizes.isEmpty()) keep(next, 0);
            sizes.add((long) next.size());
            listed += next.size();
        }
        Failures.await(stored);
        places.requireListedWhole(means.resolver().cached());
        progress.total = listed;
        progress.partSizes = sizes;
        // It is saved along with the first round's shards.
        progress.state = JobState.WORKING;
    }

    /** The first pages are too short for an object and a round of their own. */
    private List<ListedMatch> firstPart(MatchListing listing, MatchListing.Patience patience) {
        List<ListedMatch> first = listing.next(patience);
        if (first.size() >= order.mostMatches()) return first;
        List<ListedMatch> second =
                listing.next(new MatchListing.Patience(patience.notes(), first::stream, patience.isWanted()));
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private List<ListedMatch> readPart(int number) {
        return ListedMatch.decode(run.part(progress.partName(number)));
    }

    private boolean goesOn() {
        run.requireLease();
        return !run.wishes().cancelled() && !progress.counts().hasFailed();
    }

    private void write() {
        while (goesOn()) {
            long from = flight == null ? progress.done : flight.end();
            long wanted = limit() - from;
            if (wanted <= 0 && flight == null) return;
            if (wanted <= 0) land();
            else if (switches.isDue()) followSwitch();
            else writeRound(from, wanted);
        }
    }

    private void followSwitch() {
        land();
        switches.follow(() -> run.save(snapshot()));
        part = List.of();
    }

    /** The position up to which it prepares writes. A {@link WriteQuota} says which of them may be applied. */
    private long limit() {
        JobCounts counts = progress.counts();
        if (hasWrittenEnough()) return progress.done;
        return Math.min(progress.total, order.neededBelow(LOOK_AHEAD * (counts.conflicts() + counts.noops())));
    }

    private boolean hasWrittenEnough() {
        return progress.counts().written() >= order.maxDocs();
    }

    private void writeRound(long from, long wanted) {
        Moment began = Moment.now(Clock.SYSTEM);
        double rate = run.wishes().rate();
        // A round cannot be much shorter than a second, so a high rate needs more than one batch in it.
        long size = rate == JobRecord.Wishes.UNLIMITED
                ? roundSize
                : Math.min(roundSize, Math.max(1, (long) rate / order.batchSize()) * order.batchSize());
        List<ListedMatch> matches = matches(from, (int) Math.min(size, wanted));
        int covered;
        try (MemoryClaim memory = means.memory().open()) {
            WriteRound round = prepare(matches, from, memory);
            land();
            if (round == null || progress.done != from || hasWrittenEnough() || !goesOn()) return;
            covered = round.matches();
            if (covered == 0) return;
            WriteRound enlisted = enlist(round);
            WriteQuota quota = WriteQuota.of(order, progress);
            long catalogVersion =
                    order.copy() == null ? means.resolver().cached().version() : progress.destinations.catalogVersion;
            flight = new Flight(
                    from + covered,
                    enlisted.unwritten(),
                    JobService.aside(() -> writes.send(enlisted.writes(), quota, catalogVersion)));
            memory.holdUntil(flight.sent());

            roundSize = Math.clamp(
                    roundBytes() * matches.size() / Math.max(1, round.costBytes()),
                    1,
                    Math.min(4 * roundSize, MatchListing.PART_MATCHES));
        }
        throttle(began, from, covered);
    }

    /** Null if it has to be tried again, which is then done with fewer. */
    private @Nullable WriteRound prepare(List<ListedMatch> matches, long from, MemoryClaim memory) {
        try {
            WriteRound round = matchAction.prepare(matches, from);
            memory.add(round.costBytes());
            if (order.copy() == null && order.script() != null)
                memory.add(round.shards() * order.script().length());
            return round;
        } catch (SluiceException e) {
            if (!switches.isDue()) roundSize = JobMeans.fewerAfter(e, matches.size());
            return null;
        }
    }

    /** Up to so many, and fewer at the end of a part. */
    private List<ListedMatch> matches(long from, int most) {
        if (from < partStart || from >= partStart + part.size()) readPartAt(from);
        int offset = (int) (from - partStart);
        return part.subList(offset, Math.min(part.size(), offset + most));
    }

    private void readPartAt(long position) {
        keep(List.of(), position);
        int number = 0;
        long start = 0;
        while (start + progress.partSizes.get(number) <= position) start += progress.partSizes.get(number++);
        try (var _ = room.awaitFor(progress.partSizes.get(number), run::requireLease)) {
            List<ListedMatch> whole = readPart(number);
            keep(whole.subList((int) (position - start), whole.size()), position);
        }
    }

    private void keep(List<ListedMatch> ahead, long position) {
        part = JobRoom.worthKeeping(ahead, run.wishes().rate(), order.batchSize());
        partStart = position;
        listMemory.force(ListedMatch.memoryBytes(part) - listMemory.bytes());
    }

    /** Gives the round to send, once every later runner knows where its writes go. */
    private WriteRound enlist(WriteRound round) {
        int known = progress.shards.size();
        long placed = progress.placements.end();
        boolean redirected = order.copy() != null && switches.redirect(round.writes());
        List<PlacedWrite> enlisted = order.copy() == null ? round.writes() : asFirstPlaced(round);
        enlisted.stream()
                .map(write -> write.item().shard())
                .distinct()
                .forEach(shard -> progress.shards.putIfAbsent(shard, JobCounts.NONE));
        boolean outdatedMore = progress.destinations.outdated.size() > outdatedSaved;
        outdatedSaved = progress.destinations.outdated.size();
        if (redirected || outdatedMore || progress.shards.size() > known || progress.placements.end() > placed)
            run.save(snapshot());
        JobCounts leftOut = JobCounts.ofNoops((long) round.writes().size() - enlisted.size());
        return new WriteRound(round.matches(), enlisted, round.unwritten().plus(leftOut), round.readBytes());
    }

    /** Each match of a reindex's round, up to a failure, is a write or a no-op. */
    private List<PlacedWrite> asFirstPlaced(WriteRound round) {
        Map<Long, PlacedWrite> wanted = new HashMap<>();
        round.writes().forEach(write -> wanted.put(write.position(), write));
        List<PlacedWrite> placed = new ArrayList<>();
        long end = progress.done + wanted.size() + round.unwritten().noops();
        for (long position = progress.done; position < end; position++) {
            PlacedWrite write = wanted.get(position);
            if (write != null) progress.placements.place(position, write.item().shard());
            ShardId shard = progress.placements.of(position).orElse(null);
            if (shard == null) continue;
            if (write == null) placed.add(standIn(position, shard, WriteCondition.LEFT_OUT));
            else if (shard.equals(write.item().shard())) placed.add(write);
            else placed.add(standIn(position, shard, WriteCondition.MOVED));
        }
        return placed;
    }

    /** Only a match's first shard knows whether it was copied. If not, that shard counts this instead and shuts the copy out. */
    private PlacedWrite standIn(long position, ShardId shard, WriteCondition unmet) {
        IndexMetadata index = means.indexOf(shard);
        if (index == null) throw SluiceException.indexNotFound(shard.indexUuid());
        String id = part.get((int) (position - partStart)).document().id();
        var operation = new Operation(id, null, unmet, new Operation.Delete());
        return new PlacedWrite(position, new WriteRouter.Item(index, shard, operation), List.of());
    }

    /** Waits for the round that is being written. One that was misdirected is prepared again, from a newer catalog. */
    private void land() {
        Flight landing = flight;
        if (landing == null) return;
        flight = null;
        TalliedWrites.Sent sent = Failures.await(landing.sent());
        progress.shards.putAll(sent.counts());
        progress.retries += sent.retries();
        if (sent.isWhole()) {
            progress.done = landing.end();
            progress.placements.forgetBefore(progress.done);
        }
        // A match that could not be prepared is the last of its round, and so is not needed then.
        if (hasWrittenEnough())
            progress.unwritten = progress.unwritten.plus(landing.unwritten().withFirstFailures(0));
        else if (sent.isWhole()) progress.unwritten = progress.unwritten.plus(landing.unwritten());
        SluiceException refusal = sent.refusal();
        if (refusal != null && WriteRouter.isMisdirected(new Outcome.Failed(refusal))) {
            var _ = attempt(() -> Failures.await(means.resolver().latest()));
        } else if (refusal != null) progress.fail(order, refusal);
        run.report(snapshot());
    }

    /** A new rate takes effect at once. */
    private void throttle(Moment began, long from, int matches) {
        BooleanSupplier early =
                () -> began.ageMillis() < matches * 1_000.0 / run.wishes().rate();
        if (!early.getAsBoolean()) return;
        land();
        // A round that was misdirected is sent again at once, while its old index is still there.
        if (progress.done == from) return;
        if (progress.done == progress.total || hasWrittenEnough() || !goesOn()) return;
        long before = began.ageMillis();
        while (early.getAsBoolean() && goesOn()) {
            double rate = run.wishes().rate();
            run.report(snapshot((long) (matches * 1_000.0 / rate + System.currentTimeMillis() - began.ageMillis())));
            run.pauseWhile(() -> early.getAsBoolean() && run.wishes().rate() == rate && !switches.isDue());
            if (switches.isDue()) followSwitch();
        }
        progress.throttledMillis += began.ageMillis() - before;
    }

    private JobRecord.Progress snapshot() {
        return snapshot(0);
    }

    private JobRecord.Progress snapshot(long pausedUntilMillis) {
        progress.unwritten = progress.unwritten.withoutValues();
        // A primary of release 0.6.0 leaves them in.
        progress.shards.replaceAll((_, counts) -> counts.withoutValues());
        return new JobRecord.Progress(
                progress.encode(),
                new JobAnswers(order, progress, run.wishes().rate()).status(),
                pausedUntilMillis,
                progress.state);
    }
}
