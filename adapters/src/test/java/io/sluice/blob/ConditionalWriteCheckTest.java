package io.sluice.blob;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.TestSettings;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.ThreadFibers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ConditionalWriteCheckTest {
    @ParameterizedTest
    @ValueSource(strings = {"If-None-Match", "If-Match"})
    void aStoreThatIgnoresAConditionIsRefusedByName(String ignored) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            exchange.getResponseHeaders().add("ETag", "\"1\"");
            exchange.sendResponseHeaders(exchange.getRequestHeaders().containsKey(ignored) ? 200 : 412, -1);
            exchange.close();
        });
        server.start();
        Fibers fibers = new ThreadFibers();
        try (S3BlobStore store = new S3BlobStore(TestSettings.unsecured(
                List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort())), "test"))) {
            Requests requests = new Bucket(fibers, _ -> store, Bucket.PART_BYTES).requests(Priority.URGENT, () -> true);
            assertThatThrownBy(() -> fibers.run(() -> ConditionalWriteCheck.run(requests))
                            .join())
                    .hasMessageContaining("ignores conditional writes")
                    .hasMessageContaining(ignored);
        } finally {
            server.stop(0);
        }
    }
}
