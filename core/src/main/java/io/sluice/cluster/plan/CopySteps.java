package io.sluice.cluster.plan;

import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus.PrimaryState;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Adds and drops replicas until each shard is at its goal. A missing copy is added at once. A copy that only moves waits its
 * turn, and the old one stays until the new one has caught up.
 */
final class CopySteps {
    private static final int MAX_LOADS_PER_NODE = 2;
    private static final int NODES_PER_MOVE = 4;

    /** The shards that have more copies than their goal. */
    private final Set<ShardState> moving = new HashSet<>();

    void advance(ShardState shard, int nodeCount, long nowMillis) {
        Announcements.advance(shard);
        shunHopeless(shard, nowMillis);
        if (shard.goal().isEmpty()) return;
        dropSurplus(shard);
        for (NodeState node : shard.goal()) {
            if (node.isPresent() && !node.holds(shard) && (isUrgent(shard) || isTurnOf(shard, node, nodeCount)))
                shard.addReplica(node);
        }
        if (shard.copies().size() > shard.goal().size()) moving.add(shard);
        else moving.remove(shard);
    }

    void forget(ShardState shard) {
        moving.remove(shard);
    }

    /** No copy is to blame while the shard has no primary, or while no copy at all can serve. */
    private static void shunHopeless(ShardState shard, long nowMillis) {
        List<NodeState> copies = shard.copies();
        boolean othersManage =
                shard.isIn(PrimaryState.ACTIVE) && copies.stream().anyMatch(node -> node.serves(shard));
        boolean aReplicaServes = shard.replicas.stream().anyMatch(node -> node.serves(shard));
        for (NodeState node : copies) {
            CopyHealth health = CopyHealth.observe(shard.ailing.remove(node), node.copies.get(shard.id), nowMillis);
            if (!node.alive || node.serves(shard) || !(othersManage || health.failed())) continue;
            shard.ailing.put(node, health);
            if (health.isHopeless(aReplicaServes, nowMillis) && !shard.shuns(node)) shard.shun(node, nowMillis);
        }
    }

    private static void dropSurplus(ShardState shard) {
        int stillNeeded =
                Group.count(shard.goal(), node -> node.alive && (!node.serves(shard) || shard.loading.contains(node)));
        List<NodeState> bestFirst = shard.replicas.stream()
                .filter(node -> !shard.goal().contains(node) && !node.equals(shard.releasing))
                .sorted(Comparator.comparing((NodeState node) -> !node.serves(shard))
                        .thenComparing(shard.loading::contains))
                .toList();
        if (shard.goal().stream().noneMatch(node -> node.serves(shard)))
            stillNeeded = shard.goal().size();
        for (int i = 0; i < bestFirst.size(); i++) {
            NodeState node = bestFirst.get(i);
            if (i >= stillNeeded || (shard.shuns(node) && !node.serves(shard))) shard.dropCopy(node);
        }
    }

    private static boolean isUrgent(ShardState shard) {
        return shard.copies().size() < shard.goal().size()
                || shard.pin != Layout.Pin.NONE
                || (shard.primary != null && shard.primary.leaving);
    }

    private boolean isTurnOf(ShardState shard, NodeState target, int nodeCount) {
        if (!moving.contains(shard) && moving.size() >= Math.max(2, nodeCount / NODES_PER_MOVE)) return false;
        return Group.count(target.assigned, other -> other.loading.contains(target)) < MAX_LOADS_PER_NODE;
    }
}
