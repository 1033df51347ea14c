package io.sluice.sim;

import io.sluice.cluster.FakeView;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.id.ShardId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A controller that repairs what it can see, and on request also gives orders for no reason. Safety may not depend on
 * the real controller's good sense, so the simulation does without it.
 */
final class SimController {
    private static final long SILENCE_MILLIS = 2_000;

    private final World world;
    private final List<? extends Machine> nodes;
    private final SortedMap<ShardId, Layout.Assignment> shards = new TreeMap<>();
    private final Map<ShardId, Long> terms = new HashMap<>();
    private final Map<String, Long> heardAt = new HashMap<>();
    private final List<ShardId> deleted = new ArrayList<>();
    private Layout layout = Layout.NONE;
    private double lossRate;
    private long downUntil;

    SimController(World world, List<? extends Machine> nodes, List<ShardId> shardIds) {
        this.world = world;
        this.nodes = nodes;
        place(shardIds);
    }

    /** Drops the shards that are not among these, and gives new ones to the first nodes. */
    void place(List<ShardId> shardIds) {
        shards.keySet().retainAll(shardIds);
        List<String> names = nodes.stream().map(Machine::name).toList();
        for (ShardId shard : shardIds) {
            shards.putIfAbsent(
                    shard,
                    new Layout.Assignment(
                            names.getFirst(), 0, false, names.subList(1, Math.min(4, names.size())), List.of()));
        }
    }

    Layout layout() {
        return layout;
    }

    boolean placesNothing() {
        return shards.isEmpty();
    }

    void setLossRate(double rate) {
        lossRate = rate;
    }

    void goDown(long millis) {
        downUntil = world.now() + millis;
    }

    /** Forgets the terms, as a new controller does. */
    void forget() {
        terms.clear();
    }

    void tick() {
        if (world.now() < downUntil) return;
        for (Machine node : nodes) {
            if (!node.fibers().responsive()) continue;
            heardAt.put(node.name(), world.now());
            node.primaries().forEach(status -> review(node.name(), status));
        }
        for (Machine node : nodes) {
            if (!alive(node.name())) movePrimaries(node.name(), false, 1);
        }
        SortedMap<String, Layout.Member> members = new TreeMap<>();
        nodes.forEach(node ->
                members.put(node.name(), new Layout.Member(node.name(), "", "", "", alive(node.name()), false)));
        if (!members.equals(layout.nodes()) || !shards.equals(layout.shards()))
            layout = new Layout(1, layout.version() + 1, "", members, new TreeMap<>(shards));
        Layout sent = layout;
        for (Machine node : nodes) {
            if (node.view().layout().version() == sent.version() || world.chance(lossRate)) continue;
            FakeView view = node.view();
            node.fibers().deliver(world.random().nextLong(world.chance(lossRate) ? 5_000 : 5), () -> view.accept(sent));
        }
    }

    /** Gives that share of the node's primaries to one other node. */
    void movePrimaries(String from, boolean handOver, double share) {
        String to = world.pick(nodes).name();
        if (to.equals(from) || !alive(to)) return;
        shards.replaceAll((shard, old) -> {
            if (!from.equals(old.primary()) || !world.chance(share)) return old;
            List<String> replicas =
                    old.copies().stream().filter(node -> !node.equals(to)).toList();
            return new Layout.Assignment(to, terms.getOrDefault(shard, 0L), handOver, replicas, List.of());
        });
    }

    /** Adds the node as a replica of one shard, or removes it. */
    void toggleReplica(String node) {
        shards.compute(world.pick(List.copyOf(shards.keySet())), (_, old) -> {
            List<String> replicas = new ArrayList<>(old.replicas());
            if (!replicas.remove(node) && !node.equals(old.primary())) replicas.add(node);
            return new Layout.Assignment(old.primary(), old.replacesTerm(), old.handOver(), replicas, List.of());
        });
    }

    /** Deletes a shard as if it were a whole index, unless it is the last. */
    void deleteShard() {
        if (shards.size() > 1) deleted.add(shards.pollLastEntry().getKey());
    }

    List<ShardId> deleted() {
        return List.copyOf(deleted);
    }

    private void review(String node, NodeStatus.PrimaryStatus status) {
        long term = terms.merge(status.shard(), status.term(), Math::max);
        Layout.Assignment order = shards.get(status.shard());
        if (order == null || !node.equals(order.primary())) return;
        if (status.state() == NodeStatus.PrimaryState.FAILED) {
            movePrimaries(node, false, world.pick(List.of(0.3, 1.0)));
        } else if (status.state() == NodeStatus.PrimaryState.ORDER_VOID) {
            shards.put(status.shard(), new Layout.Assignment(node, term, false, order.replicas(), List.of()));
        }
    }

    private boolean alive(String node) {
        return world.now() - heardAt.getOrDefault(node, 0L) < SILENCE_MILLIS;
    }
}
