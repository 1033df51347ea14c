package io.sluice.sim.scale;

import io.sluice.cluster.Layout;
import io.sluice.cluster.LayoutDelta;
import io.sluice.cluster.NodeStatus;
import io.sluice.cluster.Registration;
import io.sluice.cluster.StatusDelta;
import io.sluice.cluster.plan.Planner;
import io.sluice.id.ShardId;
import io.sluice.sim.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The nodes and the production {@link Planner}. It stands in for the probes, with about their delays. */
final class SizedCluster implements Placed {
    private static final int ZONES = 3;
    private static final int REPLICAS = 3;
    private static final long PLAN_EVERY_MILLIS = 50;
    private static final long PROBE_EVERY_MILLIS = 500;
    private static final long SPREAD_MILLIS = 200;
    private static final long SILENCE_MILLIS = 3_000;

    private final Site site;
    private final World world;
    private final Map<String, SizedNode> running = new TreeMap<>();
    private final Map<String, Map<ShardId, Set<String>>> disks = new HashMap<>();
    private final Set<SizedNode> withNews = new LinkedHashSet<>();
    private Consumer<ShardId> onServe = _ -> {};
    private Planner planner;
    private long epoch;
    private int copiesDropped;

    SizedCluster(Site site) {
        this.site = site;
        this.world = site.world();
        this.planner = newPlanner();
        world.every(PLAN_EVERY_MILLIS, this::plan);
    }

    @Override
    public void onServe(Consumer<ShardId> listener) {
        onServe = listener;
    }

    /** The nodes start within a second. */
    void start(IntPredicate zones) {
        for (int number : numbersIn(zones)) {
            String name = name(number);
            world.after(world.random().nextLong(1_000), () -> {
                var node = new SizedNode(
                        site,
                        name,
                        disks.computeIfAbsent(name, _ -> new TreeMap<>()),
                        shard -> onServe.accept(shard),
                        withNews::add);
                node.start(_ -> join(node, "zone-" + number % ZONES));
            });
        }
    }

    /** The nodes fall silent, as when their power is cut. */
    void cutPower(IntPredicate zones) {
        Planner witness = planner;
        for (int number : numbersIn(zones)) {
            running.remove(name(number)).fibers.kill();
            world.after(SILENCE_MILLIS, () -> witness.onGone(name(number), world.now()));
        }
    }

    /** Its connections close, so the controller knows at once. */
    void killPrimaryOf(ShardId shard) {
        String name = planner.layout().shards().get(shard).primary();
        running.remove(name).fibers.kill();
        planner.onGone(name, world.now());
    }

    /** Stops every process, and with them all memory of the layout. */
    void stopAll() {
        cutPower(_ -> true);
        planner = newPlanner();
    }

    int copiesDropped() {
        return copiesDropped;
    }

    void wipeDisks() {
        disks.clear();
    }

    @Override
    public @Nullable SizedPrimary primaryOf(ShardId shard) {
        Layout.Assignment assignment = planner.layout().shards().get(shard);
        SizedNode node = assignment == null || assignment.primary() == null ? null : running.get(assignment.primary());
        SizedPrimary primary = node == null ? null : node.primaries.get(shard);
        return primary != null && primary.serving() ? primary : null;
    }

    @Override
    public List<SizedStorage> healthyReplicas(ShardId shard) {
        Layout.Assignment assignment = planner.layout().shards().get(shard);
        if (assignment == null) return List.of();
        return assignment.replicas().stream()
                .filter(node -> isHealthyReplica(node, assignment))
                .map(node -> running.get(node).storages.get(shard))
                .toList();
    }

    boolean isWhole(ShardId shard) {
        return primaryOf(shard) != null && healthyReplicas(shard).size() == REPLICAS;
    }

    /** The nodes that have a copy of each shard. */
    List<Set<String>> placement() {
        return planner.layout().shards().values().stream()
                .map(shard -> Set.copyOf(shard.copies()))
                .toList();
    }

    private Planner newPlanner() {
        Planner fresh =
                new Planner(name(0), ++epoch, Layout.NONE, site.shape().cap(), Duration.ofSeconds(60), world.now());
        Map<ShardId, Integer> catalog = new LinkedHashMap<>();
        site.shape().shardIds().forEach(shard -> catalog.put(shard, REPLICAS));
        fresh.onCatalog(catalog);
        return fresh;
    }

    private void join(SizedNode node, String zone) {
        running.put(node.name, node);
        planner.onAlive(new Registration(node.name, zone, "", "", 1), world.now());
        probeFromNowOn(node);
    }

    private void probeFromNowOn(SizedNode node) {
        probe(node);
        node.fibers.deliver(PROBE_EVERY_MILLIS, () -> probeFromNowOn(node));
    }

    private void probe(SizedNode node) {
        if (!node.equals(running.get(node.name))) return;
        NodeStatus status = node.status();
        for (NodeStatus.CopyStatus copy : status.copies()) {
            Layout.Assignment assignment = planner.layout().shards().get(copy.shard());
            if (assignment != null && isHealthyReplica(node.name, assignment))
                site.figures().onHealthyReplica(copy);
        }
        planner.onStatus(node.name, StatusDelta.forController(status), world.now());
        node.setShare(planner.requestShare(node.name, world.now()));
    }

    private void plan() {
        withNews.forEach(this::probe);
        withNews.clear();
        Layout before = planner.layout();
        LayoutDelta delta = planner.plan(world.now());
        if (delta == null) return;
        Layout layout = planner.layout();
        before.shards()
                .forEach((shard, was) -> copiesDropped += (int) was.loading().stream()
                        .filter(node -> !layout.shards().get(shard).copies().contains(node))
                        .count());
        Set<String> concerned = delta.concerns(before).collect(Collectors.toSet());
        running.forEach((name, node) -> node.fibers.deliver(
                concerned.contains(name) ? 2 : world.random().nextLong(SPREAD_MILLIS), () -> node.view.accept(layout)));
    }

    private boolean isHealthyReplica(String node, Layout.Assignment assignment) {
        return running.containsKey(node)
                && assignment.replicas().contains(node)
                && !assignment.loading().contains(node);
    }

    private int[] numbersIn(IntPredicate zones) {
        return IntStream.range(0, site.shape().nodes())
                .filter(number -> zones.test(number % ZONES))
                .toArray();
    }

    private static String name(int number) {
        return "n%04d".formatted(number);
    }
}
