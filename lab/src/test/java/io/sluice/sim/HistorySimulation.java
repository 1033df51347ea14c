package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.format.Owner;
import io.sluice.history.HistoryEntry;
import io.sluice.history.HistoryManifest;
import io.sluice.id.ShardId;
import io.sluice.json.Json;
import io.sluice.replication.follow.Copy;
import io.sluice.snapshot.Branches;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One schedule of writes, changes of mapping, rewinds and clones under faults, on the real catalog, write path and Lucene. Each new
 * index must be just what {@link RewindModel} allows, no instant in the retention may be refused, nothing that the history names may be
 * deleted, and what it no longer names must be.
 */
final class HistorySimulation implements SimBucket.Observer {
    private static final String SOURCE = "source";
    private static final long FAULT_MILLIS = 60_000;
    private static final long PATIENCE_MILLIS = 400_000;
    private static final int MOST_BRANCHES = 3;

    /** It has the writes acknowledged before the first time, and none sent after the second. */
    private record Branch(long afterMillis, long beforeMillis) {}

    private final World world;
    private final SimThreads threads = new SimThreads();
    private final SimBucket bucket = new SimBucket();
    private final List<LuceneNode> nodes = new ArrayList<>();
    private final SimController controller;
    private final Nemesis<LuceneNode> nemesis;
    private final RewindModel model;
    private final long retentionMillis;
    private final boolean switchesRetention;
    private final Map<String, Branch> branches = new TreeMap<>();
    private final Map<ShardId, HistoryManifest> histories = new TreeMap<>();
    private final List<String> violations = new ArrayList<>();
    private Catalog stored = new Catalog("", 0, new TreeMap<>(), List.of());
    private long names;
    private long begunAt;
    private long failingUntil;
    private int checked;

    HistorySimulation(long seed, Path directory) {
        world = new World(seed);
        SimNetwork network = new SimNetwork(world);
        var site = new LuceneNode.Site(
                world,
                threads,
                bucket,
                network,
                directory,
                world.pick(List.of(1_000L, 6_000L, 1L << 20)),
                world.pick(List.of(16_000L, 1L << 26)));
        for (int i = world.random().nextInt(2, 4); i > 0; i--) nodes.add(new LuceneNode(site, "node" + i));
        controller = new SimController(world, nodes, List.of());
        nemesis = new Nemesis<>(world, nodes, network, controller, List.of());
        model = new RewindModel(world, nodes);
        retentionMillis = world.pick(List.of(15_000L, 200_000L));
        switchesRetention = world.chance(0.25);
    }

    /** Returns how many new indices it has checked. */
    int run() throws IOException {
        try {
            bucket.observe(this);
            world.every(200, this::control);
            await("the start", () -> nodes.stream().allMatch(node -> node.run().ready));
            IndexMetadata source = CatalogClients.index(
                    SOURCE, world.random().nextInt(1, 3), world.pick(List.of(500L, 5_000L)), RewindModel.MAPPING);
            change(catalog -> withRetention(catalog.with(source), true));
            await(
                    "the first waypoints",
                    () -> histories.values().stream()
                                    .filter(each -> !each.entries().isEmpty())
                                    .count()
                            == source.shards());
            begunAt = world.now();
            runWithFaults();
            checkWhatIsLeft();
            assertThat(violations).isEmpty();
            return checked;
        } finally {
            world.end();
            threads.release();
            for (LuceneNode node : nodes) node.close();
        }
    }

    /** The primaries change while the store takes no key with that part. */
    private void moveWhileFailing(String part, long millis) {
        failingUntil = world.now() + millis + 1;
        nodes.forEach(node -> node.storeFaults().unwritable = key -> key.contains(part));
        world.after(millis, () -> nodes.forEach(node -> node.storeFaults().unwritable = _ -> false));
        String from = controller.layout().shards().get(new ShardId(SOURCE, 0)).primary();
        world.after(millis / 4, () -> controller.movePrimaries(from, world.chance(0.7), 1));
    }

