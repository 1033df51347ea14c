package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.index.LuceneStorage;
import io.sluice.index.ShardView;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.document.StoredDocuments;
import io.sluice.json.Json;
import io.sluice.replication.follow.Copy;
import io.sluice.shard.Freshness;
import io.sluice.write.FirstSeqNo;
import io.sluice.write.Lineage;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.Routing;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.FeedState;
import io.sluice.write.rebuild.Feeds;
import io.sluice.write.rebuild.RebuildIndices;
import io.sluice.write.rebuild.Switch;
import io.sluice.write.route.WriteRouter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.lucene.index.MultiBits;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/**
 * One schedule of a rebuild and its switch, with real feeds over Lucene. The ids are few and change their routing keys, so that they move
 * between shards and meet their namesakes. Clients write only to the source, through its alias, so it ends as it was at the switch.
 */
final class RebuildSimulation {
    private static final long FAULT_MILLIS = 40_000;
    private static final long RECOVERY_MILLIS = 150_000;
    private static final long JOB = 7;
    private static final String ALIAS = "shop";

    private final World world;
    private final SimThreads threads = new SimThreads();
    private final List<LuceneNode> nodes = new ArrayList<>();
    private final SimController controller;
    private final Nemesis<LuceneNode> nemesis;
    private final IndexMetadata source;
    private final IndexMetadata target;
    private final boolean remembers;
    private final TwinVersions twins;

    /** As the job's record has them. */
    private List<FeedState> saved;

    private final Map<ShardId, Set<List<Row>>> shownAtTheSwitch = new TreeMap<>();
    private @Nullable List<FeedState.Refusal> leftOut;
    private boolean switched;

    private record Row(String id, String routing, long version, String source) {}

    /** @param remembers whether no marker expires, so that the target's versions can be compared with those of its twin, the source */
    RebuildSimulation(long seed, Path directory, boolean remembers) {
        this.remembers = remembers;
        world = new World(seed);
        SimNetwork network = new SimNetwork(world);
        var site = new LuceneNode.Site(world, threads, new SimBucket(), network, directory, 1 << 20, 1 << 26);
        for (int i = world.random().nextInt(2, 5); i > 0; i--) nodes.add(new LuceneNode(site, "node" + i));
        source = index("old", "keyword").withAliases(Json.object().set(ALIAS, Json.object()));
        IndexMetadata plain = FirstSeqNo.beyond(source, index("new", "long"));
        target = remembers ? Lineage.descend(source, plain) : plain;
        twins = new TwinVersions(source, target);
        saved = Collections.nCopies(source.shards(), FeedState.START);
        controller = new SimController(
                world,
                nodes,
                Stream.concat(source.shardIds().stream(), target.shardIds().stream())
                        .toList());
        nemesis = new Nemesis<>(world, nodes, network, controller, List.of());
    }

    private IndexMetadata index(String name, String typeOfSize) {
        ObjectNode mappings = Json.object();
        mappings.withObject("/properties/price").put("type", "long");
        mappings.withObject("/properties/size").put("type", typeOfSize);
        return new IndexMetadata(
                name,
                name,
                0,
                world.random().nextInt(1, 4),
                1,
                world.pick(List.of(500L, 3_000L)),
                Json.object().put("gc_deletes", remembers ? "1h" : world.pick(List.of("1ms", "60s"))),
                mappings,
                1,
                Json.object());
    }

