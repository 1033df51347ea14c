package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobStore;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.RetentionHolds;
import io.sluice.catalog.SnapshotEntry;
import io.sluice.cluster.Layout;
import io.sluice.format.Extent;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.Manifest;
import io.sluice.format.Owner;
import io.sluice.format.Pointer;
import io.sluice.format.StoredFile;
import io.sluice.id.ShardId;
import io.sluice.index.LuceneStorage;
import io.sluice.index.ShardView;
import io.sluice.replication.follow.Copy;
import io.sluice.snapshot.SnapshotContent;
import io.sluice.snapshot.Snapshots;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.WriteCondition;
import io.sluice.write.route.WriteRouter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.search.MatchAllDocsQuery;

/**
 * One schedule of snapshots, restores and deletions under load and faults, on the real catalog, write path and Lucene.
 * Nothing that a snapshot or a restored index uses may be deleted, each must have the writes that were acknowledged before
 * its snapshot began, and once they are all deleted the bucket must be empty.
 */
final class SnapshotSimulation implements SimBucket.Observer {
    private static final long FAULT_MILLIS = 50_000;
    private static final long PATIENCE_MILLIS = 300_000;
    private static final int MOST_INDICES = 3;

    private final World world;
    private final SimThreads threads = new SimThreads();
    private final SimBucket bucket = new SimBucket();
    private final List<LuceneNode> nodes = new ArrayList<>();
    private final SimController controller;
    private final Nemesis<LuceneNode> nemesis;
    /** By index: the ids that it must have. By snapshot and then index: the same, as the snapshot began. */
    private final Map<String, Set<String>> acknowledged = new HashMap<>();

    private final Map<String, Map<String, Set<String>>> inSnapshot = new HashMap<>();
    private final Map<ShardId, Manifest> latest = new HashMap<>();
    private final Map<ShardId, String> placeOfLatest = new HashMap<>();
    private final List<String> violations = new ArrayList<>();
    private Catalog stored = new Catalog("", 0, new TreeMap<>(), List.of());
    private long names;
    private int restoresChecked;

    SnapshotSimulation(long seed, Path directory) {
        world = new World(seed);
        SimNetwork network = new SimNetwork(world);
        var site = new LuceneNode.Site(
                world, threads, bucket, network, directory, world.pick(List.of(1_000L, 6_000L, 1L << 20)), 1L << 26);
        for (int i = world.random().nextInt(2, 4); i > 0; i--) nodes.add(new LuceneNode(site, "node" + i));
        controller = new SimController(world, nodes, List.of());
        nemesis = new Nemesis<>(world, nodes, network, controller, List.of());
    }

    /** Returns how many restored indices it has checked. */
    int run() throws IOException {
        try {
            bucket.observe(this);
            world.every(200, this::control);
            await("the start", () -> nodes.stream().allMatch(node -> node.run().ready));
            IndexMetadata first = CatalogClients.index(
                    "first",
                    world.random().nextInt(1, 3),
                    500,
                    "{'properties': {'n': {'type': 'keyword'}}}".replace('\'', '"'));
            acknowledged.put(first.uuid(), new TreeSet<>());
            change(catalog -> catalog.with(first));
            runWithFaults();
            checkWhatIsLeft();
            assertThat(violations).isEmpty();
            return restoresChecked;
        } finally {
            world.end();
            threads.release();
            for (LuceneNode node : nodes) node.close();
        }
    }

    private void control() {
        controller.place(stored.indices().values().stream()
                .flatMap(index -> index.shardIds().stream())
                .toList());
        controller.tick();
    }

    private void runWithFaults() {
        nemesis.begin();
        double faultRate = world.pick(List.of(0.0, 0.02, 0.05));
        double actionRate = world.pick(List.of(0.02, 0.08));
        while (world.now() < FAULT_MILLIS) {
            LuceneNode.Run run = world.pick(nodes).run();
            if (run.ready) run.fibers.deliver(0, () -> write(run));
            if (run.ready && world.chance(actionRate)) run.fibers.deliver(0, () -> act(run));
            if (world.chance(faultRate)) nemesis.strike();
            world.runFor(100);
        }
        nemesis.heal();
        world.runFor(45_000);
    }

