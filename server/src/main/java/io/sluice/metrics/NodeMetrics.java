package io.sluice.metrics;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.NodeStatus;
import io.sluice.cluster.NodeStatus.CopyStatus;
import io.sluice.cluster.NodeStatus.PrimaryStatus;
import io.sluice.replication.publish.WriterFigures;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The meters of replication, the disk and the request budget. Copies are summed up by index, so that the number of
 * series does not grow with shards; {@code _cat/segment_replication} has each copy.
 */
public final class NodeMetrics {
    private final MeterRegistry meters;
    private final Supplier<NodeStatus> status;
    private final CatalogService catalog;
    private final Map<String, List<Meter>> metersByIndex = new HashMap<>();
    private volatile WriterFigures writer = WriterFigures.NONE;
    private volatile double logStretch = 1;
    private long followedVersion = -1;
    private List<CopyStatus> grouped = List.of();
    private Map<String, List<CopyStatus>> groups = Map.of();

    public NodeMetrics(MeterRegistry meters, Supplier<NodeStatus> status, ClusterView cluster, CatalogService catalog) {
        this.meters = meters;
        this.status = status;
        this.catalog = catalog;
        gauge(
                "disk.free.bytes",
                "Free space in the data folder",
                () -> status.get().freeDiskBytes());
        gauge(
                "disk.size.bytes",
                "Size of the data folder's disk",
                () -> status.get().totalDiskBytes());
        gauge(
                "blob.failing.seconds",
                "Time without an answer from the store",
                () -> status.get().storeFailingMillis() / 1e3);
        gauge(
                "node.problems",
                "Problems that this node shows in the cluster's health",
                () -> status.get().problems().size());
        gauge(
                "blob.budget.used",
                "Store requests a second, lately",
                () -> status.get().requestsPerSecond());
        gauge(
                "blob.budget.share",
                "Store requests a second that this node may use",
                () -> status.get().requestShare());
        gauge("log.interval.stretch", "Factor by which throttling has slowed the log", () -> logStretch);
        gauge("log.unpublished.bytes", "Log that a takeover would read", () -> writer.unpublishedLogBytes());
        gauge("cleanup.backlog.objects", "Log slots and packs that await deletion", () -> writer.cleanupBacklog());
        gauge(
                "cleanup.held.checkpoints",
                "Most checkpoints that one shard keeps in the bucket",
                () -> writer.heldCheckpoints());
        gauge(
                "primaries",
                "Shards that take writes here",
                () -> primaries().filter(NodeMetrics::isActive).count());
        gauge(
                "primaries.inactive",
                "Shards being taken over or released, or failed",
                () -> primaries().filter(primary -> !isActive(primary)).count());
        gauge(
                "merges.in.flight",
                "Merged segments on their way to replicas",
                () -> primaries().mapToLong(PrimaryStatus::mergesInFlight).sum());
        gauge(
                "controller",
                "1 on the controller",
                () -> cluster.layout().controller().equals(cluster.localNode()) ? 1 : 0);
        gauge(
                "nodes.absent",
                "Members that do not answer the controller",
                () -> cluster.layout().nodes().values().stream()
                        .filter(node -> !node.alive())
                        .count());
        counter("writers.ended", "Times that this node lost all its primaries", WriterFigures::writersEnded);
        counter("fenced.manifests", "Manifests that a seal kept from being published", WriterFigures::fencedManifests);
    }

    /** Takes the figures that only a fiber can read, and follows the catalog. One thread at a time may call it. */
    public void update(WriterFigures figures, double stretch) {
        writer = figures;
        logStretch = stretch;
        Catalog now = catalog.current();
        if (now.version() == followedVersion) return;
        followedVersion = now.version();
        Set<String> indices = now.indices().keySet();
        metersByIndex.forEach((index, ofIndex) -> {
            if (!indices.contains(index)) ofIndex.forEach(meters::remove);
        });
        metersByIndex.keySet().retainAll(indices);
        indices.forEach(index -> metersByIndex.computeIfAbsent(index, this::register));
    }

    private List<Meter> register(String index) {
        return List.of(
                gauge("copies", "Copies on this node", () -> copies(index).count(), "index", index),
                gauge(
                        "copies.loading",
                        "Copies that have yet to serve",
                        () -> copies(index).filter(copy -> !hasServed(copy)).count(),
                        "index",
                        index),
                gauge(
                        "copies.refusing",
                        "Copies that served and now refuse searches",
                        () -> copies(index).filter(CopyStatus::refuses).count(),
                        "index",
                        index),
                gauge(
                        "replica.lag.seconds",
                        "Lag of the copy that is furthest behind",
                        () -> worstSeconds(index, CopyStatus::worstLagMillis),
                        "index",
                        index),
                gauge(
                        "replica.proof.age.seconds",
                        "Age of the oldest proof of freshness. A copy refuses at 10",
                        () -> worstSeconds(index, CopyStatus::proofAgeMillis),
                        "index",
                        index),
                gauge(
                        "replica.behind.bytes",
                        "Bytes that copies have yet to fetch",
                        () -> copies(index).mapToLong(CopyStatus::bytesBehind).sum(),
                        "index",
                        index));
    }

    private double worstSeconds(String index, ToLongFunction<CopyStatus> millis) {
        return copies(index)
                        .filter(copy -> copy.proofAgeMillis() != CopyStatus.NO_PROOF)
                        .mapToLong(millis)
                        .max()
                        .orElse(0)
                / 1e3;
    }

    private Stream<CopyStatus> copies(String name) {
        IndexMetadata index = catalog.current().indices().get(name);
        return index == null ? Stream.empty() : copiesByIndex().getOrDefault(index.uuid(), List.of()).stream();
    }

    /** A scrape asks six times for each of perhaps thousands of indices. */
    private synchronized Map<String, List<CopyStatus>> copiesByIndex() {
        List<CopyStatus> now = status.get().copies();
        if (!now.equals(grouped))
            groups = now.stream()
                    .collect(Collectors.groupingBy(copy -> copy.shard().indexUuid()));
        grouped = now;
        return groups;
    }

    private Stream<PrimaryStatus> primaries() {
        return status.get().primaries().stream();
    }

    private static boolean hasServed(CopyStatus copy) {
        return copy.serving() || copy.refuses();
    }

    private static boolean isActive(PrimaryStatus primary) {
        return primary.state() == NodeStatus.PrimaryState.ACTIVE;
    }

    private Meter gauge(String name, String description, Supplier<Number> value, String... tags) {
        return Gauge.builder("sluice." + name, value)
                .description(description)
                .tags(tags)
                .register(meters);
    }

    private void counter(String name, String description, ToLongFunction<WriterFigures> value) {
        FunctionCounter.builder("sluice." + name, this, self -> value.applyAsLong(self.writer))
                .description(description)
                .register(meters);
    }
}
