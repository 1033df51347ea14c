package io.sluice.blob.s3;

import io.sluice.option.Arguments.MistakeException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;

/**
 * How to reach the bucket.
 *
 * @param endpoints one URL, or one for each partition of our own store, or none for Amazon's in that region
 * @param clientName sent with each request, so that our store can count and inject faults by node
 * @param trustedCa PEM certificates to trust in place of the system's
 * @param stallTimeout how long a small request may go without progress, while the store replies promptly
 */
public record S3Settings(
        List<URI> endpoints,
        String region,
        String bucket,
        AwsCredentialsProvider credentials,
        String clientName,
        @Nullable Path trustedCa,
        int maxConnections,
        Duration stallTimeout) {
    /** Carries the URL-encoded client name. */
    public static final String CLIENT_HEADER = "x-sluice-client";
    /** Carries "index/count", so that a store refuses a client that would send keys to the wrong process. */
    public static final String PARTITION_HEADER = "x-sluice-partition";

    public static final Pattern BUCKET_NAME = Pattern.compile("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");

    static final String DEFAULT_REGION = "us-east-1";
    static final String DEFAULT_BUCKET = "sluice";
    static final int DEFAULT_MAX_CONNECTIONS = 256;
    static final Duration DEFAULT_STALL_TIMEOUT = Duration.ofSeconds(5);

    public S3Settings {
        endpoints = List.copyOf(endpoints);
        for (URI endpoint : endpoints) {
            if (endpoint.getHost() == null
                    || !List.of("http", "https").contains(String.valueOf(endpoint.getScheme()))) {
                throw new MistakeException("a store URL looks like http://host:port, but got " + endpoint);
            }
        }
        if (!BUCKET_NAME.matcher(bucket).matches()) {
            throw new MistakeException(
                    "a bucket name is 3 to 63 lower-case letters, digits, dots and hyphens, but got " + bucket);
        }
        // Such a bucket lists out of order, and only by prefixes that end in a slash.
        if (bucket.endsWith("--x-s3") || bucket.endsWith("--xa-s3"))
            throw new MistakeException(
                    bucket + " is a directory bucket, and S3 Express is not supported. Use a general purpose bucket");
        if (maxConnections < 1) throw new IllegalArgumentException("maxConnections must be at least 1");
    }

    /** With no endpoint it is AWS, which is always reached by TLS. */
    public boolean usesTls() {
        return endpoints.isEmpty() || endpoints.stream().anyMatch(url -> "https".equals(url.getScheme()));
    }
}
