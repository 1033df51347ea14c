package io.sluice.sim.load;

import io.sluice.capacity.QueueGate;
import io.sluice.error.SluiceException;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.index.LocalCopies;
import io.sluice.load.LoadMeter;
import io.sluice.load.QueueMeter;
import io.sluice.search.hit.Hit;
import io.sluice.search.hit.Matches;
import io.sluice.search.message.Findings;
import io.sluice.search.message.NodeAnswer;
import io.sluice.search.message.NodeFetch;
import io.sluice.search.message.NodeQuery;
import io.sluice.search.message.ShardRef;
import io.sluice.search.message.ShardSearcher;
import io.sluice.shard.Freshness;
import io.sluice.sim.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A node's copies, which are always fresh, behind the two lanes that a small node has. */
final class Copies implements ShardSearcher, LocalCopies {
    private static final CheckpointId CHECKPOINT = new CheckpointId(1, 1);
    private static final byte[] SOURCE = {'{', '}'};

    private final World world;
    private final Workload workload;
    private final double speed;
    private final Lane cheap;
    private final Lane costly;
    private final LoadMeter load;

    Copies(World world, Workload workload, Processors processors, double speed) {
        this.world = world;
        this.workload = workload;
        this.speed = speed;
        this.cheap = new Lane(processors, processors.cores, 64, Duration.ofMillis(25));
        this.costly = new Lane(processors, processors.cores * 3 / 4, 4, Duration.ofMillis(100));
        this.load = new LoadMeter(processors.cores, cheap.meter, costly.meter, () -> world.now() * 1_000);
    }

    boolean admits() {
        return cheap.admits();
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
        return (wide ? costly : cheap).submit(micros, () -> answer(query));
    }

    private NodeAnswer answer(NodeQuery query) {
        List<NodeAnswer.Served> served = query.shards().stream()
                .map(shard -> new NodeAnswer.Served(shard.rank(), CHECKPOINT, 0, 0, 0, List.of()))
                .toList();
        byte[] json = query.share() == NodeQuery.Share.FETCH_LATER ? Hit.NOT_FETCHED : SOURCE;
        Hit best = new Hit(served.getFirst().rank(), 0, world.random().nextFloat(), List.of(), null, json);
        return new NodeAnswer(served, List.of(), new Findings(new Matches(1, 1, List.of(best)), new byte[0]));
    }

    @Override
    public CompletableFuture<List<byte[]>> fetch(NodeFetch fetch) {
        if (fetch.hits().isEmpty()) return CompletableFuture.completedFuture(List.of());
        return cheap.submit(
                Workload.FETCH, () -> fetch.hits().stream().map(_ -> SOURCE).toList());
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

    private final class Lane {
        final QueueMeter meter;
        private final Pool pool;
        private final int alwaysQueued;
        private final QueueGate admission;

        Lane(Processors processors, int threads, int alwaysQueuedEach, Duration targetDelay) {
            this.meter = new QueueMeter(threads, () -> world.now() * 1_000);
            this.pool = new Pool(world, processors, meter::threads, Processors.LOW_WEIGHT);
            this.alwaysQueued = threads * alwaysQueuedEach;
            this.admission = new QueueGate(targetDelay, world.now() * 1_000);
        }

        boolean admits() {
            return admission.admits(pool.delayMicros() * 1_000, world.now() * 1_000) || pool.queued() < alwaysQueued;
        }

        <T> CompletableFuture<T> submit(double micros, Supplier<T> answer) {
            if (!admits()) return CompletableFuture.failedFuture(SluiceException.rejected("too busy"));
            CompletableFuture<T> result = new CompletableFuture<>();
            meter.onQueued();
            pool.submit(micros / speed, () -> !result.isDone(), ranMicros -> {
                meter.onEnded(ranMicros * 1_000);
                result.complete(answer.get());
            });
            return result;
        }
    }
}
