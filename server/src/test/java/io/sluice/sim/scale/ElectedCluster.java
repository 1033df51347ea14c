package io.sluice.sim.scale;

import io.sluice.cluster.Layout;
import io.sluice.cluster.LayoutVersion;
import io.sluice.cluster.Registration;
import io.sluice.format.Keys;
import io.sluice.format.Roll;
import io.sluice.id.ShardId;
import io.sluice.membership.MemberSettings;
import io.sluice.sim.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Nodes that have only the bucket and each other. Nothing here decides anything for them. */
final class ElectedCluster implements Placed {
    private static final int ZONES = 3;

    final Site site;
    final World world;
    final Wires wires;
    final Sellers sellers;

    /** For the processes that are still to start. */
    int highestLevel = Roll.FIRST_LEVEL;

    int foundLevel = Roll.FIRST_LEVEL;

    Duration replaceAfter = Duration.ofSeconds(60);

    /** By address. */
    private final Map<String, ElectedNode> running = new TreeMap<>();

    private final Map<String, Map<ShardId, Set<String>>> disks = new HashMap<>();
    private final Map<String, Long> folders = new HashMap<>();
    private final Map<String, List<Long>> runs = new HashMap<>();
    private final Map<String, SizedNode> lastRuns = new HashMap<>();
    private Consumer<ShardId> onServe = _ -> {};
    private Layout newest = Layout.NONE;

    ElectedCluster(Shape shape, long seed) {
        site = Site.of(shape, seed);
        world = site.world();
        wires = new Wires(world);
        sellers = new Sellers(site, this);
    }

    static String name(int number) {
        return "n%04d".formatted(number);
    }

    /** Starts every node that is not running, all in the same instant. */
    void startAll() {
        for (int number = 0; number < site.shape().nodes(); number++) {
            if (!running.containsKey(name(number))) start(name(number), name(number));
        }
    }

    /** A node's usual address is its name. */
    ElectedNode start(String name, String address) {
        long folder = folders.computeIfAbsent(address, _ -> world.random().nextLong(1, 1L << 30));
        long incarnation = folder << Integer.SIZE | world.random().nextLong(1, 1L << 31);
        List<Long> earlierRuns = runs.computeIfAbsent(address, _ -> new ArrayList<>());
        var self = new Registration(
                name,
                "zone-" + Integer.parseInt(name.substring(1)) % ZONES,
                "",
                address,
                incarnation,
                false,
                List.copyOf(earlierRuns));
        earlierRuns.add(incarnation);
        var settings =
                new MemberSettings(self, highestLevel, foundLevel, site.shape().cap(), replaceAfter);
        var node = new ElectedNode(
                site,
                wires,
                settings,
                disks.computeIfAbsent(address, _ -> new TreeMap<>()),
                shard -> onServe.accept(shard));
        node.member.onChange(layout -> {
            if (LayoutVersion.of(layout).isAfter(LayoutVersion.of(newest))) newest = layout;
        });
        SizedNode before = lastRuns.put(address, node.sized);
        if (before != null) node.sized.logLengths = before.logLengths;
        running.put(address, node);
        node.start(sellers::isWriting);
        return node;
    }

    /** The machine at that address gets the node's boot id, and its folder with the same numbers of files. */
    void cloneMemory(ElectedNode node, String address) {
        folders.put(address, folders.get(node.address()));
        runs.put(address, new ArrayList<>(runs.get(node.address())));
    }

    List<ElectedNode> nodes() {
        running.values().removeIf(node -> node.expulsion != null);
        return List.copyOf(running.values());
    }

    ElectedNode node(String address) {
        return running.get(address);
    }

    void kill(ElectedNode node) {
        running.remove(node.address()).kill();
    }

    /** After a reboot, nothing shows the next process that this one has ended. */
    void cutPower(ElectedNode node) {
        running.remove(node.address());
        folders.remove(node.address());
        node.sized.fibers.kill();
        node.plug.cutPower();
    }

