package io.sluice.load;

import io.sluice.id.ShardId;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Adds up what each copy costs, a window at a time. So a status has news of costs only once in a window. */
final class ShardMeter {
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** About fifty listings. */
    private static final long LEAST_FED_BYTES_A_SECOND = 100_000;

    /** Of the processors. A writer at its limit still waits now and then, for the log or for a shard's turn. */
    private static final double NEARLY_FULL = 0.7;

    private final Map<ShardId, Long> searchNanos = new ConcurrentHashMap<>();
    private Map<ShardId, Long> seqNosAtStart = Map.of();
    private Map<ShardId, ShardCost> costs = Map.of();
    private IndexingTotals indexedAtStart = IndexingTotals.NONE;
    private long startNanos;

    ShardMeter(long now) {
        this.startNanos = now;
    }

    /** Any thread may call it. */
    void onSearched(ShardId shard, long cpuNanos) {
        searchNanos.merge(shard, cpuNanos, Long::sum);
    }

    /** Those of the last whole window. For one thread, which gives the newest operation of each copy that has caught up. */
    Map<ShardId, ShardCost> costs(
            Map<ShardId, Long> seqNos, Supplier<IndexingTotals> indexing, double processors, long now) {
        long elapsed = now - startNanos;
        if (elapsed < WINDOW_NANOS) return costs;
        Map<ShardId, Long> searched = new HashMap<>();
        searchNanos.keySet().forEach(shard -> searched.put(shard, searchNanos.remove(shard)));
        IndexingTotals indexed = indexing.get();
        boolean full = (double) (indexed.cpuNanos() - indexedAtStart.cpuNanos()) >= NEARLY_FULL * processors * elapsed;
        costs = new TreeMap<>();
        seqNos.forEach((shard, seqNo) -> {
            double writes = Math.max(0, seqNo - seqNosAtStart.getOrDefault(shard, seqNo));
            long fed = fedBytesPerSecond(shard, indexed, elapsed);
            ShardCost cost = new ShardCost(
                    searched.getOrDefault(shard, 0L) * 1_000 / elapsed,
                    Math.round(writes * (double) TimeUnit.MINUTES.toNanos(1) / (double) elapsed),
                    fed,
                    full && fed > 0);
            if (!cost.equals(ShardCost.NONE)) costs.put(shard, cost);
        });
        seqNosAtStart = seqNos;
        indexedAtStart = indexed;
        startNanos = now;
        return costs;
    }

    private long fedBytesPerSecond(ShardId shard, IndexingTotals indexed, long elapsedNanos) {
        long total = indexed.bytes().getOrDefault(shard, 0L);
        // A new primary's total begins with its replay.
        long rate = (total - indexedAtStart.bytes().getOrDefault(shard, total))
                * 1_000
                / TimeUnit.NANOSECONDS.toMillis(elapsedNanos);
        return rate >= LEAST_FED_BYTES_A_SECOND ? rate : 0;
    }
}
