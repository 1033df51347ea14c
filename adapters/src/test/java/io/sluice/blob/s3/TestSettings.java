package io.sluice.blob.s3;

import java.net.URI;
import java.time.Duration;
import java.util.List;

/** Settings for a store that checks no credentials. */
public final class TestSettings {
    private TestSettings() {}

    public static S3Settings unsecured(URI endpoint, String bucket, String clientName) {
        return new S3Settings(
                List.of(endpoint),
                S3Settings.DEFAULT_REGION,
                bucket,
                StoreCredentials.PLACEHOLDER.provider(),
                clientName,
                null,
                S3Settings.DEFAULT_MAX_CONNECTIONS,
                S3Settings.DEFAULT_STALL_TIMEOUT);
    }

    public static S3Settings unsecured(List<URI> endpoints, String clientName) {
        return unsecured(endpoints, clientName, S3Settings.DEFAULT_MAX_CONNECTIONS);
    }

    public static S3Settings unsecured(List<URI> endpoints, String clientName, int maxConnections) {
        return unsecured(endpoints, clientName, maxConnections, S3Settings.DEFAULT_STALL_TIMEOUT);
    }

    public static S3Settings unsecured(
            List<URI> endpoints, String clientName, int maxConnections, Duration stallTimeout) {
        return new S3Settings(
                endpoints,
                S3Settings.DEFAULT_REGION,
                S3Settings.DEFAULT_BUCKET,
                StoreCredentials.PLACEHOLDER.provider(),
                clientName,
                null,
                maxConnections,
                stallTimeout);
    }
}
