package io.sluice.write.rebuild;

import io.sluice.catalog.Rebuild;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.Scheduler;
import io.sluice.shard.DeposedException;
import io.sluice.write.message.FeedState;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import io.sluice.write.message.ShardRequest.Feed.Aim;
import io.sluice.write.primary.ChangeRun;
import io.sluice.write.primary.ShardChanges;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one primary's documents to a rebuild's target, and then its changes, until the primary or the rebuild ends. One thread runs it,
 * and any other may ask about it.
 */
final class Feed {
    private static final Logger LOG = LoggerFactory.getLogger(Feed.class);

    /** Only the job's runner watches the disks, so without word from it a feed waits. */
    private static final long UNWATCHED_MILLIS = 60_000;

    private static final long CATCH_UP_MILLIS = 2_000;
    private static final long RETRY_REFUSED_MILLIS = 10_000;
    private static final long IDLE_MILLIS = 50;
    private static final int RUNS_IN_A_WINDOW = 4;

    private final Feeds.Means means;
    private final Scheduler scheduler;
    private final long job;
    private final ShardId shard;
    private final ShardChanges changes;
    private final LongSupplier windowBytes;
    private final RetryCause retryCause;
    private final Deque<Flight> flights = new ArrayDeque<>();
    private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();
    private volatile FeedState state;
    private volatile double rate;
    private volatile boolean ended;
    private volatile long askedMillis;

    private volatile CompletableFuture<Boolean> woken = new CompletableFuture<>();

    private long sentThrough;
    private long retriedMillis;
    private long retryTookMillis;
    private double allowance;
    private long allowedMillis;

    private record Flight(
            ChangeRun run, MemoryClaim memory, CompletableFuture<Map<String, SluiceException>> refusals) {}

    private record Waiter(long seqNo, Aim aim, CompletableFuture<Boolean> reached) {}

    Feed(
            Feeds.Means means,
            ShardId shard,
            ShardChanges changes,
            ShardRequest.Feed first,
            LongSupplier windowBytes,
            RetryCause retryCause) {
        this.means = means;
        this.scheduler = means.scheduler();
        this.job = first.job();
        this.shard = shard;
        this.changes = changes;
        this.windowBytes = windowBytes;
        this.retryCause = retryCause;
        state = first.from();
        sentThrough = first.from().cursor();
        allowedMillis = scheduler.millis();
        retriedMillis = allowedMillis;
        askedMillis = allowedMillis;
    }

    long job() {
        return job;
    }

    boolean isWanted() {
        Rebuild rebuild = means.catalog().current().rebuild(job);
        return rebuild != null && rebuild.isUnderWay() && changes.isActive() && !ended;
    }

    CompletableFuture<ShardReply> answer(ShardRequest.Feed request) {
        askedMillis = scheduler.millis();
        if (request.aim() == Aim.GO_ON) {
            rate = request.rate();
            return CompletableFuture.completedFuture(new ShardReply.Fed(state, false, retryCause.lasting()));
        }

        return changes.barrier().thenCompose(barrier -> {
            Waiter waiter = new Waiter(barrier.seqNo(), request.aim(), new CompletableFuture<>());
            waiters.add(waiter);
            woken.complete(true);
            return scheduler
                    .completeOnTimeout(waiter.reached(), false, CATCH_UP_MILLIS)
                    .thenCombine(
                            barrier.isFinal(),
                            (reached, isFinal) -> new ShardReply.Fed(state, reached && isFinal, retryCause.lasting()));
        });
    }

    /** After a failure, the next request starts another feed. */
    void run() {
        try (changes) {
            changes.open();
            Copier copier = new Copier(means, job, shard.number(), this::isWanted, retryCause);
            while (isWanted()) {
                woken = new CompletableFuture<>();
                boolean advanced = advance(copier);
                for (Waiter waiter : waiters) serve(waiter, copier);
                waiters.removeIf(waiter -> waiter.reached().isDone());
                if (!advanced)
                    scheduler.completeOnTimeout(woken, false, IDLE_MILLIS).join();
            }
        } catch (IOException | RuntimeException e) {
            retryCause.onFailure(Failures.unwrap(e).toString());
            if (isWanted() && !(Failures.unwrap(e) instanceof DeposedException))
                LOG.warn("{} stopped feeding its rebuild, and will go on: {}", shard, e.toString());
        } finally {
            ended = true;
            flights.forEach(flight -> flight.memory().close());
        }
    }

