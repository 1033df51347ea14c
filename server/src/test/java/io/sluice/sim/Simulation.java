package io.sluice.sim;

import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.id.ShardId;
import io.sluice.load.Passes;
import io.sluice.replication.cleanup.Janitor;
import io.sluice.replication.follow.Copy;
import io.sluice.replication.message.Messages;
import io.sluice.replication.takeover.Retirement;
import io.sluice.runtime.Fibers;
import io.sluice.shard.Freshness;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One schedule: faults under load, then a healed cluster that must recover, and then a bucket that must be clean. */
final class Simulation {
    private static final long FAULT_MILLIS = 40_000;

    /** Covers the longest pause that may still be running, and the wait for a release that never comes. */
    private static final long RECOVERY_MILLIS = 60_000;

    private static final long CLEANUP_MILLIS = 150_000;
    private static final long HEALTHY_LAG_MILLIS = 3_000;

    private static final List<Long> PART_BYTES = List.of(200L, 1L << 20);

    private final World world;
    private final SimBucket bucket = new SimBucket();
    private final List<SimNode> nodes = new ArrayList<>();
    private final Map<ShardId, Long> deletedAt = new HashMap<>();
    private final List<ShardId> shards;
    private final Promises promises;
    private final SimNetwork network;
    private final SimController controller;
    private final Clients clients;
    private final Nemesis<SimNode> nemesis;

    Simulation(long seed) {
        this(seed, 0, Passes.USUAL, PART_BYTES);
    }

    /** Two of its shards on a node count as many, so that they rest, and are taken over in turns. */
    static Simulation asIfOfManyShards(long seed) {
        return new Simulation(seed, 2, new Passes(150), PART_BYTES);
    }

    private Simulation(long seed, int moreShards, Passes passes, List<Long> partBytes) {
        world = new World(seed);
        shards = IntStream.range(0, moreShards + world.random().nextInt(1, 4))
                .mapToObj(number -> new ShardId("index", number))
                .toList();
        promises = new Promises(world, bucket, nodes, shards);
        network = new SimNetwork(world);
        SimNode.Settings settings = new SimNode.Settings(
                world.pick(List.of(250L, 1_000L, 1_000L)),
                world.pick(List.of(1_000L, 2_000L, 5_000L)),
                world.pick(List.of(8L, 60L, 1L << 20)),
                world.pick(partBytes),
                world.pick(List.of(512L, 2_048L, 1L << 20)),
                passes);
        promises.limitLogsTo(settings.logBytes() + ModelPrimary.RECORD_BYTES);
        for (int i = world.random().nextInt(2, 6); i > 0; i--)
            nodes.add(new SimNode(
                    world, "node" + i, settings, bucket, network, promises, learnsOfDeletionsLate(seed * 7 + i)));
        controller = new SimController(world, nodes, shards);
        clients = new Clients(world, nodes, promises, world.pick(List.of(0.0, 0.05, 0.3)));
        nemesis = new Nemesis<>(
                world,
                nodes,
                network,
                controller,
                List.of(this::fillDisk, _ -> controller.deleteShard(), SimNode::damageFile));
    }

    /** Busy shards' log slots then leave ahead of the beat. */
    Simulation withRequestsToSpare() {
        nodes.forEach(node -> node.setRequestShare(400));
        return this;
    }

    /**
     * Now and then a node can store its log but no packs. The last shard refreshes rarely until the faults end, and in half of the runs no writer says
     * what it has acknowledged, so that copies must read the log.
     */
    Simulation withStalledPublishing() {
        long rarely = world.pick(List.of(-1L, 1_000L, 2_000L));
        nodes.forEach(node -> node.setRefreshMillis(shards.getLast(), rarely));
        world.after(FAULT_MILLIS, () -> nodes.forEach(node -> node.setRefreshMillis(shards.getLast(), 1_000)));
        if (world.chance(0.5)) network.refuseAction(Messages.ACKNOWLEDGED.name());
        world.every(4_000, () -> {
            long until = Math.min(FAULT_MILLIS, world.now() + nemesis.duration());
            world.pick(nodes).storeFaults().unwritable = key -> key.contains("/pack") && world.now() < until;
        });
        return this;
    }

