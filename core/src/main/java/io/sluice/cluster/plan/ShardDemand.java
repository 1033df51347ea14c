package io.sluice.cluster.plan;

import io.sluice.load.ShardCost;

/** What one shard has been asking of its copies lately. */
final class ShardDemand {
    private static final double HALF_LIFE_MILLIS = 15_000;

    /** Of all its copies together. */
    double searchCores;

    /** Those of them that its primary has taken for its replicas. */
    double spilledCores;

    double writesPerSecond;
    private boolean known;
    private long updatedAtMillis;

    void update(ShardState shard, long nowMillis) {
        long millicores = 0;
        long spilled = 0;
        long writesPerMinute = 0;
        for (NodeState node : shard.copies()) {
            // Its searches are those that it replays.
            if (shard.loading.contains(node)) continue;
            ShardCost cost = node.status.load().costs().getOrDefault(shard.id, ShardCost.NONE);
            millicores += cost.searchMillicores();
            if (node.isWriter() && node.equals(shard.primary) && shard.wantedReplicas > 0)
                spilled += cost.searchMillicores();
            writesPerMinute = Math.max(writesPerMinute, cost.writesPerMinute());
        }
        double kept = known ? Math.pow(0.5, (double) (nowMillis - updatedAtMillis) / HALF_LIFE_MILLIS) : 0;
        searchCores = kept * searchCores + (1 - kept) * (double) millicores / 1_000;
        spilledCores = kept * spilledCores + (1 - kept) * (double) spilled / 1_000;
        writesPerSecond = kept * writesPerSecond + (1 - kept) * (double) writesPerMinute / 60;
        known = true;
        updatedAtMillis = nowMillis;
    }
}