    void run() throws IOException {
        try {
            require(() -> nodes.stream().allMatch(node -> node.run().ready), "the start");
            var created = nodes.getFirst()
                    .run()
                    .catalog
                    .update(catalog -> catalog.with(source).with(target));
            require(
                    () -> created.isDone()
                            && nodes.stream()
                                    .allMatch(
                                            node -> node.run().catalog.current().byUuid("old") != null),
                    "creating the indices");
            world.every(200, controller::tick);
            world.every(5, this::watchForTheSwitch);
            runWithFaults();
            for (long deadline = world.now() + RECOVERY_MILLIS; !switched; world.runFor(3_000)) {
                assertThat(world.now())
                        .as("the time of the switch, with %s", saved)
                        .isLessThan(deadline);
                onAnyNode(this::drive);
                onAnyNode(this::tryToSwitch);
            }
            // Whatever was sent before has landed by then.
            world.runFor(WriteRouter.MAX_WAIT.toMillis() * 3 / 2);
            judge();
            if (remembers) twins.judge(this::outcomesOf);
        } finally {
            world.end();
            threads.release();
            for (LuceneNode node : nodes) node.close();
        }
    }

    private void runWithFaults() {
        nemesis.begin();
        long end = world.now() + FAULT_MILLIS;
        long rebuildAt = world.now() + world.random().nextLong(FAULT_MILLIS / 3);
        long switchAt = world.random().nextLong(rebuildAt, end);
        double faultRate = world.pick(List.of(0.01, 0.03, 0.1));
        for (; world.now() < end; world.runFor(100)) {
            onAnyNode(this::write);
            if (world.now() > rebuildAt && world.chance(0.2)) onAnyNode(this::drive);
            if (world.now() > switchAt && world.chance(0.1)) onAnyNode(this::tryToSwitch);
            if (world.chance(faultRate)) nemesis.strike();
        }
        nemesis.heal();
    }

    private void onAnyNode(Consumer<Feeds.Means> work) {
        LuceneNode.Run run = world.pick(nodes).run();
        if (!run.ready) return;
        run.scheduler
                .threads("client")
                .newThread(() -> {
                    try {
                        work.accept(run.rebuilds);
                    } catch (SluiceException _) {
                        // The store did not answer.
                    }
                })
                .start();
    }

    private void write(Feeds.Means node) {
        List<WriteRouter.Item> items = Stream.generate(
                        () -> WriteRouter.Item.of(source, anyOperation()).through(ALIAS))
                .limit(world.random().nextInt(1, 4))
                .toList();
        twins.onSent(items);
        var _ = send(node.router(), items).thenAccept(results -> twins.onAnswered(items, results.outcomes()));
    }

    private CompletableFuture<WriteRouter.Results> send(WriteRouter router, List<WriteRouter.Item> items) {
        return router.execute(items, WriteRouter.Refresh.NO, WriteRouter.MAX_WAIT);
    }

    private List<Outcome> outcomesOf(List<WriteRouter.Item> items) {
        var results = send(nodes.getFirst().run().writes, items);
        require(results::isDone, "the comparison");
        return results.join().outcomes();
    }

    private Operation anyOperation() {
        int id = world.random().nextInt(60);
        int price = world.random().nextInt(1_000);
        String size = world.chance(0.05) ? "large" : "" + world.random().nextInt(3);
        Operation.Action action = switch (world.random().nextInt(4)) {
            case 0 -> new Operation.Delete();
            case 1 -> new Operation.Update(Json.toBytes(Json.object().put("price", price)), null, false, false);
            default ->
                new Operation.Index(
                        Json.toBytes(Json.object().put("price", price).put("size", size)));
        };
        return new Operation("" + id, "seller" + (id + (world.chance(0.2) ? 1 : 0)), WriteCondition.NONE, action);
    }

    private void drive(Feeds.Means node) {
        if (node.catalog().current().rebuilds().isEmpty()) {
            var rebuild = Rebuild.begun(JOB, source.uuid(), target.uuid(), "{}");
            Failures.await(
                    node.catalog().update(catalog -> catalog.rebuilds().isEmpty() ? catalog.with(rebuild) : catalog));
        }
        RebuildIndices rebuildIndices = RebuildIndices.of(node.catalog().current(), JOB);
        if (rebuildIndices != null)
            saved = RebuildIndices.statesAfter(
                    saved, rebuildIndices.drive(node.router(), saved, world.pick(List.of(-1.0, 10.0))));
    }

