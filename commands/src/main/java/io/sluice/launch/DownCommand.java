package io.sluice.launch;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "down", description = "Stops the cluster that 'up' started. Its data stays.")
public final class DownCommand implements Callable<Integer> {
    @Option(names = "--dir", required = true, description = "The cluster's directory.")
    private Path directory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalCluster cluster = new LocalCluster(directory);
        List<LocalCluster> regions = new LocalRegions(directory).clusters();
        if (cluster.exists() || regions.isEmpty()) cluster.down();
        for (LocalCluster region : regions) region.down();
        return 0;
    }
}
