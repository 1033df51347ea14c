package io.sluice.rest;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.TestCluster;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A node wakes to find requests that their clients may have given up long ago. */
final class PausedRouterIT {
    private static final String DELETION = "/items/_delete_by_query";
    private static final String EVERYTHING = "{\"query\": {\"match_all\": {}}}";
    private static final int MAX_PAUSES = 20;

    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=2");

    @Test
    @EnabledOnOs(OS.LINUX)
    void aDeletionThatWaitedOutAShortPauseSparesWhatWasWrittenMeanwhile() throws Exception {
        cluster.createIndex("items", "{\"settings\": {\"number_of_replicas\": 0}}");
        // The socket cannot hold all of this one, so the kernel's date for it is too late.
        deleteDuringPause(EVERYTHING + " ".repeat(200_000));
        // On a slow machine a pause may be long enough for a refusal, which shows nothing of what a deletion spares.
        for (int pauses = 0; pauses < MAX_PAUSES; pauses++) {
            if (deleteDuringPause(EVERYTHING) == 200) return;
        }
        throw new AssertionError("the deletion was refused after each of " + MAX_PAUSES + " short pauses");
    }

    /** Checks what it has spared, and returns its status. */
    private int deleteDuringPause(String query) throws Exception {
        String primary = cluster.primaryOf("items", 0);
        String router = otherThan(primary);
        eventually(() -> cluster.callOn(router, "POST", DELETION + "?refresh=true", EVERYTHING)
                .ok());
        cluster.callOn(primary, "PUT", "/items/_doc/old?refresh=true", "{}").ok();
        int status = postDuringPause(
                router,
                DELETION,
                query,
                () -> cluster.callOn(primary, "PUT", "/items/_doc/new?refresh=true", "{}")
                        .ok());

        assertThat(status).isIn(200, 503);
        assertThat(cluster.callOn(primary, "GET", "/items/_doc/new", "").status())
                .isEqualTo(200);
        assertThat(cluster.callOn(primary, "GET", "/items/_doc/old", "").status())
                .isEqualTo(status == 200 ? 404 : 200);
        return status;
    }

    @Test
    void aDrainThatWaitedOutAPauseDoesNotUndoItsEnd() throws Exception {
        String healthy = cluster.get("/_cat/nodes?format=json")
                .ok()
                .valueStream()
                .filter(row -> row.path("cluster_manager").asText().equals("*"))
                .findFirst()
                .orElseThrow()
                .path("name")
                .asText();
        String paused = otherThan(healthy);
        String drain = "/_nodes/" + paused + "/_drain";
        int status = postDuringPause(paused, drain, "", () -> {
            Thread.sleep(2_500);
            eventually(() -> cluster.callOn(healthy, "DELETE", drain, "").ok());
        });

        assertThat(cluster.callOn(healthy, "GET", drain, "")
                        .ok()
                        .path("draining")
                        .asBoolean())
                .isFalse();
        assertThat(status).isEqualTo(503);
    }

