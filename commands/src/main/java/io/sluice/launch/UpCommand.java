package io.sluice.launch;

import io.sluice.option.Arguments;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "up", description = "Starts a store and nodes on this machine, and returns when they are ready.")
public final class UpCommand implements Callable<Integer> {
    @Option(names = "--dir", required = true, description = "Where the cluster keeps its data, logs and cluster.json.")
    private Path directory;

    @Option(
            names = "--regions",
            description = "2 for two clusters, in the folders east and west, of which either may follow the other.")
    private int regions = 1;

    @Option(
            names = "--region-latency",
            paramLabel = "MS",
            description = "What a request to the other region's store takes longer.")
    private int latencyMillis = 90;

    @Mixin
    private ClusterOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Arguments.require(regions == 1 || regions == 2, "--regions must be 1 or 2");
        if (regions == 1) {
            LocalCluster cluster = new LocalCluster(directory);
            cluster.up(options);
            describe(cluster);
        } else {
            LocalRegions both = new LocalRegions(directory);
            both.up(options, latencyMillis);
            both.clusters().forEach(UpCommand::describe);
        }
        return 0;
    }

    private static void describe(LocalCluster cluster) {
        for (ClusterProcess member : cluster.members()) {
            System.out.printf("%-14s %-24s pid %d%n", member.name(), member.url(), member.pid());
        }
        System.out.printf(
                "Ready at %s. Logs are in %s.%n",
                cluster.nodes().getFirst().url(),
                Path.of(cluster.nodes().getFirst().log()).getParent());
    }
}
