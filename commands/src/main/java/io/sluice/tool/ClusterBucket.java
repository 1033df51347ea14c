package io.sluice.tool;

import io.sluice.blob.s3.S3Options;
import io.sluice.blob.s3.S3Settings;
import io.sluice.launch.LocalCluster;
import io.sluice.security.SecurityOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a command that reads a cluster's bucket, as a picocli mixin. */
public final class ClusterBucket {
    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            description = "Read the bucket of this local cluster, in place of the store options.")
    private @Nullable Path clusterDirectory;

    @Mixin
    private OfNode given;

    /** The options that a node has for its store. */
    static final class OfNode {
        @Mixin
        S3Options store;

        @Mixin
        SecurityOption security;
    }

    public S3Settings toSettings(String clientName) {
        OfNode chosen = given;
        if (clusterDirectory != null) {
            chosen = new OfNode();
            new CommandLine(chosen)
                    .setUnmatchedArgumentsAllowed(true)
                    .parseArgs(new LocalCluster(clusterDirectory)
                            .nodes()
                            .getFirst()
                            .arguments()
                            .toArray(String[]::new));
        }
        return chosen.store.toSettings(clientName, chosen.security.security());
    }
}
