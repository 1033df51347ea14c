package io.sluice.load;

import io.sluice.id.ShardId;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Adds up what each copy costs, a window at a time. So a status has news of costs only once in a window. */
final class ShardMeter {
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Map<ShardId, Long> searchNanos = new ConcurrentHashMap<>();
    private Map<ShardId, Long> seqNosAtStart = Map.of();
    private Map<ShardId, ShardCost> costs = Map.of();
    private long startNanos;

    ShardMeter(long now) {
        this.startNanos = now;
    }

    /** Any thread may call it. */
    void onSearched(ShardId shard, long cpuNanos) {
        searchNanos.merge(shard, cpuNanos, Long::sum);
    }

    /** Those of the last whole window. For one thread, which gives the newest operation of each copy that has caught up. */
    Map<ShardId, ShardCost> costs(Map<ShardId, Long> seqNos, long now) {
        long elapsed = now - startNanos;
        if (elapsed < WINDOW_NANOS) return costs;
        Map<ShardId, Long> searched = new HashMap<>();
        searchNanos.keySet().forEach(shard -> searched.put(shard, searchNanos.remove(shard)));
        costs = new TreeMap<>();
        seqNos.forEach((shard, seqNo) -> {
            double writes = Math.max(0, seqNo - seqNosAtStart.getOrDefault(shard, seqNo));
            ShardCost cost = new ShardCost(
                    searched.getOrDefault(shard, 0L) * 1_000 / elapsed,
                    Math.round(writes * (double) TimeUnit.MINUTES.toNanos(1) / (double) elapsed));
            if (!cost.equals(ShardCost.NONE)) costs.put(shard, cost);
        });
        seqNosAtStart = seqNos;
        startNanos = now;
        return costs;
    }
}
