package io.sluice.sim.scale;

import io.sluice.binary.Decoder;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.catalog.BucketCatalog;
import io.sluice.cluster.FakeView;
import io.sluice.cluster.NodeStatus;
import io.sluice.id.ShardId;
import io.sluice.load.NodeLoad;
import io.sluice.memory.MemoryBudget;
import io.sluice.replication.Replication;
import io.sluice.replication.cleanup.Janitor;
import io.sluice.replication.message.NodeContext;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.Primary;
import io.sluice.shard.PrimaryLink;
import io.sluice.shard.ShardHost;
import io.sluice.shard.ShardStorage;
import io.sluice.sim.SimFibers;
import io.sluice.sim.SimStore;
import io.sluice.transport.Transport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One process, put together as a real node is, with the production defaults. */
final class SizedNode implements ShardHost {
    private static final long GRACE_MILLIS = 60_000;
    private static final long REFRESH_MILLIS = 1_000;

    final String name;
    final SimFibers fibers;
    final FakeView view;
    final SimStore.Faults storeFaults = new SimStore.Faults();
    final Map<ShardId, SizedStorage> storages = new HashMap<>();
    final Map<ShardId, SizedPrimary> primaries = new HashMap<>();

    /** What it has noted on its disk as a witness. */
    byte[] logLengths = new byte[0];

    private final Map<ShardId, Set<String>> disk;
    private final Consumer<ShardId> onServe;
    private final Hollow hollow = new Hollow();
    final NodeContext context;
    private final Replication replication;

    SizedNode(
            Site site,
            String name,
            Map<ShardId, Set<String>> disk,
            Consumer<ShardId> onServe,
            Consumer<SizedNode> onNews) {
        this(site, name, disk, onServe, onNews, process -> site.network().connect(name, process));
    }

    SizedNode(
            Site site,
            String name,
            Map<ShardId, Set<String>> disk,
            Consumer<ShardId> onServe,
            Consumer<SizedNode> onNews,
            Function<SimFibers, Transport> network) {
        this.name = name;
        this.disk = disk;
        this.onServe = onServe;
        fibers = new SimFibers(site.world());
        view = new FakeView(name);
        BlobStore store = new StandardStore(site, fibers, hollow, storeFaults);
        context = new NodeContext(
                fibers,
                new Bucket(fibers, _ -> store, Bucket.PART_BYTES),
                network.apply(fibers),
                view,
                this,
                GRACE_MILLIS,
                NodeContext.PACK_BYTES,
                NodeContext.logBytesFor(8, 1L << 30),
                new MemoryBudget(192 << 20),
                () -> onNews.accept(this));
        replication = new Replication(context);
    }

    /** The callback runs once the node could join the cluster. */
    void start(Consumer<BucketCatalog> join) {
        fibers.start(() -> {
            BucketCatalog catalog = new BucketCatalog(fibers, context.bucket());
            replication.start();
            fibers.start(this::tendBucket);
            join.accept(catalog);
            catalog.keepFresh();
        });
    }

    void setShare(double requestsPerSecond) {
        context.bucket().budget().setShare(requestsPerSecond);
    }

    NodeStatus status() {
        return new NodeStatus(
                context.bucket().health().failingMillis(),
                0,
                0,
                0,
                0,
                List.copyOf(disk.keySet()),
                replication.copies(),
                replication.primaries(),
                NodeLoad.IDLE,
                List.of());
    }

    @Override
    public void saveLogLengths(byte[] notes) {
        logLengths = notes;
    }

    @Override
    public byte[] loadLogLengths() {
        return logLengths;
    }

    @Override
    public ShardStorage open(ShardId shard) {
        var storage = new SizedStorage(
                disk.computeIfAbsent(shard, _ -> new HashSet<>()), hollow, () -> onServe.accept(shard));
        storages.put(shard, storage);
        return storage;
    }

    @Override
    public void requireMapping(ShardId shard, long mappingVersion) {}

    @Override
    public Primary promote(ShardId shard, long term, @Nullable CommitPoint base, PrimaryLink link) {
        var primary = new SizedPrimary(fibers.random(), storages.get(shard), term, base, link);
        primaries.put(shard, primary);
        return primary;
    }

    @Override
    public boolean isDeleted(ShardId shard) {
        return false;
    }

    @Override
    public long maxSeqNoOf(byte[] record) {
        return new Decoder(record).number();
    }

    @Override
    public long refreshIntervalMillis(ShardId shard) {
        return REFRESH_MILLIS;
    }

    private void tendBucket() {
        Janitor janitor = new Janitor(context);
        while (true) {
            fibers.sleep(GRACE_MILLIS);
            if (view.layout().controller().equals(name)) janitor.sweep(_ -> true);
        }
    }
}
