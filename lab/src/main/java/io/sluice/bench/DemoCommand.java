package io.sluice.bench;

import io.sluice.bench.measure.Count;
import io.sluice.bench.measure.Report;
import io.sluice.bench.measure.Results;
import io.sluice.bench.measure.Timing;
import io.sluice.client.NodeOptions;
import io.sluice.launch.ClusterOptions;
import io.sluice.launch.ClusterProcess;
import io.sluice.launch.LocalCluster;
import io.sluice.launch.PortBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.lucene.util.IOUtils;
import picocli.CommandLine.Command;

@Command(
        name = "demo",
        description =
                "Runs a small cluster under load, kills a primary, and checks that no acknowledged write is lost.")
public final class DemoCommand implements Callable<Integer> {
    private static final int NODES = 4;
    private static final int KILL_SECOND = 8;
    private static final int RESTART_SECOND = 16;
    private static final Period.Rates RATES = new Period.Rates(100, 100);

    private String victim = "";

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        Path directory = Files.createTempDirectory("sluice-demo-");
        LocalCluster cluster = new LocalCluster(directory);
        AtomicBoolean keepLogs = new AtomicBoolean();
        // The members outlive this process by design, so Ctrl-C must stop them too.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(cluster, directory, keepLogs.get())));
        boolean passed = false;
        try (PortBlock ports = PortBlock.reserve()) {
            System.out.printf("Starting a blob store and %d nodes, each as its own process%n", NODES);
            // In half a minute on a small machine, the optimizing compiler and a concurrent collector cost more than
            // they return.
            cluster.up(ClusterOptions.parse(List.of(
                    "--nodes=" + NODES,
                    "--port=" + ports.first(),
                    "--heap=512m",
                    "--node-arg=--slow-start=6s",
                    "--java-opts=-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xmn128m")));
            passed = run(cluster, directory);
            return passed ? 0 : 1;
        } finally {
            keepLogs.set(!passed);
        }
    }

    private boolean run(LocalCluster cluster, Path directory)
            throws IOException, InterruptedException, ExecutionException {
        TargetOptions target = new TargetOptions();
        target.servers = NodeOptions.of(directory);
        TrafficOptions traffic = new TrafficOptions();
        traffic.items = 10_000;
        traffic.shards = 4;
        traffic.markers = 4;
        traffic.duration = Duration.ofSeconds(28);
        try (Bench bench = Bench.open(target, traffic)) {
            bench.prepare(System.out::println);
            bench.awaitLoaded();
            System.out.printf(
                    "Sending %.0f updates and %.0f searches a second. Lag is from a write's acknowledgment until a replica shows it.%n",
                    RATES.updates(), RATES.searches());
            LagView view = new LagView(
                    System.out,
                    cluster.nodes().stream().map(ClusterProcess::name).toList(),
                    bench.topology,
                    LagView.onTerminal());
            Period period = new Period(bench, RATES, Duration.ZERO, BenchCommand.soon(), null);
            period.run(row -> {
                view.show(row, period.replicaLags());
                disrupt(row.path("second").asInt() + 1, cluster, bench, view);
            });
            BenchIndex.awaitGreen(bench.admin, bench.index.name());
            System.out.println("Checking that every copy has every acknowledged write");
            return judge(period.finish(), traffic.shards() * (traffic.replicas + 1));
        }
    }

    private void disrupt(int second, LocalCluster cluster, Bench bench, LagView view)
            throws IOException, InterruptedException {
        if (second == KILL_SECOND) {
            victim = bench.topology.copies(0).primaries().getFirst();
            view.announce("Killing " + victim + ", which holds the primary of shard 0 (kill -9)");
            cluster.kill(victim);
        } else if (second == RESTART_SECOND) {
            view.announce("Starting " + victim + " again");
            cluster.launch(victim);
        }
    }

    private static boolean judge(Results results, int copies) {
        System.out.printf(
                "%,d of %,d updates acknowledged; the longest wait for a shard was %.1f s%n",
                results.count(Count.UPDATES_ACKNOWLEDGED),
                results.count(Count.UPDATES_SENT),
                results.histogram(Timing.WRITE_GAP).getMaxValue() / 1e6);
        System.out.printf(
                "%,d of %,d searches answered, %,d wrong answers; freshness p99 %.2f s%n",
                results.count(Count.SEARCHES_ANSWERED),
                results.count(Count.SEARCHES_SENT),
                results.count(Count.WRONG_ANSWERS),
                results.worstMinuteFreshness().toMillis() / 1e3);
        boolean served = results.share(Count.UPDATES_ACKNOWLEDGED, Count.UPDATES_SENT) >= 0.9
                && results.share(Count.SEARCHES_ANSWERED, Count.SEARCHES_SENT) >= 0.9;
        boolean passed = results.passed() && served && results.count(Count.AUDITED_COPIES) >= copies;
        System.out.println(
                passed
                        ? "PASSED: all " + copies + " copies have every acknowledged write"
                        : new Report(results).text()
                                + "\nFAILED: the demo needs no wrong answer, 90% of requests served and " + copies
                                + " copies checked");
        return passed;
    }

    private static void cleanUp(LocalCluster cluster, Path directory, boolean keepLogs) {
        try {
            cluster.killAll();
            IOUtils.rm(keepLogs ? directory.resolve("data") : directory);
            System.out.println(
                    keepLogs
                            ? "Stopped the cluster. Its logs are in " + directory.resolve("logs")
                            : "Stopped the cluster");
        } catch (IOException | InterruptedException e) {
            System.err.println("Could not clean up " + directory + ": " + e);
        }
    }
}