    /** Parts those nodes from the rest. All still reach the store. */
    void isolate(Collection<ElectedNode> side, Wires.Fault fault) {
        Set<String> addresses = side.stream().map(ElectedNode::address).collect(Collectors.toSet());
        wires.faults = (from, to) -> addresses.contains(from) == addresses.contains(to) ? Wires.Fault.NONE : fault;
    }

    void heal() {
        isolate(List.of(), Wires.Fault.NONE);
    }

    /** The newest that any node has had. */
    Layout layout() {
        return newest;
    }

    ElectedNode controller() {
        return running.get(roll().entry(roll().office().controller()).address());
    }

    ElectedNode writer() {
        return running.get(newest.shards().values().iterator().next().primary());
    }

    /** As two of its keys have it, or null while they differ. */
    @Nullable
    Roll roll() {
        List<Roll> copies = Keys.ROLL.stream()
                .flatMap(key -> Stream.ofNullable(site.bucket().objects().get(key)))
                .flatMap(blob -> Stream.ofNullable(
                        Roll.Vote.decode(blob.bytes()).accepted().roll()))
                .toList();
        return copies.stream()
                .filter(copy -> Collections.frequency(copies, copy) >= 2)
                .findFirst()
                .orElse(null);
    }

    boolean allAreVouchedFor() {
        return nodes().stream()
                .allMatch(node -> node.leases().isLiveMember() && !node.leases().mayHaveTwin());
    }

    boolean isWhole() {
        int replicas = Math.min(3, running.size() - 1);
        return site.shape().shardIds().stream()
                .allMatch(shard ->
                        primaryOf(shard) != null && healthyReplicas(shard).size() >= replicas);
    }

    /** Whether every shard's writes would succeed through each of those nodes, and never by way of the lost ones. */
    boolean takesWrites(List<ElectedNode> routers, Collection<ElectedNode> lost) {
        Set<String> names = lost.stream().map(ElectedNode::name).collect(Collectors.toSet());
        return routers.stream()
                .map(router -> router.member.layout())
                .allMatch(layout -> layout.shards().entrySet().stream()
                        .allMatch(shard -> !names.contains(shard.getValue().primary())
                                && primaryIn(layout, shard.getKey()) != null));
    }

    /** Returns how long it took, to within 10 ms. */
    long await(String what, long limitMillis, BooleanSupplier condition) {
        long start = world.now();
        while (!condition.getAsBoolean()) {
            if (world.now() - start >= limitMillis)
                throw new AssertionError("it took over " + limitMillis + " ms until " + what + ", with " + roll());
            world.runFor(10);
        }
        return world.now() - start;
    }

    /** With writes, until the controller holds no primary and the cluster has come to rest. */
    ElectedCluster settled() {
        sellers.setWriting(true);
        startAll();
        await("it is whole", 120_000, () -> allAreVouchedFor() && isWhole());
        world.runFor(10_000);
        await("it is at rest", 120_000, () -> allAreVouchedFor() && isWhole());
        return this;
    }

    @Override
    public void onServe(Consumer<ShardId> listener) {
        onServe = listener;
    }

    @Override
    public @Nullable SizedPrimary primaryOf(ShardId shard) {
        return primaryIn(newest, shard);
    }

    @Override
    public List<SizedStorage> healthyReplicas(ShardId shard) {
        Layout.Assignment placed = newest.shards().get(shard);
        if (placed == null) return List.of();
        return placed.replicas().stream()
                .filter(name -> !placed.loading().contains(name))
                .flatMap(name -> Stream.ofNullable(holder(newest, name)))
                .flatMap(node -> Stream.ofNullable(node.sized.storages.get(shard)))
                .toList();
    }

    private @Nullable SizedPrimary primaryIn(Layout layout, ShardId shard) {
        Layout.Assignment placed = layout.shards().get(shard);
        ElectedNode node = placed == null || placed.primary() == null ? null : holder(layout, placed.primary());
        SizedPrimary primary = node == null ? null : node.sized.primaries.get(shard);
        return primary != null && primary.serving() ? primary : null;
    }

    private @Nullable ElectedNode holder(Layout layout, String name) {
        return running.get(layout.nodes().get(name).transportAddress());
    }
}
