package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.check.history.CheckListing;
import io.sluice.check.history.Event;
import io.sluice.check.judge.Judge;
import io.sluice.check.judge.Limits;
import io.sluice.check.judge.Verdict;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.index.LuceneStorage;
import io.sluice.index.ShardView;
import io.sluice.replication.follow.Copy;
import io.sluice.shard.Freshness;
import io.sluice.write.route.WriteRouter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * One schedule of the real write path and catalog, over Lucene: faults under load, and then a healed cluster that must
 * recover. What clients and copies saw goes to the judge of {@code sluice check}.
 */
final class WriteSimulation {
    private static final long FAULT_MILLIS = 40_000;
    private static final long RECOVERY_MILLIS = 90_000;
    private static final long LATEST_EFFECT_MILLIS = 32_000;

    private final World world;
    private final SimThreads threads = new SimThreads();
    private final List<LuceneNode> nodes = new ArrayList<>();
    private final Recorder record;
    private final IndexMetadata busy;
    private final SimController controller;
    private final Nemesis<LuceneNode> nemesis;
    private final DocumentClients documents;
    private final CatalogClients catalogs;
    private final Map<String, CheckpointId> lastRead = new HashMap<>();
    private long placedVersion = -1;

    WriteSimulation(long seed, Path directory) {
        world = new World(seed);
        record = new Recorder(world);
        SimNetwork network = new SimNetwork(world);
        var site = new LuceneNode.Site(
                world,
                threads,
                new SimBucket(),
                network,
                directory,
                world.pick(List.of(6_000L, 1L << 20)),
                world.pick(List.of(60_000L, 1L << 26)));
        for (int i = world.random().nextInt(2, 5); i > 0; i--) nodes.add(new LuceneNode(site, "node" + i));
        busy = CatalogClients.index(
                "busy", world.random().nextInt(1, 3), world.pick(List.of(500L, 1_000L, 3_000L)), CheckListing.MAPPING);
        controller = new SimController(world, nodes, List.of());
        nemesis = new Nemesis<>(world, nodes, network, controller, List.of());
        documents = new DocumentClients(world, record, busy);
        catalogs = new CatalogClients(world, record);
    }

    Verdict run() throws IOException {
        try {
            start();
            runWithFaults();
            recover();
            return Judge.judge(record.finish(), new Limits(0, 0));
        } finally {
            end();
        }
    }

    /**
     * A schedule in which faults hold up {@link LateRequests}. What another node reads once their time is over must stand, whatever their own node
     * does when it wakes. Returns whether the bulk was cut short.
     */
    boolean runLateRequests() throws IOException {
        try {
            start();
            LuceneNode asked = world.pick(nodes);
            LuceneNode other = world.pick(
                    nodes.stream().filter(node -> !node.equals(asked)).toList());
            LateRequests requests = new LateRequests(world);
            requests.sendTo(asked.run());
            holdUp(asked, other, world.now() + LATEST_EFFECT_MILLIS);
            // Long enough for the readings, and too short to end the step that is under way.
            asked.fibers().pause(12_000, false);
            nemesis.heal();
            String catalog = requests.confirmCatalog(other::run);
            nodes.forEach(node -> node.storeFaults().addedMillis = 0);
            List<Boolean> saved = requests.readItems(other::run);
            world.runFor(RECOVERY_MILLIS + LATEST_EFFECT_MILLIS);
            assertThat(requests.readItems(other::run))
                    .as("the items that are saved")
                    .isEqualTo(saved);
            assertThat(requests.confirmCatalog(other::run)).isEqualTo(catalog);
            return requests.checkAnswers(saved);
        } finally {
            end();
        }
    }

    /** Besides the usual faults, either the node that was asked stutters, or the store is slow for all but one. */
    private void holdUp(LuceneNode asked, LuceneNode spared, long until) {
        nemesis.begin();
        boolean stutters = world.chance(0.5);
        long delay = world.random().nextLong(2_000, 6_000);
        double faultRate = world.pick(List.of(0.0, 0.01));
        for (LuceneNode node : nodes) node.storeFaults().addedMillis = stutters || node.equals(spared) ? 0 : delay;
        while (world.now() < until) {
            boolean ran = asked.fibers().responsive();
            world.runFor(50);
            if (stutters && ran) asked.fibers().pause(delay, false);
            if (world.chance(faultRate)) nemesis.strike();
        }
    }

    private void end() throws IOException {
        record.finish();
        world.end();
        threads.release();
        for (LuceneNode node : nodes) node.close();
    }

