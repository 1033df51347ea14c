package io.sluice.sim.load;

import io.sluice.cluster.Layout;
import io.sluice.cluster.plan.FakeReplication.Traits;
import io.sluice.cluster.plan.PlannedCluster;
import io.sluice.runtime.Clock;
import io.sluice.search.gather.Preference;
import io.sluice.search.message.ShardRef;
import io.sluice.sim.World;
import io.sluice.transport.Transport;
import io.sluice.write.FakeCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;

/** Nodes in three zones under the standard traffic, with three replicas of each shard, placed by the production planner. */
final class BusyCluster implements Clock {
    private static final long SECOND = 1_000_000;
    private static final long PLAN_EVERY = 100_000;
    private static final long DOWNLOAD_STEP = 5_000;
    private static final long LAYOUT_SPREAD = 400_000;
    private static final double WITHHELD_AT_ONCE = 10_000;

    /** The planner has this long first, on computed costs: simulating every search of those minutes would take an hour. */
    private static final Duration BALANCING = Duration.ofMinutes(5);

    private static final Preference LOCAL = Preference.parse("_local");

    /**
     * @param searchesPerSecond of the whole catalog
     * @param speed of the average host, against the one that {@link Workload}'s costs are for
     */
    record Setting(int nodes, int shards, double searchesPerSecond, long seed, double speed, int cores) {}

    final World world;
    final Workload workload;
    final FakeCatalog catalog = new FakeCatalog(1, "{}");

    /** Whether routed searches go to any node that is ready. */
    boolean throughBalancer;

    /** Whether a network thread that is behind refuses its clients, as a real one does. If not, they wait. */
    boolean loopsRefuse;

    private final Setting setting;
    private final PlannedCluster planned;
    private final List<BusyNode> nodes = new ArrayList<>();
    private final Map<String, BusyNode> byName = new HashMap<>();
    private final Map<BusyNode, List<ShardRef>> primaries = new HashMap<>();
    private final Set<BusyNode> unlisted = new HashSet<>();
    private final Set<BusyNode> reportedSlow = new HashSet<>();
    private final Set<ShardRef> hot = new HashSet<>();
    private long primariesOfVersion = -1;
    private Tally tally = new Tally();

    BusyCluster(Setting setting) {
        this.setting = setting;
        world = new World(setting.seed());
        workload = new Workload(setting.shards(), world.random());
        planned = new PlannedCluster(setting.nodes(), 3).index(Workload.INDEX, setting.shards(), 3);
        for (int number = 0; number < setting.nodes(); number++) {
            // The fastest host is twice as fast as the slowest.
            double speed = setting.speed() * Math.pow(2, world.random().nextDouble(-0.5, 0.5));
            BusyNode node = new BusyNode(this, number, PlannedCluster.name(number), speed, setting.cores());
            planned.setSpeed(node.view.localNode(), speed);
            nodes.add(node);
            byName.put(node.view.localNode(), node);
        }
        workload.shards.forEach(shard -> planned.setTraits(shard.id(), traitsOf(shard.number(), setting)));
        planned.run(BALANCING);
        nodes.forEach(node -> node.view.accept(planned.layout()));
        world.every(PLAN_EVERY, this::plan);
        nodes.forEach(node -> disturb(node, setting));
        nodes.forEach(node -> node.lag.start());
        world.every(SECOND, this::checkReadiness);
        addSearches(1, 1);
    }

    /** So many times the standard ones, for good. */
    void addSearches(double routedTimes, double catalogTimes) {
        if (routedTimes > 0) workload.shards.forEach(shard -> visit(shard, routedTimes));
        atRandom(
                catalogTimes * setting.searchesPerSecond(),
                () -> anyLiveNode().search(workload.shards, Preference.DEFAULT, timer(tally.catalog)));
    }

    /** So many times its routed searches, for each shard of one group. All that shard's searches are then tallied apart. */
    void heatGroup(double times) {
        hot.addAll(primariesOn(someWriters(1).getFirst()));
        hot.forEach(shard -> visit(shard, times));
    }

    @Override
    public long millis() {
        return world.now() / 1_000;
    }

    @Override
    public long wallMillis() {
        return millis();
    }

