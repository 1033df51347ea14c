package io.sluice.bench.sale;

import io.sluice.bench.measure.Timing;
import io.sluice.bench.sale.SteadyPeriod.Reach;
import io.sluice.client.Client;
import io.sluice.client.Request;
import io.sluice.client.Topology;
import io.sluice.launch.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the rate that keeps the replicas 60% busy, and then stages each hardship and judges it by its targets. */
public final class SaleDay {
    private static final double BUSY = 0.6;
    private static final Duration STEP = Duration.ofSeconds(4);
    private static final Duration RECOVERY_LIMIT = Duration.ofMinutes(4);
    /** For each core. They leave a thread of the node about a seventh of it. */
    private static final int RIVALS = 6;

    private static final int FEW_RIVALS = 2;

    private interface Trouble {
        /** Closing the result ends it. */
        AutoCloseable begin(String node) throws IOException, InterruptedException;
    }

    private final SaleOptions options;
    private final PinnedCluster cluster;
    private final LocalCluster processes;
    private final List<String> addedNodes;
    private final Crowd crowd;
    private final Client store;
    private final Scorecard card;
    private int runningNodes;
    private SaleDemand usual;

    public SaleDay(
            SaleOptions options,
            PinnedCluster cluster,
            List<String> addedNodes,
            Crowd crowd,
            Client store,
            Scorecard card) {
        this.options = options;
        this.cluster = cluster;
        this.processes = cluster.processes();
        this.addedNodes = addedNodes;
        this.crowd = crowd;
        this.store = store;
        this.card = card;
        this.runningNodes = processes.nodes().size() - addedNodes.size();
        double share = options.searchBoxShare;
        this.usual = new SaleDemand(1 - share, share, options.updates * cluster.groups(), 0, List.of())
                .times(20.0 * runningNodes, 1);
    }

    public void run() throws Exception {
        card.note(
                "%d nodes in %d groups, each on %d cores%s. Times are p50/p99/p99.9, and the p99 of what entered at healthy nodes"
                        .formatted(runningNodes, cluster.groups(), cluster.coresPerNode(), sharing()));
        warmUp();
        for (Scenario row : options.rows.stream().sorted().toList()) {
            switch (row) {
                case STARVED -> slowNode(row, replicas().getLast(), node -> cluster.starve(node, RIVALS));
                case STUTTER -> slowNode(row, replicas().getLast(), this::stutter);
                case FROZEN -> slowNode(row, replicas().getLast(), this::freeze);
                case STARVED_WRITER -> slowNode(row, writer(), node -> cluster.starve(node, RIVALS));
                case SLOW_STORE -> slowNode(row, writer(), this::slowStore);
                case OVERLOAD -> overload();
                case SLOW_GROUP -> slowGroup();
                case ZONE, ZONE_AFTER_RESTART -> zone(row);
                case RAMP -> ramp();
                case HOT_GROUP -> hotGroup();
                case SALE -> sale();
            }
        }
    }

    /** Compilers fill the cores at first, whatever the rate. So for the first half it rises while searches are answered quickly. */
    private void warmUp() throws IOException, InterruptedException {
        long steps = options.warmUp.dividedBy(STEP);
        for (long step = 0; step < steps; step++) {
            SteadyPeriod period = crowd.send("warm-up", usual, STEP, null);
            double factor = Math.clamp(BUSY / busy(period), 0.85, 1.3);
            if (options.searches > 0) factor = Math.min(1.3, options.searches / usual.searches());
            else if (step < steps / 2) factor = Math.max(factor, busy(period) < 0.9 ? 1.25 : 1);
            usual = usual.times(factor, 1);
        }
        if (options.searches > 0) usual = usual.times(options.searches / usual.searches(), 1);
    }

    /** Waits for the cluster to be whole, corrects the rate, and measures what a row is compared with. */
    private SteadyPeriod steady(String name, double share) throws IOException, InterruptedException {
        Instant limit = Instant.now().plus(RECOVERY_LIMIT);
        while (!isWhole()) {
            if (Instant.now().isAfter(limit))
                throw new IOException("the cluster has not recovered; only " + crowd.readyNodes() + " are ready");
            crowd.send("recovery", usual, STEP, null);
        }
        for (int step = 0; step < 2; step++) {
            double busy = busy(crowd.send("calibration", usual, STEP, null));
            if (options.searches == 0) usual = usual.times(Math.clamp(BUSY / busy, 0.9, 1.2), 1);
        }
        return crowd.send(name, usual.times(share / BUSY, 1), options.duration, null);
    }

    private boolean isWhole() {
        return crowd.readyNodes().size() == runningNodes && crowd.isGreen();
    }

