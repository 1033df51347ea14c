package io.sluice.rest;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A node wakes to find requests that their clients may have given up long ago. */
final class PausedRouterIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=2");

    @Test
    @EnabledOnOs(OS.LINUX)
    void aDeletionThatWaitedOutAShortPauseSparesWhatWasWrittenMeanwhile() throws IOException {
        cluster.createIndex("items", "{\"settings\": {\"number_of_replicas\": 0}}");
        String primary = cluster.primaryOf("items", 0);
        String router = otherThan(primary);
        cluster.callOn(primary, "PUT", "/items/_doc/old?refresh=true", "{}").ok();
        String query = "{\"query\": {\"match_all\": {}}}";
        URI url = URI.create(cluster.url(router));
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), url.getPort())) {
            cluster.pause(router);
            socket.getOutputStream()
                    .write(("POST /items/_delete_by_query HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\n"
                                    + "Content-Length: " + query.length() + "\r\n\r\n" + query)
                            .getBytes(StandardCharsets.UTF_8));
            cluster.callOn(primary, "PUT", "/items/_doc/new?refresh=true", "{}").ok();
            cluster.resume(router);
            String status = new String(socket.getInputStream().readNBytes(12), StandardCharsets.UTF_8);

            assertThat(cluster.callOn(primary, "GET", "/items/_doc/new", "").status())
                    .isEqualTo(200);
            // On a slow machine the pause is long enough for a refusal.
            int old = cluster.callOn(primary, "GET", "/items/_doc/old", "").status();
            assertThat(status + " " + old).isIn("HTTP/1.1 200 404", "HTTP/1.1 503 200");
        }
    }

    private String otherThan(String node) {
        return cluster.nodeNames().stream()
                .filter(name -> !name.equals(node))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void itCarriesOutNoneOfThem() throws InterruptedException {
        cluster.createIndex("items", "{\"settings\": {\"number_of_replicas\": 0}}");
        String primary = cluster.primaryOf("items", 0);
        String router = otherThan(primary);

        cluster.pause(router);
        Thread.sleep(30_000);
        List<CompletableFuture<TestCluster.Response>> old = Stream.of(
                        List.of("PUT", "/items/_doc/1", "{\"line\": 1}"),
                        List.of("POST", "/items/_delete_by_query", "{\"query\": {\"match_all\": {}}}"),
                        List.of("PUT", "/missing/_doc/1", "{}"),
                        List.of("DELETE", "/items", ""))
                .map(call -> CompletableFuture.supplyAsync(
                        () -> cluster.callOn(router, call.get(0), call.get(1), call.get(2)),
                        Thread::startVirtualThread))
                .toList();
        cluster.callOn(primary, "PUT", "/items/_doc/1?refresh=true", "{\"line\": 2}")
                .ok();
        Thread.sleep(1_000);
        cluster.resume(router);

        assertThat(old.stream().map(CompletableFuture::join)).allSatisfy(answer -> {
            assertThat(answer.status()).isEqualTo(503);
            assertThat(answer.body()).contains("stood still");
        });
        assertThat(cluster.callOn(primary, "GET", "/items/_source/1", "")
                        .ok()
                        .path("line")
                        .asInt())
                .isEqualTo(2);
        assertThat(cluster.callOn(primary, "GET", "/missing", "").status()).isEqualTo(404);
        eventually(() -> assertThat(
                        cluster.callOn(router, "PUT", "/items/_doc/2", "{}").status())
                .isEqualTo(201));
    }
}
