package io.sluice.node;

import static io.sluice.option.Arguments.require;

import io.sluice.blob.LogAllowance;
import io.sluice.blob.s3.S3Options;
import io.sluice.capacity.HeapPages;
import io.sluice.capacity.LowPriority;
import io.sluice.option.LeaderOptions;
import io.sluice.security.SecurityOption;
import io.sluice.transport.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sluice node}. */
@Command(name = "node", description = "Run one node. On SIGTERM it hands its primaries over first.")
public final class NodeCommand implements Callable<Integer> {
    @Option(names = "--name", required = true, description = "Unique in the cluster.")
    String name;

    @Option(names = "--dir", required = true, description = "Where its copies of shards go. It is only a cache.")
    Path directory;

    @Option(names = "--bind", description = "The address to listen on.")
    String bind = "127.0.0.1";

    @Option(
            names = "--advertise",
            paramLabel = "HOST[:PORT]",
            description = "Where other nodes reach it. Default: --bind and --transport-port.")
    @Nullable
    String advertise;

    @Option(names = "--port", description = "For clients.")
    int port = 9200;

    @Option(names = "--transport-port", description = "For other nodes.")
    int transportPort = 9300;

    @Option(names = "--cluster-uuid", description = "Start only if the bucket holds this cluster, as `GET /` shows it.")
    @Nullable
    String clusterUuid;

    @Option(names = "--zone", description = "Copies of a shard go to different zones.")
    String zone = "default";

    @Option(names = "--search-only", description = "Hold one more replica of a group's shards, and never a primary.")
    boolean searchOnly;

    @Option(
            names = "--store-rps",
            description = "The store's cap on requests a second, for the whole cluster. 0 for none.")
    double storeRps = 3_000;

    @Option(
            names = "--log-rps",
            description =
                    "Up to this many log objects a second, on average, a client's writes need not wait for the log's beat.")
    double logRps = LogAllowance.DEFAULT_PER_SECOND;

    @Option(
            names = "--cleanup-grace",
            defaultValue = "60s",
            description = "How long an object stays in the bucket after its last use.")
    Duration cleanupGrace;

    @Option(
            names = "--replace-after",
            defaultValue = "60s",
            description = "How long a node may be absent before its replicas are built elsewhere.")
    Duration replaceAfter;

    @Option(
            names = "--warm-up-rounds",
            description =
                    "How often to rehearse writes and searches on a scratch shard after starting, so that real ones are quick.")
    int warmUpRounds = 64;

    @Option(
            names = "--slow-start",
            defaultValue = "60s",
            description = "The longest that other replicas carry its searches while it warms up. 0s for not at all.")
    Duration slowStart;

    @Option(
            names = "--stop-notice",
            defaultValue = "5s",
            description =
                    "How long /_ready says 503 after SIGTERM before the port closes. A load balancer needs that long to notice.")
    Duration stopNotice;

    /**
     * It keeps programs working that delete by pattern. It is off because one such request can remove every index, so
     * turn it on only where the data can be thrown away, as in tests. journal/snapshots.md has the way back from a deletion.
     */
    @Option(
            names = "--allow-wildcard-deletes",
            description = "Let a request delete the indices or snapshots that a pattern matches.")
    boolean wildcardDeletes;

    @Option(
            names = "--audit-dir",
            paramLabel = "DIR",
            description = "Where a node with --security keeps its audit log. Default: audit, in --dir.")
    @Nullable
    Path auditDirectory;

    @Mixin
    S3Options store;

    @Mixin
    LeaderOptions leader = new LeaderOptions();

    @Mixin
    SecurityOption security;

    @Override
    public Integer call() throws IOException, InterruptedException {
        CompilerCheck.requireSoundLocks();
        require(cleanupGrace.toMillis() >= 1_000, "--cleanup-grace must be at least 1s");
        require(
                name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}"),
                "a node name is 1 to 64 letters, digits, dots, dashes or underscores, and starts with a letter or digit: ["
                        + name + "]");
        require(storeRps >= 0, "the store's request cap must be 0 or more, was " + storeRps);
        require(logRps >= 0 && Double.isFinite(logRps), "--log-rps must be a number from 0 up, was " + logRps);
        require(!replaceAfter.isNegative(), "the time before an absent node is replaced is negative");
        HostAndPort.parse(advertisedTransport());
        require(warmUpRounds >= 0, "--warm-up-rounds cannot be negative");
        require(
                advertise != null || !InetAddress.getByName(bind).isAnyLocalAddress(),
                "with --bind " + bind + ", give --advertise so that other nodes can find this one");
        // Large downloads keep carriers busy, and the protocol's fibers must not wait behind them on a small machine.
        System.setProperty(
                "jdk.virtualThreadScheduler.parallelism",
                String.valueOf(Runtime.getRuntime().availableProcessors() + 16));
        NativeLibraries.load(directory);
        LowPriority.forOptimizingCompiler();
        HeapPages.keepAhead();
        Node node = new Node(this);
        Runtime.getRuntime().addShutdownHook(new Thread(node::stop, "shutdown"));
        Thread.currentThread().join();
        return 0;
    }

    Path auditFolder() {
        return auditDirectory == null ? directory.resolve("audit") : auditDirectory;
    }

    String advertisedHost() {
        return advertise == null ? bind : advertise.replaceFirst(":\\d+$", "");
    }

    String advertisedTransport() {
        return advertise != null && !advertise.equals(advertisedHost())
                ? advertise
                : advertisedHost() + ":" + transportPort;
    }
}