    private void slowNode(Scenario row, String node, Trouble trouble) throws Exception {
        SteadyPeriod before = steady("steady", BUSY);
        SteadyPeriod during;
        try (var _ = trouble.begin(node)) {
            during = crowd.send(row.toString(), usual, options.duration, node);
        }
        crowd.send("recovery", usual, STEP, null);
        show("before " + row, before);
        show(row.toString(), during);
        requireAnswers(row.toString(), during, 99.9);
        for (Reach reach : Reach.values())
            card.atMost(row.toString(), reach.label + " p99, ms", p99(during, reach), 2 * p99(before, reach));
    }

    private AutoCloseable freeze(String node) throws IOException, InterruptedException {
        processes.pause(node);
        return () -> processes.resume(node);
    }

    /** Freezes it for 200 ms of every two seconds, as a bad collector or a busy host would. */
    private AutoCloseable stutter(String node) {
        CountDownLatch ended = new CountDownLatch(1);
        FutureTask<?> pauses = aside(() -> {
            do {
                try (var _ = freeze(node)) {
                    Thread.sleep(200);
                }
            } while (!ended.await(1_800, TimeUnit.MILLISECONDS));
            return true;
        });
        return () -> {
            ended.countDown();
            pauses.get();
        };
    }

    private AutoCloseable slowStore(String node) throws IOException {
        setFaults("{\"latencyMs\": 1050, \"clients\": [\"" + node + "\"]}");
        return () -> setFaults("{}");
    }

    private void setFaults(String faults) throws IOException {
        store.call(Request.of("PUT", "/_admin/faults", faults)).json();
    }

    private void overload() throws IOException, InterruptedException {
        SteadyPeriod during = beyondThePeak("overload", 3, steady("steady", BUSY));
        for (Reach reach : Reach.values())
            card.atMost("overload", reach.label + " p99, ms", p99(during, reach), reach == Reach.ROUTED ? 250 : 600);
        card.atMost("overload", "acknowledgment p99, ms", during.millis(Timing.ACK, 99), 300);
        card.atMost("overload", "freshness p99, ms", during.millis(Timing.FRESHNESS, 99), 1_200);
    }

    /** Every search-box search needs that group, so none should be refused while its other nodes have room. */
    private void slowGroup() throws Exception {
        steady("steady", BUSY);
        List<String> replicas = crowd.copies().getFirst().replicas();
        List<String> healthy = List.of(writer(), replicas.getLast());
        try (var _ = cluster.starve(replicas.get(0), FEW_RIVALS);
                var _ = cluster.starve(replicas.get(1), FEW_RIVALS)) {
            SteadyPeriod first = crowd.send("slowing", usual, STEP, null);
            SteadyPeriod during = beyondThePeak("slow-group", 1.5, first);
            double busy = cluster.busyShare(healthy, during.usedCores());
            card.atLeast("slow-group", "its healthy nodes are busy, %", 100 * busy, 90);
        }
    }

    /**
     * What the cluster can carry is the most that it answers in a second. The steps go on until two in a row have a tenth refused, since
     * a node that is nearly full refuses a few, one stall can spoil a step, and full nodes work in larger batches.
     */
    private SteadyPeriod beyondThePeak(String row, double times, SteadyPeriod first)
            throws IOException, InterruptedException {
        List<SteadyPeriod> steps = new ArrayList<>(List.of(first));
        for (int full = 0; full < 2; full = answers(steps.getLast(), 90) ? 0 : full + 1)
            steps.add(crowd.send("rising", steps.getLast().demand().times(1.2, 1), STEP, null));
        double carried = steps.stream().mapToDouble(SaleDay::goodput).max().orElseThrow();
        crowd.send("recovery", usual, STEP, null);
        SteadyPeriod during =
                crowd.send(row, usual.times(times * carried / usual.searches(), 1), options.duration, null);
        steps.stream()
                .filter(step -> answers(step, 99))
                .reduce((_, later) -> later)
                .ifPresent(step -> show("before " + row, step));
        show(row, during);
        if (!keptUp(steps.getLast()) || !keptUp(during))
            card.note("The generator fell behind in the " + row + ", so that row measures it too. Raise --listings");
        for (Reach reach : Reach.values()) {
            double peak = steps.stream()
                    .mapToDouble(step -> reach.goodput(step.results()))
                    .max()
                    .orElseThrow();
            double goodput = reach.goodput(during.results());
            card.note("Answers a second, %s: %d in the %s, and %d at the peak"
                    .formatted(reach.label, Math.round(goodput), row, Math.round(peak)));
            card.atLeast(row, reach.label + " goodput, % of peak", 100 * goodput / peak, 90);
        }
        return during;
    }

