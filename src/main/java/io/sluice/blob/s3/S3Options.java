package io.sluice.blob.s3;

import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;

/** The options of every command that uses the bucket, as a picocli mixin. */
public final class S3Options {
    @Option(
            names = "--store-url",
            split = ",",
            paramLabel = "URL",
            description = "The S3 endpoint, or every member of a store group, in order. Leave it out for Amazon S3.")
    private List<URI> endpoints = new ArrayList<>();

    @Option(names = "--bucket", description = "Default: ${DEFAULT-VALUE}.")
    private String bucket = S3Settings.DEFAULT_BUCKET;

    @Option(names = "--region", description = "Default: ${DEFAULT-VALUE}.")
    private String region = S3Settings.DEFAULT_REGION;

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

    /** Throws IllegalArgumentException, with a message for the user, if the options do not fit together. */
    public S3Settings toSettings(String clientName) {
        return new S3Settings(
                endpoints,
                region,
                bucket,
                credentials(),
                clientName,
                trustedCa,
                S3Settings.DEFAULT_MAX_CONNECTIONS,
                S3Settings.DEFAULT_STALL_TIMEOUT);
    }

    private AwsCredentialsProvider credentials() {
        if (awsCredentials) {
            if (credentialsFile != null)
                throw new IllegalArgumentException("give --aws-credentials or --store-credentials, not both");
            return DefaultCredentialsProvider.builder().build();
        }
        Optional<StoreCredentials> given = StoreCredentials.load(credentialsFile, System.getenv());
        if (given.isEmpty() && endpoints.isEmpty()) {
            throw new IllegalArgumentException(
                    "give --store-url, or for Amazon S3 --aws-credentials or --store-credentials");
        }
        return given.orElse(StoreCredentials.PLACEHOLDER).provider();
    }
}
