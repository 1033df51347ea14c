package io.sluice.cluster.plan;

import io.sluice.cluster.NodeStatus.PrimaryState;
import io.sluice.cluster.NodeStatus.PrimaryStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Shares the store's request cap among the nodes. Each gets its steady need, and then those that are behind get what it takes
 * to catch up. Half of what is left goes in proportion to the needs, and half to the nodes that are loading, merging or taking over.
 * It keeps running totals, so that a change on one
 * node costs no work for the others.
 */
final class RequestShares {
    private static final double UNCAPPED = 1_000_000;
    private static final int WRITER_NEED = 12;
    private static final int NEED_PER_WRITER_FOLLOWED = 2;
    private static final int IDLE_NEED = 1;
    private static final double MOST_FOR_STEADY_NEEDS = 0.6;
    private static final long STAYS_BUSY_MILLIS = 5_000;

    /** A node that is behind reads each of its shards' parts of each new pack, and gains only by what it has beyond that. */
    private static final int NEED_TO_CATCH_UP = 24;

    /** Of what the steady needs leave. Merges and cleanup go on with the rest. */
    private static final double MOST_FOR_CATCHING_UP = 0.8;

    private final double cap;
    private final Set<NodeState> behind = new HashSet<>();
    private final Set<NodeState> busy = new HashSet<>();
    private final Map<NodeState, Integer> needs = new HashMap<>();
    /** The soonest first. */
    private final LinkedHashMap<NodeState, Long> busyUntilMillis = new LinkedHashMap<>();

    private int totalNeed;

    /** A cap of 0 means none. */
    RequestShares(double cap) {
        this.cap = cap;
    }

    /** Call it when the node's status or shards change. */
    void review(NodeState node, long nowMillis) {
        int need = need(node);
        totalNeed += need - Objects.requireNonNullElse(needs.put(node, need), 0);
        if (node.isBehind()) behind.add(node);
        else behind.remove(node);
        if (isBusy(node)) busy.add(node);
        else busy.remove(node);
        renew(node, nowMillis);
    }

    /** The node is as it was at its last review. */
    void renew(NodeState node, long nowMillis) {
        if (busy.contains(node)) busyUntilMillis.putLast(node, nowMillis + STAYS_BUSY_MILLIS);
    }

    void forget(NodeState node) {
        totalNeed -= Objects.requireNonNullElse(needs.remove(node), 0);
        busyUntilMillis.remove(node);
        busy.remove(node);
        behind.remove(node);
    }

    /** Whether one more node may follow a writer, and still leave the rest for loading, merges and takeovers. */
    boolean affordsAnotherFollower() {
        return affords(NEED_PER_WRITER_FOLLOWED);
    }

    /** The same for so many more requests a second. */
    boolean affords(int need) {
        return cap == 0 || totalNeed + need <= MOST_FOR_STEADY_NEEDS * cap;
    }

    /** How many more the group needs if each of its members is a writer. */
    static int needOfSpreading(Group group) {
        int followers = group.members.size() - 1 + group.searchers.size();
        return (group.members.size() - 1) * (WRITER_NEED + NEED_PER_WRITER_FOLLOWED * followers);
    }

    double shareOf(NodeState node, long nowMillis) {
        if (cap == 0) return UNCAPPED;
        while (!busyUntilMillis.isEmpty() && busyUntilMillis.firstEntry().getValue() <= nowMillis)
            busyUntilMillis.pollFirstEntry();
        double spare = Math.max(0, cap - totalNeed);
        double forBehind = Math.min(MOST_FOR_CATCHING_UP * spare, NEED_TO_CATCH_UP * behind.size());
        double forBusy = (spare - forBehind) / 2;
        return (cap - forBehind - forBusy) * needs.getOrDefault(node, 0) / Math.max(1, totalNeed)
                + (behind.contains(node) ? forBehind / behind.size() : 0)
                + (busyUntilMillis.containsKey(node) ? forBusy / busyUntilMillis.size() : 0);
    }

    /** An absent node keeps its share: it may only be cut off from the controller, and still serving. */
    private static int need(NodeState node) {
        Set<NodeState> writers = new HashSet<>();
        node.assigned.forEach(shard -> writers.add(shard.primary));
        int asWriter = writers.remove(node) ? WRITER_NEED : 0;
        return Math.max(IDLE_NEED, asWriter + NEED_PER_WRITER_FOLLOWED * writers.size());
    }

    private boolean isBusy(NodeState node) {
        if (!node.alive) return false;
        if (behind.contains(node)) return true;
        for (ShardState shard : node.assigned) {
            PrimaryStatus primary = shard.statusOn(shard.primary);
            if (primary != null && primary.mergesInFlight() > 0) return true;
            if (node.equals(shard.primary) && !shard.isIn(PrimaryState.ACTIVE)) return true;
        }
        return false;
    }
}