    /** A request counts in the stretch in which it began, so the figures fill up while the next one runs. */
    Tally run(int seconds) {
        Tally stretch = new Tally();
        tally = stretch;
        double[] before =
                nodes.stream().mapToDouble(it -> it.processors.usedMicros()).toArray();
        world.runFor(seconds * SECOND);
        var cores = nodes.stream()
                .filter(node -> !node.killed)
                .mapToDouble(node -> (node.processors.usedMicros() - before[node.number]) / seconds / SECOND)
                .summaryStatistics();
        stretch.nodes = (int) cores.getCount();
        stretch.nodeSeconds = (double) stretch.nodes * seconds;
        stretch.meanCores = cores.getAverage();
        stretch.mostCores = cores.getMax();
        tally = new Tally();
        return stretch;
    }

    /** Stalls a replica of the first shard. The controller takes it for dead after 3 s. */
    BusyNode pauseReplica(int seconds) {
        BusyNode node = node(assignment(workload.shards.getFirst()).replicas().getFirst());
        node.processors.stall(seconds * SECOND);
        keepClientsFrom(node);
        world.after(3 * SECOND, () -> planned.kill(node.view.localNode()));
        return node;
    }

    void keepClientsFrom(BusyNode node) {
        unlisted.add(node);
        node.takesClients = false;
    }

    /** One replica in each of so many groups. */
    List<BusyNode> someReplicas(int count) {
        return someWriters(count).stream()
                .map(writer -> node(
                        assignment(primariesOn(writer).getFirst()).replicas().getFirst()))
                .toList();
    }

    List<BusyNode> someWriters(int count) {
        return nodes.stream()
                .filter(node -> !primariesOn(node).isEmpty())
                .limit(count)
                .toList();
    }

    /** The replicas that follow a writer. */
    List<BusyNode> matesOf(BusyNode writer) {
        return assignment(primariesOn(writer).getFirst()).replicas().stream()
                .map(this::node)
                .toList();
    }

    /** Stalls it for 200 ms of every two seconds. */
    void stutter(BusyNode node) {
        world.after(world.random().nextLong(2 * SECOND), () -> {
            node.processors.stall(SECOND / 5);
            world.every(2 * SECOND, () -> node.processors.stall(SECOND / 5));
        });
    }

    /**
     * Each host withholds a share of its node's time, in stalls of some milliseconds. As on 300 borrowed machines, the median is a
     * twelfth, and one node in eight loses over a third.
     */
    void withholdTime() {
        Random hosts = new Random(setting.seed());
        for (BusyNode node : nodes) {
            double share = Math.min(0.68, 0.08 * Math.exp(1.3 * hosts.nextGaussian()));
            atRandom(
                    -Math.log(1 - share) * SECOND / WITHHELD_AT_ONCE,
                    () -> node.processors.stall(
                            Math.round(WITHHELD_AT_ONCE * world.random().nextExponential())));
        }
    }

    /** Each group's replicas download so many megabytes that often, at that rate. */
    void downloadMerges(double megabytes, double everySeconds, double megabytesPerSecond, boolean inTurn) {
        long takes = Math.round(megabytes / megabytesPerSecond * SECOND);
        for (BusyNode writer : nodes) {
            if (primariesOn(writer).isEmpty()) continue;
            List<String> replicas = assignment(primariesOn(writer).getFirst()).replicas();
            atRandom(1 / everySeconds, () -> {
                for (int i = 0; i < replicas.size(); i++) {
                    BusyNode replica = node(replicas.get(i));
                    for (long at = 0; at < takes; at += DOWNLOAD_STEP)
                        world.after(
                                at + (inTurn ? i * takes : 0),
                                () -> replica.workAside(
                                        Workload.MEGABYTE * megabytesPerSecond * DOWNLOAD_STEP / SECOND));
                }
            });
        }
    }

    void killZone() {
        for (BusyNode node : nodes) {
            if (node.number % 3 != 1) continue;
            node.killed = true;
            node.takesClients = false;
            planned.kill(node.view.localNode());
        }
    }

    BusyNode node(String name) {
        return Objects.requireNonNull(byName.get(name));
    }

    void onCall(BusyNode from, BusyNode to, Transport.Action action) {
        tally.calls.merge(action.name(), 1L, Long::sum);
        if (action.name().equals("search/relay")) tally.relays.add(to.number);
        tally.links.add((long) from.number * nodes.size() + to.number);
    }

    /** What the nodes would measure under this traffic. */
    private Traits traitsOf(int shard, Setting setting) {
        double nodesPerShard = (double) setting.nodes() / setting.shards();
        double routed = Workload.ROUTED_PER_NODE * nodesPerShard * workload.popularity[shard];
        double micros = routed * (Workload.ROUTED_SEARCH + 2 * Workload.MESSAGE)
                + setting.searchesPerSecond() * Workload.WIDE_SHARD_SEARCH * workload.size[shard];
        return new Traits(
                Math.round(180e6 * workload.size[shard]),
                micros / SECOND,
                Workload.UPDATES_PER_NODE * nodesPerShard * workload.size[shard]);
    }

