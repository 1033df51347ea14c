package io.sluice.cluster.plan;

import io.sluice.cluster.NodeStatus.PrimaryState;
import io.sluice.cluster.NodeStatus.PrimaryStatus;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Shares the store's request cap among the nodes. Each gets its steady need, and half of what is left in proportion to that.
 * The other half goes to those that are loading, merging or taking over. Shares move in coarse steps, so that a change on one
 * node rarely changes the others' part of the layout.
 */
final class RequestShares {
    private static final double UNCAPPED = 1_000_000;
    private static final double WRITER_NEED = 12;
    private static final double NEED_PER_WRITER_FOLLOWED = 2;
    private static final double IDLE_NEED = 1;
    private static final long STAYS_BUSY_MILLIS = 5_000;
    private static final double STEPS_PER_DOUBLING = 8;

    private final double cap;
    private final Map<NodeState, Long> busyUntilMillis = new HashMap<>();

    /** A cap of 0 means none. */
    RequestShares(double cap) {
        this.cap = cap;
    }

    Map<NodeState, Double> share(Collection<NodeState> nodes, long nowMillis) {
        Map<NodeState, Double> shares = new LinkedHashMap<>();
        nodes.forEach(node -> shares.put(node, cap == 0 ? UNCAPPED : need(node)));
        if (cap == 0 || nodes.isEmpty()) return shares;
        busyUntilMillis.values().removeIf(until -> until <= nowMillis);
        nodes.stream()
                .filter(RequestShares::isBusy)
                .forEach(node -> busyUntilMillis.put(node, nowMillis + STAYS_BUSY_MILLIS));
        double needed =
                shares.values().stream().mapToDouble(Double::doubleValue).sum();
        double factor = roundDown(cap <= needed ? cap / needed : (cap + needed) / 2 / needed);
        double extra = busyUntilMillis.isEmpty() ? 0 : roundDown((cap - needed * factor) / busyUntilMillis.size());
        shares.replaceAll((node, need) -> need * factor + (busyUntilMillis.containsKey(node) ? extra : 0));
        return shares;
    }

    /** An absent node keeps its share: it may only be cut off from the controller, and still serving. */
    private static double need(NodeState node) {
        Set<NodeState> writers = new HashSet<>();
        node.assigned.forEach(shard -> writers.add(shard.primary));
        double asWriter = writers.remove(node) ? WRITER_NEED : 0;
        return Math.max(IDLE_NEED, asWriter + NEED_PER_WRITER_FOLLOWED * writers.size());
    }

    private static boolean isBusy(NodeState node) {
        if (!node.alive) return false;
        for (ShardState shard : node.assigned) {
            PrimaryStatus primary = shard.statusOn(shard.primary);
            if (!node.serves(shard) || (primary != null && primary.mergesInFlight() > 0)) return true;
            if (node.equals(shard.primary) && !shard.isIn(PrimaryState.ACTIVE)) return true;
        }
        return false;
    }

    private static double roundDown(double value) {
        if (value <= 0) return 0;
        return StrictMath.pow(
                2, Math.floor(StrictMath.log(value) / StrictMath.log(2) * STEPS_PER_DOUBLING) / STEPS_PER_DOUBLING);
    }
}
