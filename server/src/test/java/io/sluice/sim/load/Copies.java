package io.sluice.sim.load;

import io.sluice.error.SluiceException;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.index.LocalCopies;
import io.sluice.load.Caller;
import io.sluice.load.LoadMeter;
import io.sluice.load.QueuedJob;
import io.sluice.load.SearchJobKind;
import io.sluice.load.SearchScheduler;
import io.sluice.search.hit.Hit;
import io.sluice.search.hit.Matches;
import io.sluice.search.message.NodeAnswer;
import io.sluice.search.message.NodeFetch;
import io.sluice.search.message.NodeQuery;
import io.sluice.search.message.NodeResult;
import io.sluice.search.message.ShardRef;
import io.sluice.search.message.ShardSearcher;
import io.sluice.shard.Freshness;
import io.sluice.sim.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A node's copies, which are always fresh, behind the production scheduler. */
final class Copies implements ShardSearcher, LocalCopies {
    private static final CheckpointId CHECKPOINT = new CheckpointId(1, 1);
    private static final byte[] SOURCE = {'{', '}'};
    private static final double BEAT_MICROS = 1_000;

    private final World world;
    private final Workload workload;
    private final double speed;
    private final Processors processors;
    private final SearchScheduler scheduler;
    private final LoadMeter load;
    private boolean ticking;

    Copies(World world, Workload workload, Processors processors, double speed) {
        this.world = world;
        this.workload = workload;
        this.speed = speed;
        this.processors = processors;
        this.scheduler = new SearchScheduler(processors.cores, () -> world.now() * 1_000, () -> false);
        this.load = new LoadMeter(scheduler, () -> world.now() * 1_000);
    }

    LoadMeter load() {
        return load;
    }

    @Override
    public CompletableFuture<NodeAnswer> query(NodeQuery query) {
        boolean wide = query.task().wide();
        double micros = 0;
        for (ShardRef shard : query.shards())
            micros += workload.searchMicros(query.task().body(), wide, shard.number());
        return submit(SearchJobKind.ofSearch(wide), micros, () -> answer(query));
    }

    private NodeAnswer answer(NodeQuery query) {
        List<NodeAnswer.Served> served = query.shards().stream()
                .map(shard -> new NodeAnswer.Served(shard.rank(), CHECKPOINT, 0, 0, 0, List.of()))
                .toList();
        byte[] json = query.share() == NodeQuery.Share.FETCH_LATER ? Hit.NOT_FETCHED : SOURCE;
        Hit best = new Hit(served.getFirst().rank(), 0, world.random().nextFloat(), List.of(), null, json);
        return new NodeAnswer(served, List.of(), new NodeResult(new Matches(1, 1, List.of(best)), new byte[0]));
    }

    @Override
    public CompletableFuture<List<byte[]>> fetch(NodeFetch fetch) {
        if (fetch.hits().isEmpty()) return CompletableFuture.completedFuture(List.of());
        return submit(
                SearchJobKind.FOLLOW_UP,
                Workload.FETCH,
                () -> fetch.hits().stream().map(_ -> SOURCE).toList());
    }

    @Override
    public void release(String leaseId) {}

    @Override
    public Freshness freshness(ShardId shard) {
        return () -> 0;
    }

    @Override
    public ProvenView acquire(ShardId shard) {
        throw new AssertionError("a simulated search opens no view");
    }

    @Override
    public CompletableFuture<Void> awaitSeqNo(ShardId shard, long seqNo) {
        throw new AssertionError("a simulated search has no token");
    }

    private <T> CompletableFuture<T> submit(SearchJobKind kind, double micros, Supplier<T> answer) {
        Job<T> job = new Job<>(kind, micros / speed, answer);
        scheduler.add(job);
        if (!ticking) tickIf(scheduler.hasWaiting());
        var _ = job.result.whenComplete((_, _) -> job.onUnwanted());
        return job.result;
    }

    private void tickIf(boolean jobsWait) {
        ticking = jobsWait;
        if (jobsWait) world.after(SearchScheduler.TICK.toNanos() / 1_000, () -> tickIf(scheduler.tick()));
    }

    /** Like a real one, it notices a pause or a cancellation only at its next beat. */
    private final class Job<T> extends QueuedJob {
        final CompletableFuture<T> result = new CompletableFuture<>();
        private final double micros;
        private final Supplier<T> answer;
        private double doneMicros;
        private boolean paused;
        private boolean evicted;
        private boolean working;
        private boolean started;

        Job(SearchJobKind kind, double micros, Supplier<T> answer) {
            super(kind, Caller.NONE);
            this.micros = micros;
            this.answer = answer;
        }

        @Override
        protected void onTurn() {
            paused = false;
            started = true;
            if (!working) work();
        }

        @Override
        protected void onPause() {
            paused = true;
        }

        @Override
        protected void onEvicted() {
            evicted = true;
        }

        @Override
        protected void onRefused(String reason) {
            world.after(0, () -> result.completeExceptionally(SluiceException.rejected(reason)));
        }

        @Override
        protected long cpuNanos() {
            return (long) (doneMicros * 1_000);
        }

        void onUnwanted() {
            if (!scheduler.withdraw(this) && started && !working) work();
        }

        private void work() {
            working = true;
            double step = result.isDone() ? 0 : Math.min(BEAT_MICROS, micros - doneMicros);
            processors.run(step, Processors.LOW_WEIGHT, () -> {
                doneMicros += step;
                working = false;
                beat();
            });
        }

        private void beat() {
            if (result.isDone() || micros - doneMicros < 1) {
                started = false;
                scheduler.end(this);
                result.complete(answer.get());
            } else if (evicted) {
                evicted = false;
                started = false;
                doneMicros = 0;
                scheduler.startOver(this);
            } else if (!paused) {
                work();
            }
        }
    }
}
