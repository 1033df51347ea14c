package io.sluice.cluster;

import io.sluice.cluster.Layout.Pin;
import io.sluice.format.Orders;
import io.sluice.id.ShardId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Takes the operators' orders out of a layout, and makes of them the layout that a restarted cluster begins with. */
public final class StoredOrders {
    private StoredOrders() {}

    /** A node that has left the cluster is not waited for again. */
    public static Orders of(Layout layout) {
        List<Orders.Move> moves = new ArrayList<>();
        Set<String> named = new HashSet<>();
        layout.shards().forEach((shard, assignment) -> {
            Layout.Order order = assignment.goal().order();
            if (order.pin() == Pin.NONE) return;
            List<String> copies = order.copies().stream()
                    .filter(node -> layout.nodes().containsKey(node))
                    .toList();
            if (copies.isEmpty()) return;
            boolean primary = order.pin() == Pin.COPIES_AND_PRIMARY
                    && copies.getFirst().equals(order.copies().getFirst());
            moves.add(new Orders.Move(shard, copies, primary));
            named.addAll(copies);
        });
        List<Orders.Node> nodes = layout.nodes().values().stream()
                .filter(node -> node.draining() || named.contains(node.name()))
                .map(node -> new Orders.Node(node.name(), node.zone(), node.draining()))
                .toList();
        return new Orders(nodes, moves);
    }

    /** A node's layout may be older than the stored orders. If they change it, the result has a stamp that no node's layout has. */
    public static Layout applyTo(Layout layout, Orders orders) {
        Layout ordered = toLayout(orders);
        if (layout.epoch() == 0) return ordered;
        Orders known = of(layout);
        if (known.equals(orders)) return layout;
        SortedMap<String, Layout.Member> nodes = new TreeMap<>(ordered.nodes());
        layout.nodes().forEach((name, node) -> {
            Layout.Member named = ordered.nodes().get(name);
            boolean draining = named != null && named.draining();
            nodes.put(
                    name,
                    new Layout.Member(
                            name,
                            node.zone(),
                            node.httpUrl(),
                            node.transportAddress(),
                            node.alive(),
                            draining,
                            node.seat()));
        });
        SortedMap<ShardId, Layout.Assignment> shards = new TreeMap<>(layout.shards());
        Set<Orders.Move> made = new HashSet<>(known.moves());
        for (Orders.Move move : orders.moves()) {
            if (made.contains(move)) continue;
            shards.merge(move.shard(), Objects.requireNonNull(ordered.shards().get(move.shard())), (was, wanted) -> {
                Layout.Order order = wanted.goal().order();
                Layout.Goal goal =
                        new Layout.Goal(was.goal().group(), was.goal().replicas(), order.copies(), order.pin(), order);
                return new Layout.Assignment(
                        was.primary(), was.replacesTerm(), was.handOver(), was.replicas(), was.loading(), goal);
            });
        }
        return new Layout(layout.epoch(), Long.MAX_VALUE, layout.controller(), nodes, shards, layout.lastOrders());
    }

    /** Its nodes are absent and have no addresses, and its shards have goals but no copies. */
    public static Layout toLayout(Orders orders) {
        SortedMap<String, Layout.Member> nodes = new TreeMap<>();
        for (Orders.Node node : orders.nodes())
            nodes.put(node.name(), new Layout.Member(node.name(), node.zone(), "", "", false, node.draining()));
        SortedMap<ShardId, Layout.Assignment> shards = new TreeMap<>();
        for (Orders.Move move : orders.moves()) {
            Layout.Order order = new Layout.Order(move.copies(), move.primary() ? Pin.COPIES_AND_PRIMARY : Pin.COPIES);
            Layout.Goal goal = new Layout.Goal(0, move.copies().size() - 1, move.copies(), order.pin(), order);
            shards.put(move.shard(), new Layout.Assignment(null, 0, false, List.of(), List.of(), goal));
        }
        return new Layout(0, 0, "", nodes, shards);
    }
}
