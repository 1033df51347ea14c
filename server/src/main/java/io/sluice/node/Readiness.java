package io.sluice.node;

import io.sluice.catalog.CatalogService;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.id.ShardId;
import io.sluice.index.LocalCopies;
import io.sluice.runtime.Clock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Whether a load balancer should send requests here. A node that has just joined waits until each of its copies
 * serves and no longer counts as loading, which for a cold replica takes its slow start. From then on it stays ready while it is
 * a member: an outage of the store or a new index affects every node alike, and taking them all out of the pool would only hide
 * the cluster's own answers.
 */
final class Readiness {
    /** One shard that cannot load must not keep the other indices out of service. */
    static final long PATIENCE_MILLIS = 30_000;

    private final Clock clock;
    private final ClusterView cluster;
    private final Supplier<Stream<ShardId>> shards;
    private final Predicate<ShardId> servesHere;
    private long joinedAt = -1;
    private boolean caughtUp;

    Readiness(Clock clock, ClusterView cluster, CatalogService catalog, LocalCopies copies) {
        this(
                clock,
                cluster,
                () -> catalog.current().indices().values().stream().flatMap(index -> index.shardIds().stream()),
                shard -> copies.freshness(shard) != null);
    }

    Readiness(Clock clock, ClusterView cluster, Supplier<Stream<ShardId>> shards, Predicate<ShardId> servesHere) {
        this.clock = clock;
        this.cluster = cluster;
        this.shards = shards;
        this.servesHere = servesHere;
    }

    synchronized boolean isReady() {
        Layout layout = cluster.layout();
        if (!layout.isAlive(cluster.localNode())) return false;
        if (joinedAt < 0) joinedAt = clock.millis();
        caughtUp = caughtUp
                || clock.millis() - joinedAt >= PATIENCE_MILLIS
                || shards.get().allMatch(shard -> canAnswer(layout, shard));
        return caughtUp;
    }

    private boolean canAnswer(Layout layout, ShardId shard) {
        Layout.Assignment placed = layout.shards().get(shard);
        if (placed == null || placed.copies().isEmpty()) return false;
        String self = cluster.localNode();
        return !placed.copies().contains(self)
                || (servesHere.test(shard) && !placed.loading().contains(self));
    }
}
