package io.sluice.sim;

import io.sluice.blob.Bucket;
import io.sluice.cluster.FakeView;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.id.ShardId;
import io.sluice.load.Passes;
import io.sluice.memory.MemoryBudget;
import io.sluice.replication.Replication;
import io.sluice.replication.message.Messages;
import io.sluice.replication.message.NodeContext;
import io.sluice.schema.Records;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.Primary;
import io.sluice.shard.PrimaryLink;
import io.sluice.shard.ShardHost;
import io.sluice.shard.ShardStorage;
import io.sluice.transport.Transport;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A machine: its disk, and the production replication code of the process that now runs on it. */
final class SimNode implements Machine {
    /** What a run's nodes are configured with. The sizes are tiny, so that small files take the paths of large ones. */
    record Settings(
            long refreshMillis, long graceMillis, long packBytes, long partBytes, long logBytes, Passes passes) {
        Settings(long refreshMillis, long graceMillis, long packBytes, long partBytes, long logBytes) {
            this(refreshMillis, graceMillis, packBytes, partBytes, logBytes, Passes.USUAL);
        }
    }

    /** Stands in for the router's request, which every release takes. */
    private static final Transport.Action HASTEN = new Transport.Action("sim.hasten", Transport.Lane.CONTROL);

    private record Hastened(ShardId shard, long seqNo) {}

    private boolean knowsShardsAtStart;

    private final World world;
    private final String name;
    private final Settings settings;
    private final SimBucket bucket;
    private final SimNetwork network;
    private final Promises promises;
    private final Predicate<ShardId> deleted;
    private final SimStore.Faults storeFaults = new SimStore.Faults();
    private SortedMap<ShardId, ModelStorage.Folder> disk = new TreeMap<>();
    private SortedMap<ShardId, ModelStorage.Folder> backup = new TreeMap<>();
    private byte[] logLengths = new byte[0];
    private long diskFullUntil;
    boolean foldersFail;

    /** With one, its copies may be partial. */
    @Nullable
    Runnable onOpenedEarly;

    private long refreshMillis;
    private final Map<ShardId, Long> ownRefreshMillis = new HashMap<>();
    private double requestShare = 30;
    private Run run;

    SimNode(
            World world,
            String name,
            Settings settings,
            SimBucket bucket,
            SimNetwork network,
            Promises promises,
            Predicate<ShardId> deleted) {
        this.world = world;
        this.name = name;
        this.settings = settings;
        this.bucket = bucket;
        this.network = network;
        this.promises = promises;
        this.deleted = deleted;
        this.refreshMillis = settings.refreshMillis();
        this.run = new Run();
    }

    @Override
    public String name() {
        return name;
    }

    Run run() {
        return run;
    }

    @Override
    public SimFibers fibers() {
        return run.fibers;
    }

    @Override
    public FakeView view() {
        return run.view;
    }

    @Override
    public List<NodeStatus.PrimaryStatus> primaries() {
        return run.replication.primaries();
    }

    @Override
    public SimStore.Faults storeFaults() {
        return storeFaults;
    }

    int filesOnDisk(ShardId shard) {
        return disk.get(shard).files().size() + disk.get(shard).partial().size();
    }

    void setRefreshMillis(long millis) {
        refreshMillis = millis;
    }

    void setRefreshMillis(ShardId shard, long millis) {
        ownRefreshMillis.put(shard, millis);
    }

    void setRequestShare(double perSecond) {
        requestShare = perSecond;
        run.context.bucket().budget().setShare(perSecond);
    }

    void fillDisk(long millis) {
        diskFullUntil = world.now() + millis;
    }

    /** A file goes bad under the running process. The index deletes it, fails its writer and has the copy reopened. */
    void damageFile() {
        Run now = run;
        now.fibers.start(() -> {
            List<ShardId> open = disk.keySet().stream()
                    .filter(shard -> now.storages.containsKey(shard) && now.replication.copy(shard) != null)
                    .toList();
            if (open.isEmpty()) return;
            ShardId shard = world.pick(open);
            disk.get(shard).files().pollLastEntry();
            now.onDamage(shard);
        });
    }

    /** Makes the reads of a shard's files for uploads fail, while the index notices nothing. */
    void failUploadsOf(ShardId shard) {
        run.storages.get(shard).failReads();
    }

    /** Starts a dead node again on its own disk, an empty one, or the one that it had at its previous restart. */
    @Override
    public void restart() {
        if (!run.fibers.dead()) return;
        SortedMap<ShardId, ModelStorage.Folder> older = backup;
        backup = new TreeMap<>();
        disk.forEach((shard, folder) -> backup.put(shard, folder.crowdedCopy()));
        disk = world.pick(List.of(disk, disk, older, new TreeMap<>()));
        if (disk.isEmpty()) logLengths = new byte[0];
        run = new Run();
    }

