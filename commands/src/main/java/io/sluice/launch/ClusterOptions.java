package io.sluice.launch;

import static io.sluice.option.Arguments.require;

import io.sluice.option.LeaderOptions;
import io.sluice.security.SecurityOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The shape of a local cluster: the options of {@code sluice up}. */
public final class ClusterOptions {
    @Option(names = "--nodes", description = "Number of nodes.")
    int nodes = 4;

    @Option(names = "--port", description = "HTTP port of the first node. The other ports are the free ones after it.")
    int port = 9200;

    @Option(names = "--store-rps", description = "The store's cap on requests per second; 0 for none.")
    int storeRps = 3000;

    @Option(names = "--store-latency", description = "standard, slow or none.")
    String storeLatency = "standard";

    @Option(
            names = "--store-url",
            paramLabel = "URL",
            description = "Use this S3 store, such as MinIO, and start none.")
    @Nullable
    String storeUrl;

    @Option(names = "--bucket", description = "The bucket in that store, which must exist. Default: sluice.")
    @Nullable
    String bucket;

    @Option(
            names = "--store-credentials",
            paramLabel = "FILE",
            description = "That store's keys, as for `sluice node`.")
    @Nullable
    Path storeCredentials;

    @Option(names = "--zones", description = "Deal the nodes into this many zones; 0 for none.")
    int zones;

    @Option(names = "--heap", description = "Each node's maximum heap.")
    String heap = "1g";

    @Option(
            names = "--processors",
            description = "Cores that each node sizes its thread pools for; 0 for twice its share of this machine.")
    int processors;

    @Option(names = "--stop-notice", description = "As for `sluice node`, if a load balancer is in front.")
    String stopNotice = "0s";

    @Option(names = "--java-opts", description = "More JVM flags for each node.")
    String javaOptions = "";

    @Option(
            names = "--node-arg",
            description = "One more argument for each node, as in --node-arg=--cleanup-grace=90s.")
    List<String> nodeArguments = new ArrayList<>();

    @Option(names = "--store-arg", description = "One more argument for the store.")
    List<String> storeArguments = new ArrayList<>();

    @Option(names = "--name-prefix", description = "The nodes are named by this and a number.")
    String namePrefix = "node-";

    @Mixin
    LeaderOptions leader = new LeaderOptions();

    @Mixin
    SecurityOption securityOption = new SecurityOption();

    /** 0 for the first that is free after the nodes'. */
    int storePort;

    /** Reads options as {@code sluice up} does. A later value replaces an earlier one. */
    public static ClusterOptions parse(List<String> arguments) {
        ClusterOptions options = new ClusterOptions();
        new CommandLine(options).setOverwrittenOptionsAllowed(true).parseArgs(arguments.toArray(String[]::new));
        return options;
    }

    void validate() {
        require(
                storeUrl != null || (bucket == null && storeCredentials == null),
                "--bucket and --store-credentials need --store-url");
        require(nodes >= 1 && nodes <= 1000, "--nodes must be from 1 to 1000");
        require(port >= 1 && port <= 65_535, "--port must be from 1 to 65535");
        require(
                storeRps >= 0 && zones >= 0 && processors >= 0,
                "--store-rps, --zones and --processors cannot be negative");
        require(heap.matches("[1-9][0-9]*[mMgG]"), "--heap must be a size such as 512m or 2g");
    }

    /** Load is uneven, so a node may use more than an equal share. Sizing every pool for the whole machine thrashes. */
    int processorsPerNode(int cores) {
        return processors > 0 ? processors : Math.max(2, Math.min(cores, Math.ceilDiv(2 * cores, nodes)));
    }
}
