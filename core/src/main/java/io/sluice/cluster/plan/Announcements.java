package io.sluice.cluster.plan;

import io.sluice.load.NodeLoad;
import java.util.List;

/**
 * Decides when a copy stops counting as loading, which sends it its share of the searches. A node that has just started cannot
 * carry all its shares at once, so its copies wait their turn while the shard can do without them.
 */
final class Announcements {
    /** Enough to relieve an overloaded replica, and little enough for a cold node to bear. */
    private static final int WARMTH_WHEN_NEEDED = NodeLoad.WARM / 2;

    private Announcements() {}

    static void advance(ShardState shard) {
        for (NodeState node : shard.replicas) {
            if (shard.loading.contains(node) && node.keepsUpWith(shard) && (node.isWarm() || isDue(shard, node)))
                shard.loading.remove(node);
        }
    }

    /** A replica that is cold itself should carry nobody else's share. */
    private static boolean isDue(ShardState shard, NodeState cold) {
        List<NodeState> carriers = shard.replicas.stream()
                .filter(node ->
                        node.isPresent() && node.isWarm() && node.serves(shard) && !shard.loading.contains(node))
                .toList();
        if (carriers.isEmpty()) return true;
        boolean needed = carriers.stream().allMatch(node -> node.status.load().overloaded());
        int warmth = Math.max(cold.status.load().warmth(), needed ? WARMTH_WHEN_NEEDED : 0);
        int started = Group.count(cold.assigned, other -> !other.loading.contains(cold));
        return started * NodeLoad.WARM < cold.assigned.size() * warmth;
    }
}
