package io.sluice.cluster.plan;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.cluster.NodeStatus;
import io.sluice.control.ClusterNode;
import io.sluice.control.ClusterSettings;
import io.sluice.http.Vertxes;
import io.sluice.id.ShardId;
import io.sluice.memory.MemoryBudget;
import io.sluice.security.Security;
import io.sluice.transport.AddressBook;
import io.sluice.transport.Transport;
import io.sluice.transport.Vetting;
import io.sluice.transport.tcp.TcpTransport;
import io.sluice.write.FakeCatalog;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;

/** A node's real control side and transport, with TLS, over a {@link FakeReplication}. */
final class DrillNode implements AutoCloseable {
    /** Under the standard traffic a shard holds a merge back for about this long, about this often. */
    private static final long MERGE_MILLIS = 1_000;

    private static final long MERGE_EVERY_MILLIS = 30_000;

    /** What the nodes of one process have in common. */
    record Site(
            Vertx vertx, Security security, String coordinator, FakeCatalog catalog, FakeReplication.Bucket bucket) {
        Site(Security security, String coordinator) {
            this(Vertxes.start(), security, coordinator, new FakeCatalog(0, "{}"), new FakeReplication.Bucket());
        }

        void createIndex(int shards) {
            IndexMetadata old = catalog.index();
            var index = new IndexMetadata(
                    old.name(), old.uuid(), 0, shards, 3, 1_000, old.settings(), old.mappings(), 1, old.aliases());
            catalog.update(before -> new Catalog(before.clusterUuid(), 2, before.indices(), List.of()).with(index));
        }
    }

    final String name;
    final ClusterNode cluster;
    private final TcpTransport transport;
    private final FakeReplication replication;
    private List<ShardId> assigned = List.of();

    DrillNode(Site site, int number, int nodes) {
        name = PlannedCluster.name(number);
        AddressBook addresses = new AddressBook();
        transport = new TcpTransport(
                site.vertx(), name, "127.0.0.1", 0, addresses, Vetting.NONE, site.security(), MemoryBudget.UNLIMITED);
        replication = new FakeReplication(name, site.bucket(), new TreeSet<>());
        var settings = new ClusterSettings(
                name,
                "zone-" + number % 3,
                "https://" + name + ":9200",
                "127.0.0.1:" + transport.port(),
                site.coordinator(),
                nodes * PlannedCluster.CAP_PER_NODE,
                Duration.ofSeconds(60),
                site.security());
        cluster = new ClusterNode(
                settings,
                ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE / 2),
                transport,
                addresses,
                site.catalog(),
                this::status,
                _ -> {});
        cluster.onChange(layout -> assigned = layout.shards().entrySet().stream()
                .filter(shard -> name.equals(shard.getValue().primary())
                        || shard.getValue().replicas().contains(name))
                .map(Map.Entry::getKey)
                .toList());
        cluster.start();
    }

    long bytesReceived() {
        return transport.bytesReceived(Transport.Lane.CONTROL);
    }

    @Override
    public void close() {
        transport.close();
        cluster.close();
    }

    private NodeStatus status() {
        replication.merging = shard ->
                Math.floorMod(System.currentTimeMillis() + shard.number() * 7_919L, MERGE_EVERY_MILLIS) < MERGE_MILLIS;
        return replication.step(cluster.layout(), assigned);
    }
}
