package io.sluice.blob.s3;

import io.sluice.option.Arguments;
import io.sluice.option.LeaderOptions;
import io.sluice.security.Security;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;

/** The options of every command that uses the bucket, as a picocli mixin. */
public final class S3Options {
    @Option(
            names = "--store-url",
            split = ",",
            paramLabel = "URL",
            description = "The S3 endpoint, or every member of a store group, in order. Leave it out for Amazon S3.")
    private List<URI> endpoints = new ArrayList<>();

    @Option(names = "--bucket", description = "The bucket, which is for this cluster alone.")
    private String bucket = S3Settings.DEFAULT_BUCKET;

    @Option(
            names = "--region",
            description =
                    "The bucket's region. With --aws-credentials or on Amazon S3 it is AWS_REGION or the profile's, and otherwise us-east-1.")
    private @Nullable String region;

    @Option(
            names = "--store-credentials",
            paramLabel = "FILE",
            description = "Sets " + StoreCredentials.ACCESS_KEY + " and " + StoreCredentials.SECRET_KEY
                    + ", one a line. Default: those environment variables.")
    private @Nullable Path credentialsFile;

    @Option(
            names = "--aws-credentials",
            description = "Use the AWS SDK's usual credential sources, such as an instance role.")
    private boolean awsCredentials;

    @Option(names = "--store-ca", paramLabel = "FILE", description = "PEM certificates to trust for an https store.")
    private @Nullable Path trustedCa;

    public S3Options() {}

    S3Options(
            List<URI> endpoints,
            String bucket,
            @Nullable String region,
            @Nullable Path credentialsFile,
            boolean awsCredentials,
            @Nullable Path trustedCa) {
        this.endpoints = endpoints;
        this.bucket = bucket;
        this.region = region;
        this.credentialsFile = credentialsFile;
        this.awsCredentials = awsCredentials;
        this.trustedCa = trustedCa;
    }

    /** The same, but for what is given. */
    public S3Options except(LeaderOptions other) {
        return new S3Options(
                other.endpoints.isEmpty() ? endpoints : other.endpoints,
                other.bucket == null ? bucket : other.bucket,
                other.region == null ? region : other.region,
                other.credentialsFile == null ? credentialsFile : other.credentialsFile,
                awsCredentials && other.credentialsFile == null,
                other.trustedCa == null ? trustedCa : other.trustedCa);
    }

    /**
     * Unless other credentials are given, the store is taken to be the cluster's own, whose keys and authority are in
     * the security folder. Throws IllegalArgumentException, with a message for the user, if the options do not fit.
     */
    public S3Settings toSettings(String clientName, @Nullable Security security) {
        if (awsCredentials) {
            if (credentialsFile != null)
                throw new Arguments.MistakeException("give --aws-credentials or --store-credentials, not both");
            // Otherwise the request that finds them due renews them, and that may be a log write.
            var renewedAside = DefaultCredentialsProvider.builder().asyncCredentialUpdateEnabled(true);
            return settings(clientName, renewedAside.build(), trustedCa);
        }
        Optional<StoreCredentials> given = StoreCredentials.load(credentialsFile, System.getenv());
        if (given.isPresent()) return settings(clientName, given.get().provider(), trustedCa);
        if (endpoints.isEmpty()) {
            throw new Arguments.MistakeException(
                    "give --store-url, or for Amazon S3 --aws-credentials or --store-credentials");
        }
        if (security == null) return settings(clientName, StoreCredentials.PLACEHOLDER.provider(), trustedCa);
        return settings(
                clientName,
                StoreCredentials.of(security).provider(),
                trustedCa == null ? security.authorityFile() : trustedCa);
    }

    /** The SDK's own chain would go on to ask the machine's metadata address. */
    private String region() {
        if (region != null) return region;
        if (!awsCredentials && !endpoints.isEmpty()) return S3Settings.DEFAULT_REGION;
        return new AwsRegionProviderChain(
                        new SystemSettingsRegionProvider(),
                        new AwsProfileRegionProvider(),
                        () -> Region.of(S3Settings.DEFAULT_REGION))
                .getRegion()
                .id();
    }

    private S3Settings settings(String clientName, AwsCredentialsProvider credentials, @Nullable Path authority) {
        return new S3Settings(
                endpoints,
                region(),
                bucket,
                credentials,
                clientName,
                authority,
                S3Settings.DEFAULT_MAX_CONNECTIONS,
                S3Settings.DEFAULT_STALL_TIMEOUT);
    }
}
