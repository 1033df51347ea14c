package io.sluice.option;

import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The bucket of a cluster that this one may follow, as a picocli mixin. What is not given is as for the node's own. */
public final class LeaderOptions {
    @Option(
            names = "--leader-store-url",
            split = ",",
            paramLabel = "URL",
            description = "The S3 endpoint of the other region, which this cluster may follow.")
    public List<URI> endpoints = new ArrayList<>();

    @Option(names = "--leader-bucket", paramLabel = "BUCKET", description = "As --bucket, for the other region.")
    public @Nullable String bucket;

    @Option(names = "--leader-region", paramLabel = "REGION", description = "As --region, for the other region.")
    public @Nullable String region;

    @Option(
            names = "--leader-store-credentials",
            paramLabel = "FILE",
            description = "As --store-credentials, for the other region.")
    public @Nullable Path credentialsFile;

    @Option(names = "--leader-store-ca", paramLabel = "FILE", description = "As --store-ca, for the other region.")
    public @Nullable Path trustedCa;

    /** Whether they name a bucket. It throws if they only describe one. */
    public boolean areGiven() {
        if (!endpoints.isEmpty() || bucket != null) return true;
        Arguments.require(
                region == null && credentialsFile == null && trustedCa == null,
                "the other --leader options need --leader-store-url or --leader-bucket");
        return false;
    }

    /** The same options, for another process. */
    public List<String> toArguments() {
        List<String> arguments = new ArrayList<>();
        endpoints.forEach(url -> arguments.add("--leader-store-url=" + url));
        if (bucket != null) arguments.add("--leader-bucket=" + bucket);
        if (region != null) arguments.add("--leader-region=" + region);
        if (credentialsFile != null) arguments.add("--leader-store-credentials=" + credentialsFile.toAbsolutePath());
        if (trustedCa != null) arguments.add("--leader-store-ca=" + trustedCa.toAbsolutePath());
        return arguments;
    }
}