    /** Differs between runs that differ in anything. */
    long steps() {
        return world.steps();
    }

    private void start() {
        world.every(200, this::control);
        require(() -> nodes.stream().allMatch(node -> node.run().ready), "the start");
        var created = nodes.getFirst()
                .run()
                .catalog
                .update(catalog -> catalog.with(busy).with(CatalogClients.RULES).with(CatalogClients.MARKS));
        require(created::isDone, "creating the indices");
        created.join();
        require(
                () -> nodes.stream()
                        .allMatch(node -> node.run().catalog.current().byUuid(busy.uuid()) != null),
                "learning of the indices");
        world.runFor(1_000);
    }

    /** The controller places the shards of the newest catalog that any node has. */
    private void control() {
        for (LuceneNode node : nodes) {
            if (!node.run().ready || node.run().catalog.current().version() <= placedVersion) continue;
            Catalog catalog = node.run().catalog.current();
            placedVersion = catalog.version();
            controller.place(catalog.indices().values().stream()
                    .flatMap(index -> index.shardIds().stream())
                    .toList());
        }
        controller.tick();
    }

    private void runWithFaults() {
        nemesis.begin();
        double load = world.pick(List.of(0.1, 0.4));
        double faultRate = world.pick(List.of(0.02, 0.05, 0.15));
        while (world.now() < FAULT_MILLIS) {
            for (LuceneNode node : nodes) {
                LuceneNode.Run run = node.run();
                if (!run.ready) continue;
                if (world.chance(load)) run.fibers.deliver(world.random().nextLong(100), () -> documents.sendOne(run));
                if (world.chance(load / 2))
                    run.fibers.deliver(world.random().nextLong(100), () -> catalogs.sendOne(run));
                readCopies(run, 0);
            }
            if (world.chance(faultRate)) nemesis.strike();
            world.runFor(100);
        }
        nemesis.heal();
    }

    private void recover() {
        long deadline = world.now() + RECOVERY_MILLIS;
        // Whatever was sent before is answered, or has landed late, by then.
        world.runFor(WriteRouter.MAX_WAIT.toMillis() * 3 / 2);
        long start = record.now();
        boolean recovered = false;
        while (!recovered && world.now() < deadline) recovered = takesWritesAndShowsThem();
        String state = controller.layout().shards() + " "
                + nodes.stream().map(LuceneNode::primaries).toList();
        record.add(new Event.Audit(start, record.now(), recovered ? "" : state));
    }

    private boolean takesWritesAndShowsThem() {
        LuceneNode.Run run = world.pick(nodes).run();
        long start = record.now();
        if (!run.ready) {
            world.runFor(1_000);
            return false;
        }
        var written = documents.probe(run);
        var refreshed = run.writes.refresh(List.of(CatalogClients.RULES));
        var read = catalogs.readMarks(run);
        world.runFor(5_000);
        if (!written.getNow(false)
                || refreshed.state() != Future.State.SUCCESS
                || !read.isDone()
                || read.join().status() != 200) return false;
        lastRead.clear();
        return nodes.stream().allMatch(node -> node.run().ready && readCopies(node.run(), start));
    }

    /** Reads each checkpoint once. Returns whether every copy that the node should have serves. */
    private boolean readCopies(LuceneNode.Run run, long completeUntil) {
        boolean all = run.fibers.responsive();
        for (ShardId shard : Stream.concat(busy.shardIds().stream(), CatalogClients.RULES.shardIds().stream())
                .toList()) {
            Copy copy = run.replication.copy(shard);
            Freshness proof = copy == null || !run.fibers.responsive() ? null : copy.freshness();
            try (ShardView view = proof == null || proof.ageMillis() > Freshness.LIMIT_MILLIS
                    ? null
                    : ((LuceneStorage) copy.storage()).acquire()) {
                if (view == null) {
                    all &= completeUntil == 0
                            || !controller.layout().shards().get(shard).copies().contains(run.view.localNode());
                } else if (!view.checkpoint().equals(lastRead.put(run.view.localNode() + shard, view.checkpoint()))) {
                    if (shard.indexUuid().equals(busy.uuid())) documents.read(run, shard, view);
                    else catalogs.readRules(run, view, completeUntil);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return all;
    }

    private void require(BooleanSupplier condition, String what) {
        if (!world.runUntil(condition, 20_000)) throw new AssertionError(what + " did not finish");
    }
}
