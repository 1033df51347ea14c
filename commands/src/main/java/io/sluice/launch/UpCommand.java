package io.sluice.launch;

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

    @Mixin
    private ClusterOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalCluster cluster = new LocalCluster(directory);
        cluster.up(options);
        for (ClusterProcess member : cluster.members()) {
            System.out.printf("%-14s %-24s pid %d%n", member.name(), member.url(), member.pid());
        }
        System.out.printf(
                "Ready at %s. Logs are in %s.%n", cluster.nodes().getFirst().url(), directory.resolve("logs"));
        return 0;
    }
}
