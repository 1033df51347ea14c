package io.sluice.cluster.plan;

import io.sluice.cluster.NodeStatus.CopyStatus;
import io.sluice.load.ShardCost;

/**
 * Decides when a copy stops counting as loading, which sends it its share of the searches. A cold copy cannot carry that, so it waits
 * while the shard can do without it. A partial copy may take its share too, though it counts as loading in all else.
 */
final class Announcements {
    private Announcements() {}

    static void advance(ShardState shard) {
        for (NodeState node : shard.replicas) {
            if (!shard.loading.contains(node)) continue;
            boolean ready = node.keepsUpWith(shard)
                    ? isWarm(shard, node) || !isCarried(shard)
                    : helpsInPart(shard, node) && isWarm(shard, node);
            if (ready) shard.loading.remove(node);
        }
    }

    /** It needs a whole copy for its hits. One that only replaces another has no reason to trouble it. */
    private static boolean helpsInPart(ShardState shard, NodeState node) {
        CopyStatus copy = node.copies.get(shard.id);
        return node.alive
                && copy != null
                && copy.keepsUpInPart()
                && shard.goal().containsAll(shard.copies())
                && shard.copies().stream().anyMatch(other -> other.serves(shard) && !shard.loading.contains(other));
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
