package io.sluice.teststore;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.blob.s3.StoreCredentials;
import io.sluice.error.Failures;
import io.sluice.json.Json;
import io.sluice.security.TrustedCertificates;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Admin calls to the other members of the group. */
final class StorePeers implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final List<URI> others;
    private final @Nullable StoreCredentials credentials;
    private final @Nullable HttpClient http;

    StorePeers(StoreSettings.Group group, @Nullable StoreCredentials credentials) {
        this.others = IntStream.range(0, group.members().size())
                .filter(i -> i != group.index())
                .mapToObj(group.members()::get)
                .toList();
        this.credentials = credentials;
        this.http = others.isEmpty() ? null : client(group.trustedCa());
    }

    int count() {
        return others.size();
    }

    /** One future for each peer, which fails with a message that names it. */
    List<CompletableFuture<JsonNode>> send(String method, String path, byte[] body) {
        return others.stream()
                .map(peer -> {
                    HttpRequest.Builder request = HttpRequest.newBuilder(peer.resolve(path))
                            .timeout(TIMEOUT)
                            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
                    if (credentials != null) request.header("Authorization", credentials.basicAuthorization());
                    return Objects.requireNonNull(http)
                            .sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                            .handle((reply, failure) -> {
                                if (failure == null && reply.statusCode() == 200) return Json.parse(reply.body());
                                throw new IllegalStateException("the member at " + peer + " failed: "
                                        + (failure == null ? "HTTP " + reply.statusCode() : Failures.unwrap(failure)));
                            });
                })
                .toList();
    }

    @Override
    public void close() {
        if (http != null) http.shutdownNow();
    }

    private static HttpClient client(@Nullable Path trustedCa) {
        try {
            SSLContext tls = SSLContext.getInstance("TLS");
            tls.init(null, trustedCa == null ? null : TrustedCertificates.read(trustedCa), null);
            return HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .sslContext(tls)
                    .build();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
