package io.sluice.node;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.sluice.blob.PeriodicSteps;
import io.sluice.blob.Priority;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.DefinitionCleanup;
import io.sluice.catalog.ReplicaRange;
import io.sluice.cluster.Layout;
import io.sluice.id.ShardId;
import io.sluice.membership.ClusterMember;
import io.sluice.metrics.NodeMetrics;
import io.sluice.region.Position;
import io.sluice.region.Regions;
import io.sluice.replication.Replication;
import io.sluice.replication.cleanup.Janitor;
import io.sluice.replication.message.NodeContext;
import io.sluice.replication.publish.WriterFigures;
import io.sluice.runtime.Fibers;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's slow chores: its own disk, its metrics, and the bucket while it is the controller. */
record Housekeeping(NodeContext node, ClusterMember cluster, CatalogService catalog, Replication replication) {
    private static final Logger LOG = LoggerFactory.getLogger(Housekeeping.class);
    private static final long DISK_EVERY_MILLIS = 2_000;
    private static final long REPLICAS_EVERY_MILLIS = 2_000;
    private static final long METRICS_EVERY_MILLIS = 1_000;

    void tendDisk(ShardDisk disk, LuceneHost host, StatusCache status) {
        node.fibers().start(() -> keepDefinitions(disk));
        while (true) {
            node.fibers()
                    .sleep(node.passes()
                            .idleGapMillis(status.current().storedShards().size(), DISK_EVERY_MILLIS));
            try {
                node.fibers().perform(() -> {
                    for (ShardId shard : disk.stored()) {
                        if (isSpare(shard)) host.discardUnless(shard, () -> replication.usesFolder(shard));
                    }
                    status.measure(disk);
                    if (cluster.layout().isAlive(node.name()))
                        disk.noteCluster(catalog.current().clusterUuid());
                });
            } catch (UncheckedIOException e) {
                LOG.warn("could not tidy the data folder: {}", e.getMessage());
            }
        }
    }

    /** A few are quickly read from the bucket, which also shows whether they are whole there. */
    private void keepDefinitions(ShardDisk disk) {
        long savedVersion = -1;
        while (true) {
            node.fibers()
                    .sleep(node.passes()
                            .idleGapMillis(catalog.current().indices().size(), DISK_EVERY_MILLIS));
            Catalog now = catalog.current();
            if (now.version() == savedVersion
                    || !node.passes().areMany(now.indices().size())) continue;
            savedVersion = now.version();
            try {
                node.fibers().perform(() -> disk.saveDefinitions(now));
            } catch (UncheckedIOException e) {
                LOG.warn("could not save the definitions of the indices: {}", e.getMessage());
            }
        }
    }

    void tendBucket() {
        Janitor janitor = new Janitor(node);
        DefinitionCleanup definitions =
                new DefinitionCleanup(node.fibers(), node.bucket(), catalog, janitor.pins()::listsOf);
        PeriodicSteps<String> steps = node.bucket()
                .requests(Priority.CLEANUP, () -> true)
                .steps(PeriodicSteps.SHORT_MILLIS, node.cleanupGraceMillis());
        while (true) {
            node.fibers().sleep(node.cleanupGraceMillis());
            if (!cluster.isController()) continue;
            // Finishes a deletion whose node died halfway. If this fails too, the next round tries again.
            catalog.current().deleted().stream()
                    .collect(Collectors.groupingBy(ShardId::indexUuid))
                    .forEach((index, shards) ->
                            steps.run(index, () -> node.fibers().waitFor(catalog.retire(shards), Fibers.FOREVER)));
            janitor.sweep(this::inCatalog);
            janitor.replaceDamagedHeads(() -> catalog.current().indices().values().stream()
                    .flatMap(index -> index.shardIds().stream())
                    .toList());
            steps.run("definitions", definitions::sweep);
        }
    }

    /** A node that is draining or briefly absent still counts, so that a restart changes no index. */
    void tendReplicas() {
        while (true) {
            node.fibers().sleep(REPLICAS_EVERY_MILLIS);
            int nodes = (int) cluster.layout().nodes().values().stream()
                    .filter(member -> !member.searchOnly())
                    .count();
            if (!cluster.isController() || nodes == 0) continue;
            boolean hasCompany = nodes > 1 && catalog.current().extensions().alone();
            if (!hasCompany && ReplicaRange.refitted(catalog.current(), nodes).isEmpty()) continue;
            // If it fails, the next round tries again.
            node.fibers()
                    .waitFor(
                            catalog.update(latest -> (hasCompany
                                            ? latest.with(latest.extensions().withAlone(false))
                                            : latest)
                                    .withAll(ReplicaRange.refitted(latest, nodes))),
                            Fibers.FOREVER);
        }
    }

    void tendMetrics(NodeMetrics metrics) {
        while (true) {
            WriterFigures writer = replication.writerFigures();
            double logStretch = node.bucket().budget().logStretch();
            node.fibers().perform(() -> metrics.update(writer, logStretch));
            node.fibers().sleep(METRICS_EVERY_MILLIS);
        }
    }

    void tendRegionLag(Regions regions, MeterRegistry meters) {
        AtomicLong worstMillis = new AtomicLong();
        Gauge.builder("sluice.region.lag.seconds", () -> worstMillis.get() / 1e3)
                .description("How far the worst shard that this node imports may be behind the leader's region")
                .register(meters);
        while (true) {
            worstMillis.set(regions.importingHere().stream()
                    .mapToLong(Position::lagMillis)
                    .reduce(0, Math::max));
            node.fibers().sleep(METRICS_EVERY_MILLIS);
        }
    }

    /** A folder that is no longer assigned is kept until the copies that replace it serve: it may be wanted back. */
    private boolean isSpare(ShardId shard) {
        Layout.Assignment assignment = node.assignment(shard);
        if (assignment == null) return !inCatalog(shard);
        return assignment.primary() != null
                && assignment.loading().isEmpty()
                && !assignment.copies().contains(node.name());
    }

    private boolean inCatalog(ShardId shard) {
        return catalog.current().byUuid(shard.indexUuid()) != null;
    }
}
