package io.sluice.launch;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "start", description = "Starts one stopped process of a cluster again, and returns once it listens.")
public final class StartCommand implements Callable<Integer> {
    @Option(names = "--dir", required = true, description = "The cluster's directory.")
    private Path directory;

    @Parameters(paramLabel = "NAME", description = "A name from cluster.json, such as node-2.")
    private String name;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterProcess started = new LocalCluster(directory).start(name);
        System.out.printf("%s listens at %s, pid %d%n", started.name(), started.url(), started.pid());
        return 0;
    }
}
