package io.sluice.bench.sale;

import static io.sluice.option.Arguments.require;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The cluster, the traffic and the rows of a sale day, as a picocli mixin. */
public final class SaleOptions {
    @Option(names = "--dir", required = true, description = "A new folder for the cluster. Its logs and timeline stay.")
    Path directory = Path.of("");

    @Option(names = "--rows", split = ",", paramLabel = "ROW", description = "Any of ${COMPLETION-CANDIDATES}.")
    Set<Scenario> rows = EnumSet.allOf(Scenario.class);

    @Option(names = "--port", description = "The first of the cluster's ports.")
    int port = 9200;

    @Option(names = "--nodes", description = "Number of nodes; 0 for 4, 8 or 12, as the cores allow.")
    int nodes;

    @Option(names = "--node-cores", description = "Cores of each node; 0 for an equal share. If too few, nodes share.")
    int nodeCores;

    @Option(names = "--up-arg", description = "One more option of `sluice up`, as in --up-arg=--heap=2g.")
    List<String> upArguments = new ArrayList<>();

    @Option(names = "--added-node-arg", description = "One more argument for the nodes that the sale adds.")
    List<String> addedNodeArguments = new ArrayList<>();

    @Option(names = "--launcher", description = "Another build's bin/sluice, for the nodes.")
    @Nullable
    Path launcher;

    @Option(names = "--seed", description = "Decides the items and the traffic.")
    public long seed = 1;

    @Option(names = "--items", description = "Standard items for each group, which routed searches go to.")
    public int items = 12_000;

    @Option(names = "--listings", description = "Short listings for each group, which search-box searches go to.")
    public int listings = 300_000;

    @Option(names = "--group-shards", description = "Shards of each index for each group.")
    public int groupShards = 5;

    @Option(names = "--search-box", paramLabel = "SHARE", description = "The searches that cover the whole catalog.")
    double searchBoxShare = 0.25;

    @Option(names = "--updates", description = "Updates per second for each group.")
    double updates = 333;

    @Option(
            names = "--searches",
            description = "Searches per second that count as 60%% busy; 0 to find out. Give it to compare two builds.")
    double searches;

    @Option(names = "--connections", description = "The most connections that the balancer has to each node.")
    public int connections = 256;

    @Option(names = "--least-busy", description = "The balancer picks the less busy of two nodes, and not any one.")
    public boolean leastBusy;

    @Option(names = "--warm-up", defaultValue = "120s", description = "Traffic before the first row.")
    Duration warmUp = Duration.ZERO;

    @Option(names = "--duration", defaultValue = "30s", description = "Each measured spell.")
    Duration duration = Duration.ZERO;

    @Option(names = "--hot-for", defaultValue = "120s", description = "How long a group is hot before it is measured.")
    Duration hotFor = Duration.ZERO;

    @Option(names = "--ramp", defaultValue = "600s", description = "How long searches take to triple in that row.")
    Duration ramp = Duration.ZERO;

    public void validate() {
        require(launcher == null || Files.isExecutable(launcher), "--launcher " + launcher + " cannot be run");
        require(!Files.exists(directory), directory + " exists; --dir must be a new folder");
        require(nodes == 0 || (nodes >= 4 && nodes <= 64), "--nodes must be from 4 to 64");
        require(nodeCores >= 0 && searches >= 0 && updates > 0, "--node-cores, --searches or --updates is too low");
        require(items >= 1_000 && listings >= 1_000, "--items and --listings must be at least 1,000");
        require(connections >= 1, "--connections must be at least 1");
        require(groupShards >= 1, "--group-shards must be at least 1");
        require(searchBoxShare > 0 && searchBoxShare < 1, "--search-box must be between 0 and 1");
        require(duration.toSeconds() >= 1, "--duration must be at least a second");
    }
}
