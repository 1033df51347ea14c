package io.sluice.sim;

import io.sluice.blob.Bucket;
import io.sluice.blob.StoreHealth;
import io.sluice.catalog.BucketCatalog;
import io.sluice.catalog.DefinitionCleanup;
import io.sluice.catalog.SharedCatalog;
import io.sluice.cluster.FakeView;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.id.ShardId;
import io.sluice.index.IndexResources;
import io.sluice.mapping.Schemas;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryLedger;
import io.sluice.node.LuceneHosts;
import io.sluice.region.Regions;
import io.sluice.replication.Replication;
import io.sluice.replication.cleanup.Janitor;
import io.sluice.replication.message.NodeContext;
import io.sluice.replication.takeover.Retirement;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Scheduler;
import io.sluice.shard.ShardHost;
import io.sluice.shard.ShardStorage;
import io.sluice.snapshot.Snapshots;
import io.sluice.transport.Transport;
import io.sluice.write.primary.Primaries;
import io.sluice.write.rebuild.Feeds;
import io.sluice.write.route.WriteRouter;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A machine whose processes run the real catalog, router, primaries, Lucene and replication. Each has an empty disk. */
final class LuceneNode implements Machine {
    /** What a run's nodes share. */
    record Site(
            World world,
            SimThreads threads,
            SimBucket bucket,
            SimNetwork network,
            Path directory,
            long packBytes,
            long logBytes,
            @Nullable SimBucket otherRegion) {
        Site(
                World world,
                SimThreads threads,
                SimBucket bucket,
                SimNetwork network,
                Path directory,
                long packBytes,
                long logBytes) {
            this(world, threads, bucket, network, directory, packBytes, logBytes, null);
        }
    }

    private static final long GRACE_MILLIS = 3_000;

    private final Site site;
    private final String name;
    private final SimStore.Faults storeFaults = new SimStore.Faults();
    final SimStore.Faults linkFaults = new SimStore.Faults();
    private final List<Run> runs = new ArrayList<>();

    LuceneNode(Site site, String name) {
        this.site = site;
        this.name = name;
        runs.add(new Run());
    }

    Run run() {
        return runs.getLast();
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public SimFibers fibers() {
        return run().fibers;
    }

    @Override
    public FakeView view() {
        return run().view;
    }

    @Override
    public List<NodeStatus.PrimaryStatus> primaries() {
        return run().ready ? run().replication.primaries() : List.of();
    }

    @Override
    public SimStore.Faults storeFaults() {
        return storeFaults;
    }

    @Override
    public void restart() {
        if (fibers().dead()) runs.add(new Run());
    }

    /** Call it once the threads are released. */
    void close() throws IOException {
        for (Run run : runs) run.close();
    }

    /** One process. */
    final class Run {
        final SimFibers fibers = new SimFibers(site.world());
        final FakeView view = new FakeView(name);
        final Scheduler scheduler = site.threads().schedulerOf(fibers);
        boolean ready;
        StoreHealth health;
        SharedCatalog catalog;
        WriteRouter writes;
        Snapshots snapshots;
        Feeds.Means rebuilds;
        Replication replication;
        Regions regions;
        private final Path directory = site.directory().resolve(name + "-" + runs.size());
        private final List<ShardStorage> storages = new CopyOnWriteArrayList<>();
        private Primaries primaries;
        private IndexResources resources;

        Run() {
            fibers.runWorkOn(scheduler.threads("work"));
            fibers.start(this::start);
        }

        private void start() {
            SimStore store = new SimStore(site.world(), site.bucket(), fibers, storeFaults);
            Bucket bucket = new Bucket(fibers, _ -> store, 16_000);
            health = bucket.health();
            bucket.budget().setShare(200);
            BucketCatalog stored = new BucketCatalog(fibers, bucket);
            Transport transport = site.network().connect(name, fibers);
            catalog = new SharedCatalog(
                    fibers,
                    stored,
                    transport,
                    this::audience,
                    new Retirement(fibers, bucket, writer -> replication.witnessedSlots(writer))::retire);
            MemoryLedger ledger = new MemoryLedger(1 << 30);
            MemoryBudget memory = new MemoryBudget(256 << 20);
            primaries = new Primaries(catalog, new Schemas(catalog), view, transport, scheduler, ledger);
            resources = new IndexResources(scheduler.threads("index"), scheduler.processors());
            ShardHost real = LuceneHosts.on(directory, resources, catalog, primaries);
            ShardHost host = notingStorages(real);
            NodeContext context = new NodeContext(
                    fibers,
                    bucket,
                    transport,
                    view,
                    host,
                    GRACE_MILLIS,
                    site.packBytes(),
                    site.logBytes(),
                    memory,
                    () -> {});
            replication = new Replication(context);
            if (site.otherRegion() != null) pair(real, context);
            writes = new WriteRouter(catalog, view, transport, scheduler, memory);
            rebuilds = new Feeds.Means(catalog, writes, scheduler, memory);
            primaries.feedWith(new Feeds(rebuilds));
            snapshots = new Snapshots(fibers, bucket, catalog, transport, view, memory);
            fibers.start(() -> snapshots.tend(() -> name.endsWith("1"), GRACE_MILLIS));
            // Two nodes do the controller's chores, as when one has not noticed its successor.
            if (regions != null) regions.tend(() -> name.endsWith("1") || name.endsWith("2"), snapshots);
            replication.start();
            fibers.start(stored::keepFresh);
            ready = true;
            Janitor janitor = new Janitor(context);
            DefinitionCleanup definitions = new DefinitionCleanup(fibers, bucket, catalog, janitor.pins()::listsOf);
            while (name.endsWith("1")) {
                fibers.sleep(GRACE_MILLIS);
                List<ShardId> deleted = catalog.current().deleted();
                if (!deleted.isEmpty()) fibers.waitFor(catalog.retire(deleted), Fibers.FOREVER);
                janitor.sweep(shard -> catalog.current().byUuid(shard.indexUuid()) != null);
                definitions.sweep();
            }
        }

        private void pair(ShardHost host, NodeContext context) {
            SimStore link = new SimStore(site.world(), site.otherRegion(), fibers, linkFaults);
            regions = LuceneHosts.regionsOf(host, context, catalog, replication, new Bucket(fibers, _ -> link, 16_000));
            catalog.onChange(_ -> fibers.start(() -> {
                replication.onCatalog();
                regions.onCatalog();
            }));
        }

        private SharedCatalog.Audience audience() {
            Layout layout = view.layout();
            Map<Boolean, List<String>> byAlive =
                    layout.nodes().keySet().stream().collect(Collectors.partitioningBy(layout::isAlive));
            return new SharedCatalog.Audience(byAlive.get(true), byAlive.get(false));
        }

        /** A dead process closes nothing, and thousands of them would use up this one's files. */
        private ShardHost notingStorages(ShardHost host) {
            return (ShardHost) Proxy.newProxyInstance(
                    ShardHost.class.getClassLoader(), new Class<?>[] {ShardHost.class}, (_, method, arguments) -> {
                        try {
                            Object result = method.invoke(host, arguments);
                            if (result instanceof ShardStorage storage) storages.add(storage);
                            return result;
                        } catch (InvocationTargetException e) {
                            throw e.getCause();
                        }
                    });
        }

        private void close() throws IOException {
            if (!ready) return;
            primaries.close();
            for (ShardStorage storage : storages) storage.close();
            resources.close();
        }
    }
}
