package io.sluice.launch;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "down", description = "Stops the cluster that 'up' started. Its data stays.")
public final class DownCommand implements Callable<Integer> {
    @Option(names = "--dir", required = true, description = "The cluster's directory.")
    private Path directory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        new LocalCluster(directory).down();
        return 0;
    }
}