    /** New copies open before all of a large file is here. */
    static Simulation ofPartialCopies(long seed, Runnable onOpenedEarly) {
        Simulation simulation = new Simulation(seed, 0, Passes.USUAL, List.of(16L, 40L));
        simulation.nodes.forEach(node -> node.onOpenedEarly = onOpenedEarly);
        return simulation;
    }

    private void fillDisk(SimNode node) {
        node.fillDisk(nemesis.duration());
    }

    /** Throws on a violation. Returns a number that a replay of the seed must give again. */
    long run() {
        bucket.addEmptyCatalog();
        bucket.observe(promises);
        world.afterEachStep(promises::checkSearches);
        controller.tick();
        world.every(200, controller::tick);
        // One is the rule, and a second stands for a controller that has not noticed its successor.
        nodes.stream().limit(2).forEach(node -> world.every(1_000, new JanitorOn(node)));
        runWithFaults();
        requireRecovery();
        requireCleanup();
        return world.steps();
    }

    private void runWithFaults() {
        nemesis.begin();
        double load = world.pick(List.of(0.03, 0.3, 0.6));
        double faultRate = world.pick(List.of(0.02, 0.05, 0.15));
        while (world.now() < FAULT_MILLIS) {
            clients.sendSome(load);
            if (world.chance(faultRate)) nemesis.strike();
            controller.deleted().forEach(shard -> deletedAt.putIfAbsent(shard, world.now()));
            world.runFor(100);
        }
        nemesis.heal();
        nodes.forEach(node -> node.fillDisk(0));
    }

    private void requireRecovery() {
        long deadline = world.now() + RECOVERY_MILLIS;
        while (!takesWritesAndShowsThem()) {
            promises.require(
                    world.now() < deadline,
                    () -> "no recovery: " + controller.layout().shards()
                            + nodes.stream()
                                    .map(node -> "\n" + node.name() + " "
                                            + node.run().replication.primaries()
                                            + node.run().replication.copies())
                                    .collect(Collectors.joining()));
        }
    }

    private boolean takesWritesAndShowsThem() {
        List<CompletableFuture<Void>> writes = new ArrayList<>();
        controller.layout().shards().forEach((shard, assignment) -> {
            SimNode.Run run = node(assignment.primary()).run();
            ModelPrimary primary = run.primaries.get(shard);
            if (primary != null && primary.serving() && run.fibers.responsive())
                writes.add(clients.write(shard, primary));
        });
        world.runFor(HEALTHY_LAG_MILLIS);
        return writes.size() == remainingShards().size()
                && writes.stream().allMatch(write -> write.isDone() && !write.isCompletedExceptionally())
                && remainingShards().stream().allMatch(this::isEverywhere);
    }

    /** A node refuses a deleted index only once its own catalog has the deletion, which may be never. */
    private Predicate<ShardId> learnsOfDeletionsLate(long seed) {
        long[] lags = {0, 50, 300, 2_000, 10_000, 1L << 40};
        long lag = lags[new SplittableRandom(seed).nextInt(lags.length)];
        return shard -> deletedAt.containsKey(shard) && world.now() >= deletedAt.get(shard) + lag;
    }

    private boolean isDeleted(ShardId shard) {
        return controller.deleted().contains(shard);
    }

    private List<ShardId> remainingShards() {
        return shards.stream().filter(shard -> !isDeleted(shard)).toList();
    }

    private boolean isEverywhere(ShardId shard) {
        ShardHistory history = promises.history(shard);
        return controller.layout().shards().get(shard).copies().stream().allMatch(name -> {
            Copy copy = node(name).run().replication.copy(shard);
            if (copy == null || copy.freshness() == null || copy.freshness().ageMillis() > Freshness.LIMIT_MILLIS)
                return false;
            return Promises.includes(
                    history.published.get(((ModelStorage) copy.storage()).served()).operations, history.acknowledged);
        });
    }

