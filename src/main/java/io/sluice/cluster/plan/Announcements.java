package io.sluice.cluster.plan;

import io.sluice.cluster.NodeStatus;

/**
 * Decides when a copy stops counting as loading, which sends it its share of the searches. A node that has just started cannot
 * carry all its shares at once, so its copies wait their turn while the shard can do without them.
 */
final class Announcements {
    private Announcements() {}

    static void advance(ShardState shard) {
        for (NodeState node : shard.replicas) {
            if (shard.loading.contains(node) && node.keepsUpWith(shard) && (wantsMore(node) || !canWait(shard)))
                shard.loading.remove(node);
        }
    }

    private static boolean wantsMore(NodeState node) {
        if (node.isWarm()) return true;
        int started = Group.count(node.assigned, shard -> !shard.loading.contains(node));
        return started * NodeStatus.WARM < node.assigned.size() * node.status.warmth();
    }

    /** No replica should carry more than twice its share meanwhile, and one that is cold itself should carry no more at all. */
    private static boolean canWait(ShardState shard) {
        int carriers = Group.count(
                shard.replicas,
                node -> node.isPresent() && node.isWarm() && node.serves(shard) && !shard.loading.contains(node));
        return carriers > 0 && 2 * carriers >= shard.wantedReplicas;
    }
}