    private void write(LuceneNode.Run run) {
        List<IndexMetadata> indices =
                List.copyOf(run.catalog.current().indices().values());
        if (indices.isEmpty()) return;
        IndexMetadata index = world.pick(indices);
        String id = "d" + names++;
        byte[] source = ("{\"n\": \"" + id + "\"}").getBytes(StandardCharsets.UTF_8);
        var item =
                WriteRouter.Item.of(index, new Operation(id, null, WriteCondition.NONE, new Operation.Index(source)));
        run.writes
                .execute(List.of(item), WriteRouter.Refresh.NO, WriteRouter.MAX_WAIT)
                .thenAccept(results -> {
                    if (results.outcomes().getFirst() instanceof Outcome.Written)
                        acknowledged.get(index.uuid()).add(id);
                });
    }

    private void act(LuceneNode.Run run) {
        Catalog known = run.catalog.current();
        List<SnapshotEntry> taken = known.holds().snapshots();
        int draw = world.random().nextInt(10);
        if (draw < 3 || taken.isEmpty()) {
            Map<String, Set<String>> before = new HashMap<>();
            acknowledged.forEach((uuid, ids) -> before.put(uuid, Set.copyOf(ids)));
            String name = "s" + names++;
            inSnapshot.put(name, before);
            run.snapshots.take(name, catalog -> List.copyOf(catalog.indices().values()), "{}", true);
        } else if (draw < 6) {
            if (known.indices().size() < MOST_INDICES) restore(run, world.pick(taken));
        } else if (draw < 8) {
            SnapshotEntry entry = world.pick(taken);
            run.catalog.update(catalog -> catalog.with(catalog.holds().without(entry)));
        } else if (known.indices().size() > 1) {
            IndexMetadata index = world.pick(List.copyOf(known.indices().values()));
            run.catalog.update(catalog -> catalog.byUuid(index.uuid()) == null ? catalog : catalog.without(index));
        }
    }

    private CompletableFuture<?> restore(LuceneNode.Run run, SnapshotEntry entry) {
        if (entry.state() != SnapshotEntry.State.SUCCESS || entry.indices().isEmpty())
            return CompletableFuture.completedFuture(false);
        String name = "r" + names++;
        int choice = world.random().nextInt(entry.indices().size());
        return run.snapshots.reading(entry, content -> {
            SnapshotContent.Index source = content.indices().get(choice);
            IndexMetadata index = source.metadata().copy(name, name, 0);
            acknowledged.put(
                    name,
                    new TreeSet<>(inSnapshot
                            .get(entry.name())
                            .getOrDefault(source.metadata().uuid(), Set.of())));
            return run.snapshots.restore(
                    entry,
                    List.of(new Snapshots.Restored(source, index)),
                    catalog -> catalog.with(index),
                    ChangeTerms.NONE);
        });
    }

    private void checkWhatIsLeft() {
        await("the end of every job", () -> stored.holds().jobs().isEmpty());
        for (SnapshotEntry entry : stored.holds().snapshots().stream().limit(2).toList()) {
            CompletableFuture<?> restored = restore(nodes.getFirst().run(), entry);
            await("a restore", restored::isDone);
            restored.join();
        }
        for (IndexMetadata index : stored.indices().values()) {
            await(
                    "every acknowledged write in " + index.name(),
                    () -> served(index).containsAll(acknowledged.get(index.uuid())));
            if (!index.name().equals("first")) restoresChecked++;
        }
        change(catalog -> catalog.with(new RetentionHolds(
                List.of(), catalog.holds().jobs(), catalog.holds().loans())));
        await("the cleanup after the snapshots", () -> leftovers().isEmpty());
        change(catalog -> {
            Catalog next = catalog;
            for (IndexMetadata index : catalog.indices().values()) next = next.without(index);
            return next;
        });
        await(
                "the cleanup after the indices",
                () -> leftovers().isEmpty() && stored.holds().equals(RetentionHolds.NONE));
    }

