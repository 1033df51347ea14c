package io.sluice.cluster.plan;

import io.sluice.cluster.NodeStatus.CopyStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Paces the copies that only move. A shard takes up a turn only while its loads get somewhere, so one that is stuck holds up no other. */
final class MovePacer {
    private static final int MAX_LOADS_PER_NODE = 2;
    private static final int NODES_PER_MOVE = 4;
    private static final long STUCK_AFTER_MILLIS = 10_000;

    /** One failure may be that node's. Each further try may make progress for long, and still fail like the others. */
    private static final int STUCK_AFTER_FAILED_NODES = 2;

    private static final class Loads {
        final Set<NodeState> failedOn = new HashSet<>();
        Map<NodeState, Long> progress = Map.of();
        long advancedAtMillis;
        boolean stuck;

        Loads(long nowMillis) {
            advancedAtMillis = nowMillis;
        }
    }

    /** For each shard with a copy that loads or is surplus. */
    private final Map<ShardState, Loads> loads = new HashMap<>();

    /** The shards that have more copies than their goal, and are not stuck. */
    private final Set<ShardState> moving = new HashSet<>();

    boolean allow(ShardState shard, NodeState target, int nodeCount) {
        if (!moving.contains(shard) && moving.size() >= Math.max(2, nodeCount / NODES_PER_MOVE)) return false;
        return Group.count(target.assigned, other -> other.loading.contains(target) && !isStuck(other))
                < MAX_LOADS_PER_NODE;
    }

    /** Call it after each step of the shard. */
    void review(ShardState shard, long nowMillis) {
        boolean surplus = shard.copies().size() > shard.goal().size();
        if (!surplus && shard.loading.isEmpty()) {
            forget(shard);
            return;
        }
        Loads its = loads.computeIfAbsent(shard, _ -> new Loads(nowMillis));
        Map<NodeState, Long> progress = new HashMap<>();
        boolean warmingUp = false;
        for (NodeState node : shard.loading) {
            CopyStatus copy = node.copies.get(shard.id);
            if (shard.shuns(node)) its.failedOn.add(node);
            if (node.alive && (copy == null || copy.failure() == null))
                progress.put(node, copy == null ? 0 : copy.progress());
            warmingUp |= node.keepsUpWith(shard);
        }
        if (warmingUp || !progress.equals(its.progress)) its.advancedAtMillis = nowMillis;
        its.progress = progress;
        its.stuck = its.failedOn.size() >= STUCK_AFTER_FAILED_NODES
                || nowMillis - its.advancedAtMillis >= STUCK_AFTER_MILLIS;
        if (surplus && !its.stuck) moving.add(shard);
        else moving.remove(shard);
    }

    void forget(ShardState shard) {
        loads.remove(shard);
        moving.remove(shard);
    }

    private boolean isStuck(ShardState shard) {
        Loads its = loads.get(shard);
        return its != null && its.stuck;
    }
}