    private void tryToSwitch(Feeds.Means node) {
        Switch.Attempt attempt = new Switch(
                        node,
                        JOB,
                        (catalog, rebuildIndices) ->
                                catalog.with(rebuildIndices.source().withAliases(Json.object())),
                        true,
                        Switch.DEFAULT_MAX_WAIT)
                .attempt();
        if (attempt.result() == Switch.Result.SWITCHED) leftOut = attempt.refused();
    }

    private void watchForTheSwitch() {
        if (switched) return;
        switched = nodes.stream()
                .filter(node -> node.run().ready)
                .flatMap(node -> node.run().catalog.current().rebuilds().stream())
                .anyMatch(rebuild -> !rebuild.isUnderWay());
        if (switched) target.shardIds().forEach(shard -> shownAtTheSwitch.put(shard, shownOf(shard)));
    }

    /** What each copy that would answer a search has. */
    private Set<List<Row>> shownOf(ShardId shard) {
        Set<List<Row>> shown = new LinkedHashSet<>();
        for (LuceneNode node : nodes) {
            Copy copy = node.run().ready && node.fibers().responsive()
                    ? node.run().replication.copy(shard)
                    : null;
            Freshness proof = copy == null ? null : copy.freshness();
            if (proof == null || proof.ageMillis() > Freshness.LIMIT_MILLIS) continue;
            try (ShardView view = ((LuceneStorage) copy.storage()).acquire()) {
                if (view != null) shown.add(rowsOf(view));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return shown;
    }

    private static List<Row> rowsOf(ShardView view) throws IOException {
        List<Row> rows = new ArrayList<>();
        StoredDocuments stored = new StoredDocuments(view.reader());
        Bits live = MultiBits.getLiveDocs(view.reader());
        for (int doc = 0; doc < view.reader().maxDoc(); doc++) {
            if (live != null && !live.get(doc)) continue;
            StoredDocument found = stored.read(doc, true);
            rows.add(new Row(
                    found.id(), found.routing(), found.version(), new String(found.source(), StandardCharsets.UTF_8)));
        }
        rows.sort(Comparator.comparing(Row::id));
        return rows;
    }

    private List<Row> finalRowsOf(IndexMetadata index) {
        var refreshed = nodes.getFirst().run().writes.refresh(List.of(index));
        require(refreshed::isDone, "a refresh");
        refreshed.join();
        List<Row> all = new ArrayList<>();
        for (ShardId shard : index.shardIds()) {
            Set<List<Row>> shown = shownOf(shard);
            shown.addAll(shownAtTheSwitch.getOrDefault(shard, Set.of()));
            assertThat(shown).as("what %s has shown since the switch", shard).hasSize(1);
            all.addAll(shown.iterator().next());
        }
        return all;
    }

    private void judge() {
        List<Row> copied = finalRowsOf(target);
        List<Row> lacking = finalRowsOf(source);
        assertThat(copied).as("the target's documents").isSubsetOf(lacking);
        lacking.removeAll(copied);
        assertThat(lacking)
                .as("the documents that the target lacks")
                .allMatch(row -> row.source().contains("large")
                        || copied.stream()
                                .anyMatch(other -> other.id().equals(row.id())
                                        && Routing.shardOf(target, other.routing())
                                                == Routing.shardOf(target, row.routing())));
        // The node that switched may have died before it could tell.
        if (leftOut != null)
            assertThat(leftOut.stream().map(refusal -> refusal.id() + refusal.routing()))
                    .as("the refusals")
                    .containsExactlyInAnyOrderElementsOf(lacking.stream()
                            .map(row -> row.id() + row.routing())
                            .toList());
    }

    private void require(BooleanSupplier condition, String what) {
        assertThat(world.runUntil(condition, 30_000))
                .as("whether %s finished", what)
                .isTrue();
    }
}