    private void control() {
        controller.place(stored.indices().values().stream()
                .flatMap(index -> index.shardIds().stream())
                .toList());
        controller.tick();
    }

    private Catalog withRetention(Catalog catalog, boolean kept) {
        IndexMetadata index = catalog.byUuid(SOURCE);
        ObjectNode settings = Json.object();
        if (kept) settings.putObject("history").put("retention", retentionMillis + "ms");
        return catalog.with(index.with(index.definition().next(settings, index.mappings())));
    }

    private void runWithFaults() {
        nemesis.begin();
        double faultRate = world.pick(List.of(0.0, 0.02, 0.05));
        while (world.now() < FAULT_MILLIS) {
            LuceneNode.Run run = world.pick(nodes).run();
            IndexMetadata source = run.ready ? run.catalog.current().byUuid(SOURCE) : null;
            if (source != null) run.fibers.deliver(0, () -> act(run, source));
            if (world.chance(faultRate)) nemesis.strike();
            if (world.now() >= failingUntil && world.chance(0.02)) {
                switch (world.random().nextInt(4)) {
                    case 0 -> moveWhileFailing(Keys.CHAPTERS, 20_000);
                    case 1 -> moveWhileFailing("/history", 4_000);
                    default -> moveWhileFailing("/log/", 3_000);
                }
            }
            model.readClocks();
            world.runFor(100);
            model.readClocks();
            checkBranches();
        }
        nemesis.heal();
        world.runFor(30_000);
    }

    private void act(LuceneNode.Run run, IndexMetadata source) {
        model.write(run, source);
        if (switchesRetention && world.chance(0.015)) {
            boolean kept = world.chance(0.7);
            run.catalog.update(catalog -> withRetention(catalog, kept));
        }
        if (!world.chance(0.03)) return;
        for (IndexMetadata index : stored.indices().values()) {
            if (!index.name().equals(SOURCE) && !branches.containsKey(index.name()))
                run.catalog.update(catalog -> catalog.byUuid(index.uuid()) == null ? catalog : catalog.without(index));
        }
        if (stored.indices().size() > MOST_BRANCHES) return;
        if (world.chance(0.2))
            run.snapshots.branches().cloneOf(source, offshoot(new Branch(world.now(), Long.MAX_VALUE)));
        else rewind(run, source);
    }

    private CompletableFuture<?> rewind(LuceneNode.Run run, IndexMetadata source) {
        long instant = world.random().nextLong(Math.max(begunAt, world.now() - retentionMillis), world.now() + 1);
        return run.snapshots
                .branches()
                .rewind(source, instant, offshoot(new Branch(instant, instant)), _ -> {})
                .handle((_, failure) -> {
                    boolean owed = !switchesRetention && instant >= model.readClocks() - retentionMillis;
                    if (owed
                            && failure != null
                            && Failures.unwrap(failure) instanceof SluiceException e
                            && e.status() != 503
                            && e.status() != 429) violations.add("the rewind to " + instant + " failed: " + e.reason());
                    return true;
                });
    }

    private Branches.Offshoot offshoot(Branch branch) {
        String name = "b" + names++;
        branches.put(name, branch);
        return new Branches.Offshoot(name, name, index -> catalog -> catalog.with(index));
    }

    /** Says whether all that exist have been checked. */
    private boolean checkBranches() {
        for (IndexMetadata index : stored.indices().values()) {
            Branch branch = branches.get(index.name());
            List<Copy> copies = index.shardIds().stream()
                    .flatMap(shard -> servingCopy(shard).stream())
                    .toList();
            if (branch == null || copies.size() < index.shards()) continue;
            copies.forEach(copy -> model.check(copy, branch.afterMillis(), branch.beforeMillis()));
            branches.remove(index.name());
            checked++;
        }
        return stored.indices().keySet().stream().noneMatch(branches::containsKey);
    }

