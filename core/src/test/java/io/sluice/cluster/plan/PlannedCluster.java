package io.sluice.cluster.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout;
import io.sluice.cluster.Layout.Assignment;
import io.sluice.cluster.LayoutDelta;
import io.sluice.cluster.LayoutVersion;
import io.sluice.cluster.Registration;
import io.sluice.id.ShardId;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The real {@link Planner} over fake nodes, on a clock that the test moves. Every layout is checked as it appears. */
public final class PlannedCluster {
    static final double CAP_PER_NODE = 10;
    private static final long STEP_MILLIS = 100;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    final FakeReplication.Bucket bucket = new FakeReplication.Bucket();
    final Map<String, FakeReplication> running = new TreeMap<>();
    final Map<String, Set<ShardId>> disks = new TreeMap<>();
    final Set<String> searchOnly = new TreeSet<>();
    Planner planner;
    /** For the next controller that is elected. */
    double cap;
    /** The thread's CPU time in plans that changed the layout, and in those that did not. */
    long changeNanos;

    long idleNanos;
    long deltaBytes;
    /** How often a node was sent a layout at once, because it had to act on it. */
    long pushes;
    /** Runs after each plan. */
    Runnable invariant = () -> {};

    private final int zones;
    private final Map<ShardId, Integer> catalog = new TreeMap<>();
    private final Map<String, Set<ShardId>> assigned = new HashMap<>();
    private final Set<String> awake = new TreeSet<>();
    private Layout layout = Layout.NONE;
    private long nowMillis;
    private long epoch;

    public PlannedCluster(int nodes, int zones) {
        this.zones = zones;
        this.cap = nodes * CAP_PER_NODE;
        elect(name(0), Layout.NONE);
        for (int i = 0; i < nodes; i++) start(name(i));
    }

    public static String name(int number) {
        return "n%04d".formatted(number);
    }

    public Layout layout() {
        return layout;
    }

    void elect(String controller, Layout previous) {
        planner = new Planner(controller, ++epoch, previous, cap, Duration.ofSeconds(60), nowMillis);
        planner.onCatalog(catalog);
        running.keySet().forEach(this::announce);
    }

    public PlannedCluster index(String uuid, int shards, int replicas) {
        for (int i = 0; i < shards; i++) catalog.put(new ShardId(uuid, i), replicas);
        planner.onCatalog(catalog);
        return settle();
    }

    /** Each shard is given its nodes, and no more happens. */
    void branch(String uuid, String lender) {
        new TreeMap<>(catalog).forEach((shard, replicas) -> {
            if (shard.indexUuid().equals(lender)) catalog.put(new ShardId(uuid, shard.number()), replicas);
        });
        planner.onCatalog(catalog);
        planner.onLenders(Map.of(uuid, List.of(lender)));
        step();
    }

    void deleteIndex(String uuid) {
        catalog.keySet().removeIf(shard -> shard.indexUuid().equals(uuid));
        planner.onCatalog(catalog);
    }

    void start(String name) {
        start(name, true);
    }

    void start(String name, boolean warm) {
        running.put(name, new FakeReplication(name, bucket, disks.computeIfAbsent(name, _ -> new TreeSet<>())));
        running.get(name).warm = warm;
        announce(name);
    }

    public void kill(String name) {
        running.remove(name);
        planner.onGone(name, nowMillis);
    }

    void terminate(String name) {
        planner.onLeaving(name);
        for (int i = 0; layout.nodes().get(name).alive(); i++) {
            assertThat(i).as("steps for %s to leave", name).isLessThan(100);
            step();
        }
        running.remove(name);
    }

    /** Stops every process, and with them all memory of the layout. */
    void stopAll(String nextController) {
        running.clear();
        assigned.clear();
        layout = Layout.NONE;
        elect(nextController, layout);
    }

    void change(String name, Consumer<FakeReplication> change) {
        change.accept(running.get(name));
        awake.add(name);
    }

    public void setTraits(ShardId shard, FakeReplication.Traits traits) {
        bucket.traits.put(shard, traits);
        awake.addAll(layout.shards().get(shard).copies());
    }

    public void setSpeed(String name, double speed) {
        change(name, node -> node.speed = speed);
    }

    public void setSlow(String name, boolean slow) {
        if (running.containsKey(name)) change(name, node -> node.reportsSlowness = slow);
    }

    void complain(String name, String... unreachable) {
        planner.onComplaints(name, List.of(unreachable));
    }

    public void run(Duration time) {
        for (long i = 0; i < time.toMillis() / STEP_MILLIS; i++) step();
    }