    private static double goodput(SteadyPeriod period) {
        return Reach.ROUTED.goodput(period.results()) + Reach.SEARCH_BOX.goodput(period.results());
    }

    private static boolean answers(SteadyPeriod period, double percent) {
        return keptUp(period)
                && Reach.ROUTED.percentAnswered(period.results()) >= percent
                && Reach.SEARCH_BOX.percentAnswered(period.results()) >= percent;
    }

    private static boolean keptUp(SteadyPeriod period) {
        return period.millis(Timing.GENERATOR_DELAY, 99) < 100;
    }

    /** The first zone is the largest. Its return is measured until all its nodes are ready, and for one more spell. */
    private void zone(Scenario row) throws Exception {
        SteadyPeriod before = steady("steady", 0.55);
        List<String> lost = crowd.readyNodes().stream()
                .filter(node -> PinnedCluster.zoneOf(node).equals("zone-1"))
                .toList();
        if (row == Scenario.ZONE_AFTER_RESTART) restart(neediestSurvivorOf(lost), before.demand());
        for (String node : lost) processes.member(node).process().ifPresent(ProcessHandle::destroyForcibly);
        SteadyPeriod without = crowd.send(row + " lost", before.demand(), options.duration, null);
        List<SteadyPeriod> returning;
        try {
            returning = whileStarting(row + " returning", lost, before.demand());
        } finally {
            show("before " + row, before);
            show(row + " lost", without);
            requireTimelyAnswers(row + " lost", without);
            card.atMost(
                    row + " lost",
                    "longest wait of a shard's writes, ms",
                    without.millis(Timing.WRITE_GAP, 100),
                    4_000);
        }
        for (int i = 0; i < returning.size(); i++) {
            String name = row + " returning " + (i + 1);
            show(name, returning.get(i));
            requireTimelyAnswers(name, returning.get(i));
        }
    }

    /** A replica's node in a group that will keep the fewest. */
    private String neediestSurvivorOf(List<String> lost) {
        return crowd.copies().stream()
                .max(Comparator.comparingLong(
                        shard -> Stream.concat(shard.primaries().stream(), shard.replicas().stream())
                                .filter(lost::contains)
                                .count()))
                .orElseThrow()
                .replicas()
                .stream()
                .filter(node -> !lost.contains(node))
                .findFirst()
                .orElseThrow();
    }

    /** Returns the moment that it is ready again. */
    private void restart(String node, SaleDemand demand) throws Exception {
        FutureTask<?> restart = aside(() -> {
            processes.terminate(node);
            return processes.start(node);
        });
        Instant limit = Instant.now().plus(RECOVERY_LIMIT);
        while (!(restart.isDone() && isWhole()) && Instant.now().isBefore(limit))
            crowd.send("restart", demand, Duration.ofSeconds(1), null);
        restart.get();
    }

    /** Searches triple evenly, stay there for a fifth as long, and fall in half as long. It is judged by its worst minute. */
    private void ramp() throws Exception {
        SaleDemand base = steady("steady", Autoscaler.TARGET).demand();
        for (String node : addedNodes) cluster.makeSearchOnly(node);
        Autoscaler scaler = new Autoscaler(processes, store, replicas(), addedNodes);
        List<SteadyPeriod> periods = new ArrayList<>();
        List<String> states = new ArrayList<>();
        double rise = (double) Math.max(1, options.ramp.dividedBy(Autoscaler.PERIOD));
        for (int step = 1; step <= 1.9 * rise; step++) {
            double height = Math.clamp(Math.min(step / rise, 2 * (1.7 - step / rise)), 0, 1);
            List<String> ready = crowd.readyNodes();
            FutureTask<Double> scaling = aside(() -> scaler.step(ready));
            periods.add(crowd.send("ramp", base.times(1 + 2 * height, 1), Autoscaler.PERIOD, null));
            states.add("%.2f:%d".formatted(scaling.get(), scaler.added().size()));
        }
        scaler.removeAll();
        card.note("The signal, and the added nodes, every 15 s" + sharing() + ": " + String.join(" ", states));
        List<SteadyPeriod> minutes = periods.stream()
                .gather(Gatherers.windowFixed(4))
                .map(SteadyPeriod::together)
                .toList();
        for (int i = 0; i < minutes.size(); i++) show("ramp " + (i + 1), minutes.get(i));
        for (Reach reach : Reach.values()) {
            double worst = minutes.stream()
                    .mapToDouble(minute -> reach.percentAnswered(minute.results()))
                    .min()
                    .orElseThrow();
            card.atLeast("ramp", reach.label + " answered, %", worst, 99.9);
        }
    }

