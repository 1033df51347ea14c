package io.sluice.search.view;

import io.sluice.cluster.ClusterView;
import io.sluice.schema.OneField;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Ends this node's leases whose views are over. A home says so only once, and one that has restarted does not say so at all.
 * Such a lease would keep its files, and all that cleanup holds behind them, for a keep-alive of up to a day.
 */
public final class OrphanedLeases {
    /** How often to call {@link #review}. */
    public static final Duration INTERVAL = Duration.ofSeconds(10);

    private static final Transport.Action ENDED = new Transport.Action("search/fixed/ended", Transport.Lane.SEARCH);

    private final ClusterView cluster;
    private final Transport transport;
    private final Consumer<String> release;
    private Set<String> heldBefore = Set.of();

    /** {@code livesHere} says of a view whose home is this node whether it is open or about to be. */
    public OrphanedLeases(
            ClusterView cluster, Transport transport, Predicate<String> livesHere, Consumer<String> release) {
        this.cluster = cluster;
        this.transport = transport;
        this.release = release;
        transport.register(
                ENDED,
                (_, request) -> CompletableFuture.completedFuture(OneField.of(OneField.strings(request).stream()
                        .filter(livesHere.negate())
                        .toList())));
    }

    /** Passes over leases that are new since the last call: most end soon, and the layout may not have their home yet. For one thread. */
    public void review(Set<String> held) {
        Map<String, List<String>> byHome = held.stream()
                .filter(heldBefore::contains)
                .collect(Collectors.groupingBy(
                        id -> ViewId.parse(id, FixedViews.Kind.POINT_IN_TIME).home()));
        heldBefore = held;
        byHome.forEach((home, ids) -> {
            if (!cluster.layout().nodes().containsKey(home)) ids.forEach(release);
            else ask(home, ids);
        });
    }

    private void ask(String home, List<String> ids) {
        var _ = transport
                .call(home, ENDED, OneField.of(ids), INTERVAL)
                .thenAccept(reply -> OneField.strings(reply).forEach(release));
    }
}