    /** Its runs find every index in the catalog when they start. */
    void knowShardsAtStart() {
        knowsShardsAtStart = true;
    }

    void restartOnItsDisk() {
        run = new Run();
    }

    /** In place of a controller: gives all those shards one assignment, and tells every node at once. */
    static void layOut(List<SimNode> nodes, long version, List<ShardId> shards, Layout.Assignment assignment) {
        SortedMap<String, Layout.Member> members = new TreeMap<>();
        nodes.forEach(node -> members.put(
                node.name(),
                new Layout.Member(node.name(), "", "", "", !node.fibers().dead(), false)));
        SortedMap<ShardId, Layout.Assignment> assignments = new TreeMap<>();
        shards.forEach(shard -> assignments.put(shard, assignment));
        Layout layout = new Layout(1, version, "", members, assignments);
        nodes.forEach(node -> node.run().fibers.deliver(0, () -> node.run().view.accept(layout)));
    }

    /** One process. */
    final class Run implements ShardHost {
        final SimFibers fibers = new SimFibers(world);
        final FakeView view = new FakeView(name);
        final SimStore store = new SimStore(world, bucket, fibers, storeFaults);
        final SortedMap<ShardId, ModelPrimary> primaries = new TreeMap<>();
        final NodeContext context = new NodeContext(
                fibers,
                new Bucket(fibers, _ -> store, settings.partBytes()),
                network.connect(name, fibers),
                view,
                this,
                settings.graceMillis(),
                settings.packBytes(),
                settings.logBytes(),
                // With the smaller, many slices do not fit.
                new MemoryBudget(settings.logBytes()),
                () -> {},
                settings.passes());
        final Replication replication = new Replication(context);
        private final Map<ShardId, ModelStorage> storages = new HashMap<>();

        Run() {
            context.bucket().budget().setShare(requestShare);
            fibers.start(replication::start);
            context.transport().register(HASTEN, (_, request) -> {
                Hastened write = Records.fromBytes(request, Hastened.class);
                ModelPrimary primary = primaries.get(write.shard());
                if (primary != null && primary.serving()) primary.link().awaitVisible(write.seqNo(), true);
                return CompletableFuture.completedFuture(Messages.EMPTY);
            });
        }

        @Override
        public void hasten(ShardId shard, long seqNo) {
            Layout.Assignment assignment = view.layout().shards().get(shard);
            if (assignment != null && assignment.primary() != null)
                context.transport()
                        .call(
                                assignment.primary(),
                                HASTEN,
                                Records.toBytes(new Hastened(shard, seqNo)),
                                Messages.TIMEOUT);
        }

        @Override
        public ShardStorage open(ShardId shard) throws IOException {
            if (foldersFail) throw new IOException("permission denied");
            ModelStorage storage = new ModelStorage(
                    disk.computeIfAbsent(shard, _ -> new ModelStorage.Folder()),
                    () -> world.now() < diskFullUntil,
                    (id, operations) -> promises.onServe(shard, id, operations));
            if (onOpenedEarly != null)
                storage.allowPartialCopy(onOpenedEarly, () -> fibers.start(() -> onDamage(shard)));
            storages.put(shard, storage);
            return storage;
        }

        private void onDamage(ShardId shard) {
            ModelPrimary primary = primaries.get(shard);
            if (primary != null) primary.link().fail(new IOException("a file is damaged"));
            replication.reopen(shard);
        }

        @Override
        public void requireMapping(ShardId shard, long mappingVersion) {
            if (isDeleted(shard)) throw new CancellationException("the index of " + shard + " is deleted");
        }

        @Override
        public boolean existedAtStart(ShardId shard) {
            return knowsShardsAtStart;
        }

        @Override
        public boolean isDeleted(ShardId shard) {
            return deleted.test(shard);
        }

        @Override
        public Primary promote(ShardId shard, long term, @Nullable CommitPoint base, PrimaryLink link)
                throws IOException {
            requireMapping(shard, 0);
            ModelPrimary primary = new ModelPrimary(storages.get(shard), term, base, link);
            primaries.put(shard, primary);
            return primary;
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
        public long maxSeqNoOf(byte[] record) {
            return ModelPrimary.seqNoOf(record);
        }

        @Override
        public long refreshIntervalMillis(ShardId shard) {
            return ownRefreshMillis.getOrDefault(shard, refreshMillis);
        }
    }
}
