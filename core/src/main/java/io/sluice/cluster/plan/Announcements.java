package io.sluice.cluster.plan;

import io.sluice.load.ShardCost;

/**
 * Decides when a copy stops counting as loading, which sends it its share of the searches. A cold copy cannot carry that, so it waits
 * while the shard can do without it.
 */
final class Announcements {
    private Announcements() {}

    static void advance(ShardState shard) {
        for (NodeState node : shard.replicas) {
            if (shard.loading.contains(node) && node.keepsUpWith(shard) && (isWarm(shard, node) || !isCarried(shard)))
                shard.loading.remove(node);
        }
    }

    private static boolean isWarm(ShardState shard, NodeState node) {
        return node.isWarm() && !node.status.load().coldCopies().contains(shard.id);
    }

    /** A node that is cold itself should carry nobody else's share. The primary of a new index carries nothing, and holds no replica up. */
    private static boolean isCarried(ShardState shard) {
        return shard.copies().stream()
                .filter(node -> !node.equals(shard.primary) || isSearched(shard, node))
                .anyMatch(node ->
                        node.isPresent() && node.isWarm() && node.serves(shard) && !shard.loading.contains(node));
    }

    private static boolean isSearched(ShardState shard, NodeState node) {
        return node.status.load().costs().getOrDefault(shard.id, ShardCost.NONE).searchMillicores() > 0;
    }
}