    private void requireTimelyAnswers(String row, SteadyPeriod period) {
        for (Reach reach : Reach.values())
            card.atLeast(
                    row, reach.label + " within 500 ms, %", reach.percentAnsweredWithin(500, period.results()), 99.9);
    }

    private List<SteadyPeriod> whileStarting(String name, List<String> nodes, SaleDemand demand) throws Exception {
        FutureTask<?> starts = aside(() -> {
            for (String node : nodes) processes.launch(node);
            return true;
        });
        List<SteadyPeriod> periods = new ArrayList<>();
        Instant limit = Instant.now().plus(RECOVERY_LIMIT);
        for (boolean last = false; !last; ) {
            last = crowd.readyNodes().containsAll(nodes) || Instant.now().isAfter(limit);
            periods.add(crowd.send(name, demand, options.duration, null));
        }
        starts.get();
        card.atLeast(
                name,
                "nodes that became ready",
                nodes.stream()
                        .filter(crowd.readyNodes()::contains)
                        .mapToDouble(_ -> 1)
                        .sum(),
                nodes.size());
        return periods;
    }

    /** Costly searches fill 85% of one group's replicas, beside a tenth of the usual searches. */
    private void hotGroup() throws IOException, InterruptedException {
        if (cluster.groups() < 2) {
            card.note("A hot group needs several groups: give --nodes 8 or more");
            return;
        }
        steady("steady", BUSY);
        List<Topology.Copies> copies = crowd.copies();
        List<Integer> shards = IntStream.range(0, copies.size())
                .filter(shard ->
                        copies.get(shard).primaries().equals(copies.getFirst().primaries()))
                .boxed()
                .toList();
        SaleDemand hot = usual.times(0.1, 1).aiming(usual.searchBox(), shards);
        for (int step = 0; step < 6; step++) {
            SteadyPeriod period = crowd.send("heating", hot, Duration.ofSeconds(2), null);
            double busy = cluster.busyShare(copies.getFirst().replicas(), period.usedCores());
            hot = hot.aiming(hot.aimed() * Math.min(2, 0.85 / busy), shards);
        }
        SteadyPeriod first = crowd.send("hot at first", hot, options.hotFor, null);
        SteadyPeriod then = crowd.send("hot-group", hot, options.duration, null);
        show("hot at first", first);
        show("hot-group", then);
        DoubleSummaryStatistics used =
                then.usedCores().values().stream().mapToDouble(cores -> cores).summaryStatistics();
        card.atMost("hot-group", "busiest node over the mean", used.getMax() / used.getAverage(), 1.6);
        requireAnswers("hot-group", then, 100);
    }

    /** The day's usual searches fill 30% of the replicas, so three times as many would fill 90% if no node came. */
    private void sale() throws Exception {
        SteadyPeriod before = steady("steady", 0.3);
        List<String> joining = addedNodes.subList(0, runningNodes - cluster.groups());
        runningNodes += joining.size();
        List<SteadyPeriod> periods =
                whileStarting("sale", joining, before.demand().times(3, 10));
        card.note("The sale adds " + joining.size() + " nodes" + sharing());
        show("before sale", before);
        for (int i = 0; i < periods.size(); i++) {
            String name = "sale " + (i + 1);
            show(name, periods.get(i));
            card.atMost(name, "freshness p99, ms", periods.get(i).millis(Timing.FRESHNESS, 99), 3_000);
            card.atMost(name, "store requests a second", periods.get(i).storeRequestsPerSecond(), cluster.storeCap());
        }
    }

    private String sharing() {
        return cluster.sharesCores(runningNodes) ? " (NODES SHARE CORES)" : "";
    }

    private void requireAnswers(String row, SteadyPeriod period, double percent) {
        for (Reach reach : Reach.values())
            card.atLeast(row, reach.label + " answered, %", reach.percentAnswered(period.results()), percent);
    }

    private void show(String name, SteadyPeriod period) {
        card.figures(name, period, busy(period));
    }

    private static double p99(SteadyPeriod period, Reach reach) {
        return period.millis(reach.timing, 99);
    }

    private double busy(SteadyPeriod period) {
        return cluster.busyShare(
                replicas().stream().filter(period.usedCores()::containsKey).toList(), period.usedCores());
    }

    private List<String> replicas() {
        return crowd.copies().stream()
                .flatMap(shard -> shard.replicas().stream())
                .distinct()
                .sorted()
                .toList();
    }

    private String writer() {
        return crowd.copies().getFirst().primaries().getFirst();
    }

    private static <T> FutureTask<T> aside(Callable<T> work) {
        FutureTask<T> task = new FutureTask<>(work);
        Thread.ofPlatform().daemon().start(task);
        return task;
    }
}