    private void serve(Waiter waiter, Copier copier) {
        if (waiter.reached().isDone() || state.cursor() < waiter.seqNo()) return;
        // Many refusals take longer to retry than a request waits, so the next request makes do with that try.
        if (waiter.aim() == Aim.RETRY_REFUSED && scheduler.millis() - retriedMillis >= retryTookMillis)
            retryAll(copier);
        if (waiter.aim() == Aim.RETRY_COLLISIONS) retry(FeedState.Refusal::collides, copier);
        waiter.reached().complete(true);
    }

    /** Says whether there was anything to do. */
    private boolean advance(Copier copier) throws IOException {
        changes.dropOldScan();
        long window = windowBytes.getAsLong();
        long flying =
                flights.stream().mapToLong(flight -> flight.memory().bytes()).sum();
        if (!flights.isEmpty()
                && (flying >= window || flights.getFirst().refusals().isDone())) {
            land(copier);
            return true;
        }
        ChangeRun.Size size = runSize();
        boolean stalled = state.isFull(copier.sourceShards());
        if ((stalled || state.following()) && scheduler.millis() - retriedMillis > RETRY_REFUSED_MILLIS)
            retryAll(copier);
        if (stalled || rate == 0 || scheduler.millis() - askedMillis > UNWATCHED_MILLIS) return false;
        ChangeRun run = changes.recentAfter(sentThrough, size);
        if (run == null) {
            int allowed = allowed();
            if (allowed == 0) return false;
            run = changes.publishedAfter(sentThrough, new ChangeRun.Size(allowed, size.bytes()));
            allowance -= run.changes().size();
        } else if (run.changes().isEmpty() && (state.following() || !flights.isEmpty())) {
            if (flights.isEmpty()) retryCause.onAdvance();
            return false;
        }
        launch(run, copier);
        return true;
    }

    private ChangeRun.Size runSize() {
        return new ChangeRun.Size(Integer.MAX_VALUE, windowBytes.getAsLong() / RUNS_IN_A_WINDOW);
    }

    /** A refused document may fit once the target's mapping has changed, or its namesake has gone. */
    private void retryAll(Copier copier) {
        long begunMillis = scheduler.millis();
        retry(_ -> true, copier);
        retriedMillis = scheduler.millis();
        retryTookMillis = retriedMillis - begunMillis;
    }

    private void retry(Predicate<FeedState.Refusal> which, Copier copier) {
        if (state.refused().stream().noneMatch(which)) return;
        while (!flights.isEmpty()) land(copier);
        List<String> ids = state.refused().stream()
                .filter(which)
                .map(FeedState.Refusal::id)
                .toList();
        while (!ids.isEmpty()) {
            ChangeRun run = changes.latestOf(ids, sentThrough, runSize());
            ids = ids.subList(run.changes().size(), ids.size());
            state = RunOutcome.ofRetry(state, run, copier.send(run).join(), copier.sourceShards());
            retryCause.onAdvance();
        }
    }

    /** How many documents the throttle lets it copy now. It saves up for a second at most. */
    private int allowed() {
        long now = scheduler.millis();
        double perSecond = state.following() ? -1 : rate;
        allowance = perSecond < 0
                ? 0
                : Math.min(Math.max(1, perSecond), allowance + perSecond * (now - allowedMillis) / 1_000);
        allowedMillis = now;
        if (perSecond < 0) return Integer.MAX_VALUE;
        return allowance < perSecond / 10 ? 0 : (int) allowance;
    }

    private void launch(ChangeRun run, Copier copier) {
        long after = sentThrough;
        // It would shut out those as of an earlier write.
        while (!flights.isEmpty() && flights.getFirst().run().asOfSeqNo() != run.asOfSeqNo()) land(copier);
        if (sentThrough != after) return;
        MemoryClaim memory = means.budget().open();
        memory.force(
                run.changes().stream().mapToLong(ChangeRun.Change::costBytes).sum());
        flights.add(new Flight(run, memory, copier.send(run)));
        var _ = flights.getLast().refusals().whenComplete((_, _) -> woken.complete(true));
        sentThrough = run.throughSeqNo();
    }

    private void land(Copier copier) {
        Flight flight = flights.getFirst();
        state = RunOutcome.of(state, flight.run(), flight.refusals().join(), copier.sourceShards());
        flights.removeFirst().memory().close();
        retryCause.onAdvance();
        if (state.cursor() == flight.run().throughSeqNo()) return;
        // It has no room for more refusals, so all from there on is sent again later.
        for (; !flights.isEmpty(); flights.removeFirst().memory().close())
            flights.getFirst().refusals().join();
        sentThrough = state.cursor();
    }
}