    /**
     * Large merges stay slow for minutes after a 503, and go on making garbage. Only that gets time of its own, from the merge before it.
     * A merge after the first deadline earns none, so everything is gone within twice the limit.
     */
    private void requireCleanup() {
        Map<String, Long> deadlines = new HashMap<>();
        long firstDeadline = world.now() + CLEANUP_MILLIS;
        long deadline = firstDeadline;
        long fewestFiles = publishedFiles();
        for (List<String> left = leftovers(); !left.isEmpty(); left = leftovers()) {
            if (world.now() < firstDeadline && publishedFiles() < fewestFiles) deadline = world.now() + CLEANUP_MILLIS;
            fewestFiles = Math.min(fewestFiles, publishedFiles());
            for (String each : left) {
                deadlines.putIfAbsent(each, deadline);
                promises.require(world.now() < deadlines.get(each), () -> "never cleaned up: " + each);
            }
            world.runFor(2_000);
        }
    }

    private long publishedFiles() {
        return remainingShards().stream()
                .mapToLong(shard -> promises.history(shard).latest().files)
                .sum();
    }

    /** Everything in the bucket or on a disk but what is referenced, heads, owners and seals. */
    private List<String> leftovers() {
        List<String> left = new ArrayList<>();
        bucket.objects().forEach((key, blob) -> {
            boolean permanent = key.equals(Keys.CATALOG)
                    || key.endsWith("/head")
                    || key.endsWith("/owner")
                    || key.startsWith(Keys.BEGUN)
                    || (key.contains("/log/") && LogSlot.decode(blob.bytes()).seal());
            // A quiet shard must not pin a pack.
            boolean referenced = !Keys.isPack(key)
                    && remainingShards().stream()
                            .anyMatch(shard ->
                                    promises.history(shard).latest().keys.contains(key));
            if (!permanent && !referenced) left.add(key);
        });
        for (ShardId shard : controller.deleted()) {
            if (!promises.history(shard).retired) left.add("the owner of " + shard);
            nodes.stream()
                    .filter(node -> node.run().replication.usesFolder(shard))
                    .forEach(node -> left.add("the copy of " + shard + " on " + node.name()));
        }
        nodes.stream()
                .filter(node -> node.run().context.memory().usedBytes() != 0)
                .forEach(node -> left.add("downloads in the memory of " + node.name()));
        bucket.uploads().forEach(upload -> left.add(upload.toString()));
        controller
                .layout()
                .shards()
                .forEach((shard, assignment) -> assignment.copies().stream()
                        .filter(name -> node(name).filesOnDisk(shard)
                                > promises.history(shard).latest().files)
                        .forEach(name -> left.add("files of " + shard + " on " + name)));
        return left;
    }

    private SimNode node(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    /** Keeps a janitor running on a machine, across its restarts. */
    private final class JanitorOn implements Runnable {
        private final SimNode node;
        private SimNode.@Nullable Run started;

        JanitorOn(SimNode node) {
            this.node = node;
        }

        @Override
        public void run() {
            SimNode.Run run = node.run();
            if (run.equals(started)) return;
            started = run;
            run.fibers.start(() -> {
                Janitor janitor = new Janitor(run.context);
                Retirement retirement =
                        new Retirement(run.fibers, run.context.bucket(), run.replication::witnessedSlots);
                while (true) {
                    run.fibers.sleep(run.context.cleanupGraceMillis());
                    List<ShardId> unretired = controller.deleted().stream()
                            .filter(shard -> !promises.history(shard).retired)
                            .toList();
                    // As in a node's housekeeping, a retirement that fails is tried again in the next round.
                    run.fibers.waitFor(run.fibers.run(() -> retirement.retire(unretired)), Fibers.FOREVER);
                    janitor.sweep(remainingShards()::contains);
                }
            });
        }
    }
}