    void onMessage() {
        tally.calls.merge("message", 1L, Long::sum);
    }

    /** As a load balancer does. */
    private void checkReadiness() {
        for (BusyNode node : nodes) {
            if (!node.killed && !unlisted.contains(node)) node.takesClients = !node.lag.isAside();
            if (!node.killed && node.lag.isAside()) tally.aside.add(node.number);
        }
    }

    private void plan() {
        for (BusyNode node : nodes) {
            boolean slow = node.lag.reason() != null;
            if (slow ? reportedSlow.add(node) : reportedSlow.remove(node)) planned.setSlow(node.view.localNode(), slow);
        }
        Layout before = planned.layout();
        planned.step();
        Layout layout = planned.layout();
        if (layout.version() == before.version()) return;
        nodes.forEach(node -> world.after(world.random().nextLong(LAYOUT_SPREAD), () -> node.view.accept(layout)));
    }

    /** What a node does besides searching: it routes bulks, follows its writer, and is stopped now and then. */
    private void disturb(BusyNode node, Setting setting) {
        double groups = setting.nodes() / 4.0;
        double writersPerBulk = groups * (1 - Math.pow(1 - 1 / groups, Workload.BULK));
        atRandom(
                Workload.UPDATES_PER_NODE / Workload.BULK,
                () -> node.work(Workload.CLIENT_REQUEST + 2 * Workload.MESSAGE * writersPerBulk, () -> {}));
        atRandom(10, () -> node.workAside(Workload.BACKGROUND * SECOND / 10));
        atRandom(0.5, () -> node.processors.stall(world.latency(8_000, 40_000)));
        atRandom(Workload.UPDATES_PER_NODE / Workload.BULK * writersPerBulk * 4, () -> {
            double shards = 0;
            for (ShardRef shard : primariesOn(node)) shards += workload.size[shard.number()];
            if (shards == 0 || node.killed) return;
            Consumer<Boolean> timer = timer(tally.writes);
            node.write(Workload.BULK / writersPerBulk * shards * groups / setting.shards(), () -> timer.accept(true));
        });
    }

    private List<ShardRef> primariesOn(BusyNode node) {
        if (primariesOfVersion != planned.layout().version()) {
            primariesOfVersion = planned.layout().version();
            primaries.clear();
            for (ShardRef shard : workload.shards)
                primaries
                        .computeIfAbsent(byName.get(assignment(shard).primary()), _ -> new ArrayList<>())
                        .add(shard);
        }
        return primaries.getOrDefault(node, List.of());
    }

    /** As the load generator does, it sends a routed search straight to a replica that has started. */
    private void visit(ShardRef shard, double times) {
        List<ShardRef> alone = List.of(new ShardRef(shard.index(), shard.number(), 0, -1, null));
        double perSecond = times * Workload.ROUTED_PER_NODE * setting.nodes() / setting.shards();
        atRandom(perSecond * workload.popularity[shard.number()], () -> {
            Consumer<Boolean> timer = timer(hot.contains(shard) ? tally.hot : tally.routed);
            if (throughBalancer) {
                anyLiveNode().search(alone, Preference.DEFAULT, timer);
                return;
            }
            Layout.Assignment placed = assignment(shard);
            String name = placed.replicas()
                    .get(world.random().nextInt(placed.replicas().size()));
            for (int tries = 0;
                    tries < 20 && (!node(name).takesClients || placed.loading().contains(name));
                    tries++)
                name = placed.replicas()
                        .get(world.random().nextInt(placed.replicas().size()));
            (node(name).takesClients ? node(name) : anyLiveNode()).search(alone, LOCAL, timer);
        });
    }

    private Layout.Assignment assignment(ShardRef shard) {
        return Objects.requireNonNull(planned.layout().shards().get(shard.id()));
    }

    private BusyNode anyLiveNode() {
        while (true) {
            BusyNode node = nodes.get(world.random().nextInt(nodes.size()));
            if (node.takesClients) return node;
        }
    }

    private Consumer<Boolean> timer(Tally.Requests requests) {
        long start = world.now();
        requests.begun++;
        return succeeded -> requests.ended(world.now() - start, succeeded);
    }

    private void atRandom(double perSecond, Runnable action) {
        world.after(Math.round(world.random().nextExponential() * SECOND / perSecond), () -> {
            action.run();
            atRandom(perSecond, action);
        });
    }
}
