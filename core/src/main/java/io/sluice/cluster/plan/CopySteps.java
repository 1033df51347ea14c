package io.sluice.cluster.plan;

import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus.PrimaryState;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Adds and drops replicas until each shard is at its goal. A missing copy is added at once. A copy that only moves waits its
 * turn, and the old one stays until the new one has caught up.
 */
final class CopySteps {
    private final MovePacer movePacer = new MovePacer();

    void advance(ShardState shard, Collection<NodeState> everyNode, long nowMillis) {
        Announcements.advance(shard);
        shunHopeless(shard, nowMillis);
        if (!shard.goal().isEmpty()) dropSurplus(shard, everyNode);
        for (NodeState node : shard.goal()) {
            if (!node.isPresent() || node.holds(shard)) continue;
            if (isUrgent(shard) || movePacer.allow(shard, node, everyNode.size())) shard.addReplica(node);
        }
        movePacer.review(shard, nowMillis);
    }

    void forget(ShardState shard) {
        movePacer.forget(shard);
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

    private static void dropSurplus(ShardState shard, Collection<NodeState> everyNode) {
        List<NodeState> bestFirst = shard.replicas.stream()
                .filter(node -> !shard.goal().contains(node) && !node.equals(shard.releasing))
                .sorted(Comparator.comparing((NodeState node) -> !node.serves(shard))
                        .thenComparing(shard.loading::contains))
                .toList();
        if (bestFirst.isEmpty()) return;
        int catchingUp = shard.goal().stream().noneMatch(node -> node.serves(shard))
                ? shard.goal().size()
                : Group.count(
                        shard.goal(),
                        node -> node.isPresent() && (!node.serves(shard) || shard.loading.contains(node)));
        int awaited = placesOfAbsentNodes(shard, everyNode);
        for (int i = 0; i < bestFirst.size(); i++) {
            NodeState node = bestFirst.get(i);
            boolean canStandIn = node.alive && (node.serves(shard) || !shard.loading.contains(node));
            int stillNeeded = catchingUp + (canStandIn ? awaited : 0);
            if (i >= stillNeeded || (shard.shuns(node) && !node.serves(shard))) shard.dropCopy(node);
        }
    }

    /** How many of the wanted copies wait for a node to return: one in the goal, or one that would be if it were here. */
    private static int placesOfAbsentNodes(ShardState shard, Collection<NodeState> everyNode) {
        int inGoal = Group.count(shard.goal(), node -> !node.isPresent() && !node.searchOnly);
        int vacant = shard.wantedReplicas + 1 + shard.searchers() - shard.goal().size();
        if (vacant <= 0) return inGoal;
        int expected = Group.count(everyNode, node -> !node.canLoad() && !node.draining && !node.searchOnly);
        return Math.max(inGoal, Math.min(inGoal + vacant, expected));
    }

    private static boolean isUrgent(ShardState shard) {
        return shard.copies().size() < shard.goal().size()
                || shard.pin != Layout.Pin.NONE
                || (shard.primary != null && shard.primary.leaving);
    }
}
