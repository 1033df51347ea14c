package io.sluice.blob.s3;

import io.sluice.option.Arguments;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@link S3Options} for a second bucket, which a command copies to, as a picocli mixin. */
public final class S3DestinationOptions {
    @Option(
            names = "--to-url",
            split = ",",
            paramLabel = "URL",
            description = "The S3 endpoint to copy to. Leave it out for Amazon S3.")
    private List<URI> endpoints = new ArrayList<>();

    @Option(
            names = "--to-bucket",
            required = true,
            paramLabel = "BUCKET",
            description = "The bucket to copy to, which must exist.")
    private String bucket;

    @Option(names = "--to-region", paramLabel = "REGION", description = "As --region, for that bucket.")
    private @Nullable String region;

    @Option(names = "--to-credentials", paramLabel = "FILE", description = "As --store-credentials, for that bucket.")
    private @Nullable Path credentialsFile;

    @Option(names = "--to-aws-credentials", description = "As --aws-credentials, for that bucket.")
    private boolean awsCredentials;

    @Option(names = "--to-ca", paramLabel = "FILE", description = "As --store-ca, for that bucket.")
    private @Nullable Path trustedCa;

    public S3Settings toSettings(String clientName) {
        if (awsCredentials && credentialsFile != null)
            throw new Arguments.MistakeException("give --to-aws-credentials or --to-credentials, not both");
        if (endpoints.isEmpty() && !awsCredentials && credentialsFile == null)
            throw new Arguments.MistakeException(
                    "give --to-url, or for Amazon S3 --to-aws-credentials or --to-credentials");
        return new S3Options(endpoints, bucket, region, credentialsFile, awsCredentials, trustedCa)
                .toSettings(clientName, null);
    }
}
