package io.sluice.blob.s3;

import io.sluice.security.TrustedCertificates;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.SystemDefaultDnsResolver;
import org.apache.hc.client5.http.ssl.DefaultHostnameVerifier;
import org.apache.hc.client5.http.ssl.TlsSocketStrategy;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SystemPropertyTlsKeyManagersProvider;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.internal.conn.SdkTlsSocketFactory;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.DefaultRetryStrategy;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Configures the SDK to send each request once, with as little work on its body as S3 allows. */
final class SdkClients {
    /** Then the next address is tried. It allows for one lost packet, which Linux sends again after a second. */
    private static final Duration CONNECTION_TIMEOUT = Duration.ofMillis(1_500);

    private SdkClients() {}

    static SdkHttpClient http(S3Settings settings, ReplyDates dates) {
        Apache5HttpClient.Builder builder = Apache5HttpClient.builder()
                .maxConnections(settings.maxConnections())
                .dnsResolver(new StoreAddresses(SystemDefaultDnsResolver.INSTANCE))
                .connectionTimeout(CONNECTION_TIMEOUT)
                .connectionAcquisitionTimeout(settings.stallTimeout())
                // Call's deadline stands in for it, and also covers a blocked write.
                .socketTimeout(Duration.ZERO)
                .tlsSocketStrategy(patientTls(settings.trustedCa()))
                .expectContinueEnabled(false);
        return new CallConnections(builder.build(), dates);
    }

    /**
     * The SDK's own, but for one thing. It gives a handshake only the connection's timeout, and has no setting for that, so a store that
     * is slow or starved could not be reached at all. The call's deadline covers it instead.
     */
    private static TlsSocketStrategy patientTls(@Nullable Path trustedCa) {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(
                    SystemPropertyTlsKeyManagersProvider.create().keyManagers(),
                    trustedCa == null ? null : TrustedCertificates.following(trustedCa),
                    null);
            TlsSocketStrategy usual = new SdkTlsSocketFactory(context, new DefaultHostnameVerifier());
            return (socket, host, port, attachment, request) -> {
                socket.setSoTimeout(0);
                return usual.upgrade(socket, host, port, attachment, request);
            };
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JVM has no TLS", e);
        }
    }

    /** One client for each partition. */
    static List<S3Client> s3(S3Settings settings, SdkHttpClient http) {
        int count = Math.max(1, settings.endpoints().size());
        return IntStream.range(0, count)
                .mapToObj(index -> s3(settings, http, index, count))
                .toList();
    }

    private static S3Client s3(S3Settings settings, SdkHttpClient http, int index, int count) {
        S3ClientBuilder builder = S3Client.builder()
                .httpClient(http)
                .region(Region.of(settings.region()))
                .credentialsProvider(settings.credentials())
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                // Many S3-compatible stores accept only Content-MD5 on DeleteObjects.
                .addPlugin(LegacyMd5Plugin.create())
                .putAuthScheme(new UnsignedUploads())
                .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false).expectContinueEnabled(false))
                .overrideConfiguration(overrides -> overrides
                        .retryStrategy(onlyForASkewedClock())
                        .putHeader(
                                S3Settings.CLIENT_HEADER,
                                URLEncoder.encode(settings.clientName(), StandardCharsets.UTF_8))
                        .putHeader(S3Settings.PARTITION_HEADER, index + "/" + count));
        if (!settings.endpoints().isEmpty())
            builder.endpointOverride(settings.endpoints().get(index)).forcePathStyle(true);
        return builder.build();
    }

    /** A request that is refused for its time changed nothing, and the SDK has learned the store's time from the refusal. */
    private static RetryStrategy onlyForASkewedClock() {
        return DefaultRetryStrategy.standardStrategyBuilder()
                .useClientDefaults(false)
                .circuitBreakerEnabled(false)
                .backoffStrategy(BackoffStrategy.retryImmediately())
                .maxAttempts(2)
                .retryOnException(e -> e instanceof SdkServiceException reply && reply.isClockSkewException())
                .build();
    }
}
