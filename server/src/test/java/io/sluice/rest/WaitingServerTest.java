package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.memory.MemoryBudget;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;

final class WaitingServerTest {
    @Test
    void everyRequestLearnsWhyAndThePortIsThenFree() throws IOException, InterruptedException {
        int port = bindAndRelease(0);
        Vertx vertx = Vertx.vertx();
        var options = new RestServer.Options("127.0.0.1", port, null, new MemoryBudget(1 << 20));
        try (HttpClient client = HttpClient.newHttpClient()) {
            try (var _ = new WaitingServer(vertx, options, "no store")) {
                assertThat(post(client, port, "/_ready")).isEqualTo("503 {\"ready\":false,\"reason\":\"no store\"}");
                assertThat(post(client, port, "/items/_bulk"))
                        .startsWith("503 ")
                        .contains("cluster_manager_not_discovered_exception", "no store");
            }
            assertThat(bindAndRelease(port)).isEqualTo(port);
        } finally {
            vertx.close().await();
        }
    }

    private static int bindAndRelease(int port) throws IOException {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    private static String post(HttpClient client, int port, String path) throws IOException, InterruptedException {
        HttpResponse<String> reply = client.send(
                HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                        .POST(HttpRequest.BodyPublishers.ofByteArray(new byte[2 << 20]))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        return reply.statusCode() + " " + reply.body();
    }
}
