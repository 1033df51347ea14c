package io.sluice.control;

import io.sluice.cluster.Layout;
import io.sluice.cluster.Stamp;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Operators' orders that are in the layout and not yet acknowledged. The next controller may continue from any one node's
 * layout, so an order waits until every live node has it, and had it before it heard of that controller's {@link Campaign}.
 * It also waits until it is stored, since no node has a layout after a restart of the whole cluster.
 */
final class PendingOrders {
    private record Order(Stamp layout, Set<String> awaited, CompletableFuture<Void> acknowledged) {}

    private final List<Order> orders = new ArrayList<>();
    private final Predicate<Stamp> isStored;

    PendingOrders(Predicate<Stamp> isStored) {
        this.isStored = isStored;
    }

    /** For an order that this layout holds. */
    CompletableFuture<Void> add(Layout layout) {
        Order order = new Order(Stamp.of(layout), new HashSet<>(layout.nodes().keySet()), new CompletableFuture<>());
        orders.add(order);
        onLayout(layout);
        return order.acknowledged;
    }

    void onReport(Report report) {
        for (Order order : orders) {
            if (report.highestEpoch() == order.layout.epoch() && !order.layout.isAfter(report.layout()))
                order.awaited.remove(report.registration().name());
        }
        acknowledge();
    }

    void onLayout(Layout layout) {
        orders.forEach(order -> order.awaited.removeIf(node -> !layout.isAlive(node)));
        acknowledge();
    }

    void failAll(RuntimeException reason) {
        orders.forEach(order -> order.acknowledged.completeExceptionally(reason));
        orders.clear();
    }

    void acknowledge() {
        List<Order> confirmed = orders.stream()
                .filter(order -> order.awaited.isEmpty() && isStored.test(order.layout))
                .toList();
        orders.removeAll(confirmed);
        confirmed.forEach(order -> order.acknowledged.complete(null));
    }
}