    /** Runs until no copy has changed for a few steps. */
    PlannedCluster settle() {
        for (int steps = 0, quiet = 0; quiet < 5; steps++) {
            assertThat(steps).as("steps to settle").isLessThan(2_000);
            quiet = step() ? 0 : quiet + 1;
        }
        return this;
    }

    /** Returns whether any assignment changed. */
    public boolean step() {
        nowMillis += STEP_MILLIS;
        long start = THREADS.getCurrentThreadCpuTime();
        LayoutDelta delta = planner.plan(nowMillis);
        long took = THREADS.getCurrentThreadCpuTime() - start;
        if (delta == null) idleNanos += took;
        else changeNanos += took;
        if (delta != null) deliver(delta);
        invariant.run();
        for (String name : List.copyOf(awake)) {
            FakeReplication node = running.get(name);
            if (node != null) report(node);
            if (node == null || !node.isBusy()) awake.remove(name);
        }
        return delta != null && !delta.shards().isEmpty();
    }

    double share(String node) {
        return planner.requestShare(node, nowMillis);
    }

    Set<String> writers() {
        return layout.shards().values().stream()
                .map(Assignment::primary)
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    List<ShardId> primariesOn(String node) {
        return copiesOn(node).stream()
                .filter(shard -> node.equals(layout.shards().get(shard).primary()))
                .toList();
    }

    Set<ShardId> copiesOn(String node) {
        return new TreeSet<>(assigned.getOrDefault(node, Set.of()));
    }

    Set<Set<String>> copySets() {
        return layout.shards().values().stream()
                .map(it -> Set.copyOf(it.copies()))
                .collect(Collectors.toSet());
    }

    long servingCopies(ShardId shard) {
        Assignment assignment = layout.shards().get(shard);
        return assignment.copies().stream()
                .filter(node ->
                        running.containsKey(node) && !assignment.loading().contains(node))
                .count();
    }

    /** Every shard has an active primary and all the copies that the nodes allow, each serving. */
    void assertHealthy() {
        assertThat(layout.shards().keySet()).isEqualTo(catalog.keySet());
        long usable = layout.nodes().values().stream()
                .filter(node -> !node.draining() && !node.searchOnly())
                .count();
        layout.shards().forEach((shard, assignment) -> {
            FakeReplication.Owner owner = bucket.owners.get(shard);
            assertThat(owner.node()).as("owner of %s", shard).isSameAs(running.get(assignment.primary()));
            assertThat(owner.released()).isFalse();
            assertThat(assignment.loading()).as("loading of %s", shard).isEmpty();
            assertThat(assignment.copies())
                    .filteredOn(node -> !searchOnly.contains(node))
                    .as("copies of %s", shard)
                    .hasSize((int) Math.min(usable, catalog.get(shard) + 1));
        });
    }

    private void announce(String name) {
        String zone = zones == 0 ? "" : "zone-" + Integer.parseInt(name.substring(1)) % zones;
        planner.onAlive(
                new Registration(
                        name,
                        zone,
                        "http://" + name + ":9200",
                        name + ":9300",
                        1,
                        searchOnly.contains(name),
                        List.of()),
                nowMillis);
        report(running.get(name));
        awake.add(name);
    }

    private void report(FakeReplication node) {
        planner.onStatus(node.name, node.step(layout, assigned.getOrDefault(node.name, Set.of())), nowMillis);
    }

    private void deliver(LayoutDelta delta) {
        byte[] bytes = delta.toBytes();
        deltaBytes += bytes.length;
        Layout before = layout;
        pushes += delta.concerns(before).distinct().count();
        layout = LayoutDelta.fromBytes(bytes).applyTo(layout);
        assertThat(LayoutVersion.of(layout)).isEqualTo(delta.to());
        delta.shards().forEach((shard, change) -> {
            Assignment old = before.shards().get(shard);
            if (old != null) old.copies().forEach(node -> assigned.get(node).remove(shard));
            if (old != null) awake.addAll(old.copies());
            change.ifPresent(assignment -> {
                assertThat(layout.shards().get(shard)).isEqualTo(assignment);
                assertThat(assignment.copies())
                        .doesNotHaveDuplicates()
                        .allMatch(node -> layout.nodes().containsKey(node));
                assignment
                        .copies()
                        .forEach(node -> assigned.computeIfAbsent(node, _ -> new TreeSet<>())
                                .add(shard));
                awake.addAll(assignment.copies());
            });
        });
        assertThat(layout.nodes().keySet().stream().mapToDouble(this::share).sum())
                .isLessThanOrEqualTo(cap + 1e-6);
    }
}
