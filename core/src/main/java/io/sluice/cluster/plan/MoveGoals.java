package io.sluice.cluster.plan;

import io.sluice.cluster.ClusterAdmin;
import io.sluice.cluster.Layout;
import io.sluice.cluster.Layout.Pin;
import io.sluice.error.SluiceException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/** Turns an operator's move into a goal that stays. */
final class MoveGoals {
    private MoveGoals() {}

    /** See {@link Planner#move(List, boolean)}. */
    static void makeAll(ClusterState state, List<ClusterAdmin.Move> moves, boolean repeated) {
        Deque<Runnable> undoing = new ArrayDeque<>();
        try {
            for (ClusterAdmin.Move move : moves) {
                ShardState shard = state.shards.get(move.shard());
                if (shard == null) throw SluiceException.illegalArgument("no such shard: " + move.shard());
                NodeState from = state.node(move.from());
                NodeState to = state.node(move.to());
                if (repeated && isPinned(shard, from, to)) continue;
                undoing.push(undoOf(shard));
                pin(shard, from, to, repeated && isBegun(shard, to));
                state.touch(shard);
            }
        } catch (SluiceException refusal) {
            undoing.forEach(Runnable::run);
            throw refusal;
        }
    }

    private static void pin(ShardState shard, NodeState from, NodeState to, boolean begun) {
        boolean primary = (begun && to.equals(shard.primary)) || from.equals(shard.primary);
        refuseIf(!begun && !from.holds(shard), "node [" + from.name + "] has no copy of that shard");
        refuseIf(from.equals(to), "a copy cannot move to the node that it is on");
        for (NodeState node : List.of(from, to))
            refuseIf(node.searchOnly, "node [" + node.name + "] is search-only, and holds just what its group does");
        refuseIf(!to.isPresent(), "node [" + to.name + "] is not alive");
        refuseIf(to.draining, "node [" + to.name + "] is being drained");
        refuseIf(to.status.diskHangs(), "the disk of node [" + to.name + "] does not answer");
        refuseIf(primary && to.troubled, "node [" + to.name + "] is cut off from its disk, the store or other nodes");
        refuseIf(primary && to.diskExhausted, "node [" + to.name + "] has too little free disk for a primary");
        refuseIf(primary && to.slow, "node [" + to.name + "] is far slower than other nodes");
        refuseIf(!begun && !primary && to.holds(shard), "node [" + to.name + "] already has a copy of that shard");
        refuseIf(shard.shuns(to), "a copy of that shard failed on node [" + to.name + "] in the last two minutes");
        refuseIf(
                !to.hasRoomFor(shard),
                "node [" + to.name + "] has too little free disk for " + shard.sizeBytes + " bytes");
        // The operator is looking at where the copies are, unless an earlier move of theirs is still under way.
        List<NodeState> goal = new ArrayList<>(shard.pin == Pin.NONE ? shard.copies() : shard.goal());
        refuseIf(!primary && shard.loans.contains(from), "the copy on node [" + from.name + "] is only on loan");
        goal.removeIf(node -> node.searchOnly || (shard.loans.contains(node) && !node.equals(from)));
        refuseIf(!goal.contains(from), "the copy on node [" + from.name + "] is already being moved");
        refuseIf(!primary && goal.contains(to), "a copy of that shard is already moving to node [" + to.name + "]");
        if (!goal.contains(to)) goal.set(goal.indexOf(from), to);
        if (primary) Collections.swap(goal, 0, goal.indexOf(to));
        shard.loans.clear();
        shard.setGoal(withoutSurplus(goal, shard, to));
        if (primary) shard.pin = Pin.COPIES_AND_PRIMARY;
        else if (shard.pin == Pin.NONE) shard.pin = Pin.COPIES;
        shard.noteOrder();
    }

    /** The cluster may be moving the shard itself. Left to {@link Goals}, the copy that gives way could be the operator's. */
    private static List<NodeState> withoutSurplus(List<NodeState> nodes, ShardState shard, NodeState ordered) {
        List<NodeState> kept = nodes.stream()
                .sorted(Comparator.comparing((NodeState node) -> !node.equals(ordered))
                        .thenComparing(node -> node.draining)
                        .thenComparing(node -> !node.equals(shard.primary))
                        .thenComparing(shard.loading::contains)
                        .thenComparing(node -> !shard.goal().contains(node)))
                .limit(shard.wantedReplicas + 1L)
                .toList();
        return nodes.stream().filter(kept::contains).toList();
    }

    /** Returns what puts back all that {@link #pin} changes. */
    private static Runnable undoOf(ShardState shard) {
        List<NodeState> goal = shard.goal();
        List<NodeState> loans = List.copyOf(shard.loans);
        Pin pin = shard.pin;
        Layout.Order order = shard.order;
        return () -> {
            shard.setGoal(goal);
            shard.loans.clear();
            shard.loans.addAll(loans);
            shard.pin = pin;
            shard.order = order;
        };
    }

    private static boolean isPinned(ShardState shard, NodeState from, NodeState to) {
        if (shard.pin == Pin.NONE || from.equals(to) || !shard.goal().contains(to)) return false;
        return !shard.goal().contains(from) || (shard.pin == Pin.COPIES_AND_PRIMARY && shard.isMeantToLead(to));
    }

    /**
     * A controller acts on an order before it is stored. If it is deposed in between, its successor finds the copy or the primary
     * already on the new node, but the goal of the order before.
     */
    private static boolean isBegun(ShardState shard, NodeState to) {
        if (shard.pin == Pin.NONE) return false;
        return to.equals(shard.primary) || (to.holds(shard) && !shard.goal().contains(to));
    }

    private static void refuseIf(boolean wrong, String reason) {
        if (wrong) throw SluiceException.illegalArgument("cannot move the shard: " + reason);
    }
}