    /** Returns the status of a request that lay in the node's socket from before {@code meanwhile} until after it. */
    private int postDuringPause(String node, String path, String body, TestCluster.Action meanwhile) throws Exception {
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), URI.create(cluster.url(node)).getPort())) {
            cluster.pause(node);
            socket.setSendBufferSize(1 << 20);
            socket.getOutputStream()
                    .write(("POST " + path + " HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\n"
                                    + "Content-Length: " + body.length() + "\r\n\r\n" + body)
                            .getBytes(StandardCharsets.UTF_8));
            meanwhile.run();
            cluster.resume(node);
            socket.getInputStream().skipNBytes("HTTP/1.1 ".length());
            return Integer.parseInt(new String(socket.getInputStream().readNBytes(3), StandardCharsets.UTF_8));
        }
    }

    private String otherThan(String node) {
        return cluster.nodeNames().stream()
                .filter(name -> !name.equals(node))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aBodyThatArrivedDuringAPauseIsNotCalledStalled() throws Exception {
        cluster.createIndex("items", "{\"settings\": {\"number_of_replicas\": 0}}");
        String router = otherThan(cluster.primaryOf("items", 0));
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(),
                URI.create(cluster.url(router)).getPort())) {
            var answers = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
            String head = String.join(
                    "\r\n",
                    "PUT /items/_doc/1 HTTP/1.1",
                    "Host: x",
                    "Content-Type: application/json",
                    "Content-Length: 2",
                    "Expect: 100-continue",
                    "\r\n");
            socket.getOutputStream().write(head.getBytes(StandardCharsets.UTF_8));
            assertThat(answers.readLine()).startsWith("HTTP/1.1 100");
            cluster.pause(router);
            Thread.sleep(500);
            socket.getOutputStream().write("{}".getBytes(StandardCharsets.UTF_8));
            Thread.sleep(31_000);
            cluster.resume(router);

            assertThat(answers.lines().filter(line -> line.startsWith("HTTP/")).findFirst())
                    .hasValueSatisfying(status -> assertThat(status).startsWith("HTTP/1.1 503"));
        }
    }

    @Test
    void writesThatWereWaitingForTheirIndexAreNotSentLate() throws InterruptedException {
        cluster.createIndex("items", "{\"settings\": {\"number_of_replicas\": 0}}");
        String primary = cluster.primaryOf("items", 0);
        String router = otherThan(primary);
        cluster.callOn(primary, "PUT", "/items/_doc/copied?refresh=true", "{\"line\": 1}")
                .ok();
        String reindex = "{\"source\": {\"index\": \"items\"}, \"dest\": {\"index\": \"new\"}}";
        cluster.storeFaults("{\"methods\": [\"PUT\"], \"keyPattern\": \"^catalog$\", \"hold\": true}");
        List<CompletableFuture<TestCluster.Response>> old = sendAll(
                router,
                List.of(List.of("PUT", "/new/_doc/put", "{\"line\": 1}"), List.of("POST", "/_reindex", reindex)));

        // The pause alone is shorter than a request's time.
        Thread.sleep(10_000);
        cluster.pause(router);
        cluster.storeFaults("{}");
        Thread.sleep(23_000);
        List<String> ids = List.of("put", "copied");
        for (String id : ids)
            eventually(() -> cluster.callOn(primary, "PUT", "/new/_doc/" + id, "{\"line\": 2}")
                    .ok());
        cluster.resume(router);

        assertThat(old.stream().map(CompletableFuture::join))
                .allSatisfy(answer -> assertThat(answer.status()).isGreaterThanOrEqualTo(500));
        for (String id : ids)
            assertThat(cluster.callOn(primary, "GET", "/new/_source/" + id, "")
                            .ok()
                            .path("line")
                            .asInt())
                    .isEqualTo(2);
    }

    /** Each call is a method, a path and a body. */
    private List<CompletableFuture<TestCluster.Response>> sendAll(String node, List<List<String>> calls) {
        return calls.stream()
                .map(call -> CompletableFuture.supplyAsync(
                        () -> cluster.callOn(node, call.get(0), call.get(1), call.get(2)), Thread::startVirtualThread))
                .toList();
    }

    @Test
    void itCarriesOutNoneOfThem() throws InterruptedException {
        cluster.createIndex("items", "{\"settings\": {\"number_of_replicas\": 0}}");
        String primary = cluster.primaryOf("items", 0);
        String router = otherThan(primary);

        cluster.pause(router);
        Thread.sleep(30_000);
        List<CompletableFuture<TestCluster.Response>> old = sendAll(
                router,
                List.of(
                        List.of("PUT", "/items/_doc/1", "{\"line\": 1}"),
                        List.of("POST", DELETION, EVERYTHING),
                        List.of("PUT", "/missing/_doc/1", "{}"),
                        List.of("DELETE", "/items", "")));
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