    /** The ids in the copies beside the primaries. */
    private Set<String> served(IndexMetadata index) {
        Set<String> ids = new HashSet<>();
        for (ShardId shard : index.shardIds()) {
            Layout.Assignment assignment = controller.layout().shards().get(shard);
            Copy copy = nodes.stream()
                    .filter(node -> assignment != null && node.name().equals(assignment.primary()))
                    .findFirst()
                    .map(node -> node.run().replication.copy(shard))
                    .orElse(null);
            if (copy == null || copy.freshness() == null) continue;
            try (ShardView view = ((LuceneStorage) copy.storage()).acquire()) {
                if (view != null)
                    Recorder.documents(view, MatchAllDocsQuery.INSTANCE).forEach(found -> ids.add(found.id()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return ids;
    }

    private List<String> leftovers() {
        Set<String> used = needed().collect(Collectors.toSet());
        return bucket.objects().keySet().stream()
                .filter(key -> key.startsWith(Keys.SNAPSHOTS) || key.contains("/segments/"))
                .filter(key -> !used.contains(key))
                .toList();
    }

    /** What the stored catalog's snapshots use, and the latest checkpoints of its indices. */
    private Stream<String> needed() {
        Stream<String> pinned = stored.holds().snapshots().stream()
                .filter(entry -> entry.state() == SnapshotEntry.State.SUCCESS)
                .map(entry -> Keys.snapshot(entry.uuid()))
                .flatMap(key -> Stream.concat(
                        Stream.of(key),
                        bucket.objects().containsKey(key)
                                ? SnapshotContent.decode(
                                                bucket.objects().get(key).bytes())
                                        .keys()
                                : Stream.empty()));
        Stream<String> served = latest.values().stream()
                .filter(manifest -> stored.byUuid(manifest.shard().indexUuid()) != null)
                .flatMap(manifest -> Stream.concat(
                        manifest.files().stream().map(StoredFile::key),
                        Stream.of(placeOfLatest.get(manifest.shard()))));
        return Stream.concat(pinned, served);
    }

    @Override
    public void onPut(String key, byte[] bytes) {
        if (key.equals(Keys.CATALOG)) {
            stored = CatalogObject.decode(bytes).catalog();
            needed().filter(used -> !bucket.objects().containsKey(used))
                    .forEach(used -> violations.add("the catalog needs the deleted " + used));
        } else if (key.endsWith("/head")) {
            Head.decode(bytes).entries().forEach(entry -> onCheckpoint(entry.shard(), entry.checkpoint()));
        } else if (key.endsWith("/owner")) {
            Pointer base = Owner.decode(bytes).base().checkpoint();
            if (base != null) onCheckpoint(ShardId.parse(key.split("/", -1)[1]), base);
        }
    }

    private void onCheckpoint(ShardId shard, Pointer checkpoint) {
        Extent place = checkpoint.manifest();
        BlobStore.Blob object = bucket.objects().get(place.key());
        if (object == null
                || (latest.containsKey(shard)
                        && !checkpoint.id().isAfter(latest.get(shard).id()))) return;
        latest.put(shard, Manifest.decode(Arrays.copyOfRange(object.bytes(), (int) place.offset(), (int) place.end())));
        placeOfLatest.put(shard, place.key());
    }

    @Override
    public void onDelete(String key) {
        if (!key.contains("/log/") && needed().anyMatch(key::equals))
            violations.add("at " + world.now() + " ms " + key + " is deleted while in use");
    }

    private void change(UnaryOperator<Catalog> change) {
        CompletableFuture<?> done = nodes.getFirst().run().catalog.update(change);
        await("a change of the catalog", done::isDone);
        done.join();
    }

    private void await(String what, BooleanSupplier done) {
        for (long deadline = world.now() + PATIENCE_MILLIS; !done.getAsBoolean(); world.runFor(500)) {
            assertThat(violations).isEmpty();
            assertThat(world.now())
                    .as(() -> "waiting for " + what + ", with " + leftovers() + " and "
                            + controller.layout().shards())
                    .isLessThan(deadline);
        }
    }
}