    private Optional<Copy> servingCopy(ShardId shard) {
        return nodes.stream()
                .filter(node -> node.run().ready && !node.fibers().dead())
                .map(node -> node.run().replication.copy(shard))
                .filter(copy -> copy != null && copy.freshness() != null)
                .findFirst();
    }

    private void checkWhatIsLeft() {
        await("the end of every job", () -> stored.holds().jobs().isEmpty());
        change(catalog -> withRetention(catalog, true));
        LuceneNode.Run run = nodes.getFirst().run();
        for (int i = 0; i < 3; i++)
            await("a rewind", rewind(run, run.catalog.current().byUuid(SOURCE))::isDone);
        // The new indices may not have replayed their chapters yet.
        int ending = world.random().nextInt(3);
        if (ending == 0) change(catalog -> catalog.without(catalog.byUuid(SOURCE)));
        if (ending == 1) change(catalog -> withRetention(catalog, false));
        await("the new indices", this::checkBranches);
        deleteAllBut(SOURCE);
        await(
                "the end of the history",
                () -> keysUnder(Keys.CHAPTERS).isEmpty()
                        && keysUnder(Keys.DEFINITIONS).size() <= 1
                        && histories.entrySet().stream()
                                .allMatch(each -> stored.byUuid(each.getKey().indexUuid()) == null
                                        || each.getValue().entries().size() == ending - 1)
                        && keysUnder(Keys.WRITERS).stream()
                                .allMatch(key -> !key.contains("/log/")
                                        || LogSlot.isSeal(
                                                key, bucket.objects().get(key).bytes())));
        deleteAllBut("");
        await(
                "an empty bucket",
                () -> keysUnder(Keys.SHARDS).stream()
                        .allMatch(key -> key.endsWith("/owner") || key.endsWith("/borrowed")));
    }

    private void deleteAllBut(String name) {
        change(catalog -> {
            Catalog next = catalog;
            for (IndexMetadata index : catalog.indices().values()) {
                if (!index.name().equals(name)) next = next.without(index);
            }
            return next;
        });
    }

    private List<String> keysUnder(String prefix) {
        return bucket.objects().keySet().stream()
                .filter(key -> key.startsWith(prefix))
                .toList();
    }

    @Override
    public void onPut(String key, byte[] bytes) {
        if (key.equals(Keys.CATALOG)) stored = CatalogObject.decode(bytes).catalog();
        ShardId shard = Keys.parseHistoryKey(key);
        if (shard == null) return;
        histories.put(
                shard,
                Stream.of(Keys.history(shard), Keys.spareHistory(shard))
                        .filter(place -> place.equals(key) || bucket.objects().containsKey(place))
                        .map(place -> HistoryManifest.decode(
                                place.equals(key) ? bytes : bucket.get(place).bytes()))
                        .reduce(HistoryManifest.NONE, HistoryManifest::orLater));
        needed().filter(used -> !bucket.objects().containsKey(used))
                .forEach(used -> violations.add(key + " names the deleted " + used));
    }

    @Override
    public void onDelete(String key) {
        if (needed().anyMatch(key::equals))
            violations.add("at " + world.now() + " ms " + key + " is deleted while in use");
    }

    /** A history that a term without a retention has left behind is not trusted, and needs nothing. */
    private Stream<String> needed() {
        return histories.entrySet().stream()
                .filter(each ->
                        !switchesRetention && stored.byUuid(each.getKey().indexUuid()) != null)
                .flatMap(each -> each.getValue().entries().stream())
                .flatMap(entry -> switch (entry) {
                    case HistoryEntry.Unread(long _, Owner.LogRange log) ->
                        LongStream.range(log.from(), log.to()).mapToObj(slot -> Keys.log(log.writer(), slot));
                    case HistoryEntry.Gap gap -> Stream.of("gap at " + gap.slotKey());
                    default -> entry.keys().stream();
                });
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
                    .as(() ->
                            "waiting for " + what + ", with " + bucket.objects().keySet() + " and " + histories)
                    .isLessThan(deadline);
        }
    }
}
