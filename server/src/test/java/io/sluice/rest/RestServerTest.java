package io.sluice.rest;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.http.VertxInternals;
import io.sluice.http.Vertxes;
import io.sluice.json.Json;
import io.sluice.memory.MemoryBudget;
import io.sluice.metrics.Metrics;
import io.sluice.security.Role;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class RestServerTest {
    private static final int LARGEST_BODY_BYTES = 1 << 20;
    private static final MemoryBudget BUDGET = new MemoryBudget(LARGEST_BODY_BYTES / 4 * 15);
    private static final HttpClient HTTP = HttpClient.newHttpClient();
    private static final BlockingQueue<CompletableFuture<RestResponse>> HELD = new LinkedBlockingQueue<>();
    private static final AtomicBoolean READY = new AtomicBoolean();
    private static Vertx vertx;
    private static RestServer server;

    @BeforeAll
    static void start() throws IOException {
        vertx = Vertxes.start();
        List<Route> routes = List.of(
                Route.named("echo", Role.WRITE)
                        .on("PUT POST", "/{index}/_doc/{id}")
                        .params("routing")
                        .body()
                        .to(RestServerTest::echo),
                Route.named("search", Role.READ)
                        .on("GET POST HEAD", "/{index}/_search")
                        .body()
                        .to(request -> CompletableFuture.completedFuture(RestResponse.json(200, request.body()))),
                Route.named("mget", Role.READ)
                        .on("POST", "/_mget")
                        .body()
                        .failsByItem()
                        .to(request -> CompletableFuture.completedFuture(RestResponse.json(200, request.body()))),
                Route.named("hold_write", Role.WRITE)
                        .on("POST", "/_hold")
                        .body()
                        .to(_ -> hold()),
                Route.named("hold_read", Role.READ).on("GET", "/_hold").to(_ -> hold()));
        server = RestServer.start(
                vertx,
                new RestServer.Options("127.0.0.1", 0, null, BUDGET).lingering(Duration.ZERO),
                routes,
                Metrics.newRegistry(),
                READY::get);
    }

    @AfterAll
    static void stop() {
        server.close();
        vertx.close().await();
    }

    private static CompletableFuture<RestResponse> echo(RestRequest request) {
        ObjectNode seen = Json.MAPPER.valueToTree(request.params());
        return CompletableFuture.completedFuture(
                RestResponse.ok(seen.put("body", new String(request.body(), StandardCharsets.UTF_8))));
    }

    private static CompletableFuture<RestResponse> hold() {
        CompletableFuture<RestResponse> answer = new CompletableFuture<>();
        HELD.add(answer);
        return answer;
    }

    @Test
    void aServerThatHasStoppedListeningStillAnswersOnAnIdleConnection() throws Exception {
        var options = new RestServer.Options("127.0.0.1", 0, null, BUDGET).lingering(Duration.ofMinutes(1));
        RestServer stopping = RestServer.start(vertx, options, List.of(), Metrics.newRegistry(), () -> true);
        int port = stopping.port();
        Thread closer = Thread.ofPlatform().unstarted(stopping::close);
        try (Socket idle = new Socket(InetAddress.getLoopbackAddress(), port)) {
            assertThat(askIfReady(idle)).doesNotContainIgnoringCase("connection: close");
            closer.start();
            while (accepts(port)) Thread.sleep(20);
            assertThat(askIfReady(idle)).startsWith("HTTP/1.1 200").containsIgnoringCase("connection: close");
        }
        closer.join();
    }

    @Test
    void aConnectionThatWaitsForABusyEventLoopOutlastsThePort() throws Exception {
        Vertx oneLoop = Vertxes.start(new VertxOptions().setEventLoopPoolSize(1));
        var options = new RestServer.Options("127.0.0.1", 0, null, BUDGET).lingering(Duration.ofMinutes(1));
        RestServer stopping = RestServer.start(oneLoop, options, List.of(), Metrics.newRegistry(), () -> true);
        int port = stopping.port();
        try (Socket first = new Socket(InetAddress.getLoopbackAddress(), port)) {
            askIfReady(first);
        }
        CompletableFuture<Void> idleAgain = new CompletableFuture<>();
        oneLoop.runOnContext(_ -> idleAgain.join());
        Thread closer = Thread.ofPlatform().unstarted(stopping::close);
        try (Socket waiting = new Socket(InetAddress.getLoopbackAddress(), port)) {
            // Nothing shows when the accepting thread has taken it from the kernel.
            Thread.sleep(500);
            closer.start();
            for (int i = 0; i < 100 && accepts(port); i++) Thread.sleep(20);
            idleAgain.complete(null);
            assertThat(askIfReady(waiting)).startsWith("HTTP/1.1 200");
        }
        closer.join();
        oneLoop.close().await();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aConnectionInTheKernelsQueueOutlastsThePort() throws Exception {
        Vertx own = Vertxes.start();
        var options = new RestServer.Options("127.0.0.1", 0, null, BUDGET).lingering(Duration.ofMinutes(1));
        RestServer stopping = RestServer.start(own, options, List.of(), Metrics.newRegistry(), () -> true);
        int port = stopping.port();
        try (Socket first = new Socket(InetAddress.getLoopbackAddress(), port)) {
            askIfReady(first);
        }
        CompletableFuture<Void> held = new CompletableFuture<>();
        CompletableFuture<Void> acceptsAgain = new CompletableFuture<>();
        VertxInternals.acceptor(own).execute(() -> {
            held.complete(null);
            acceptsAgain.join();
        });
        held.join();
        // More than the accepting thread takes in one turn.
        List<Socket> queued = new ArrayList<>();
        for (int i = 0; i < 100; i++) queued.add(new Socket(InetAddress.getLoopbackAddress(), port));
        Thread closer = Thread.ofPlatform().start(stopping::close);
        for (int i = 0; i < 25 && accepts(port); i++) Thread.sleep(20);
        acceptsAgain.complete(null);
        for (Socket socket : queued) {
            try (socket) {
                assertThat(askIfReady(socket)).startsWith("HTTP/1.1 200");
            }
        }
        closer.join();
        own.close().await();
    }

    private static String askIfReady(Socket socket) throws IOException {
        socket.getOutputStream().write("GET /_ready HTTP/1.1\r\nHost: here\r\n\r\n".getBytes(StandardCharsets.UTF_8));
        StringBuilder answer = new StringBuilder();
        for (int next; (next = socket.getInputStream().read()) >= 0 && next != '}'; ) answer.append((char) next);
        return answer.toString();
    }

    private static boolean accepts(int port) {
        try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return true;
        } catch (IOException refused) {
            return false;
        }
    }

    @Test
    void anIdMayHoldSlashesPlusesAndAnyUnicode() throws Exception {
        JsonNode seen = json(send(request("PUT", "/items/_doc/a%2Fb+..%2F%F0%9F%8C%B7?routing=x+y%26z", "{}")));
        assertThat(seen.path("id").asText()).isEqualTo("a/b+../🌷");
        assertThat(seen.path("routing").asText()).isEqualTo("x y&z");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            PUT; /items/_doc/1?rooting=a; {}; 400; unrecognized parameter: [rooting]
            PUT; /items/_doc/1?routing=a&routing=b; {}; 400; [routing] is given twice
            PUT; /items/_doc/%FF; {}; 400; not percent-encoded UTF-8
            PUT; /items/_doc/1?pretty=maybe; {}; 400; only [true] or [false]
            PUT; /items/_doc/1?format=yaml; {}; 400; format [yaml]
            PUT; /items/_doc/1?source=1&source_content_type=application/json; ''; 400; parameter [source]
            GET; /_tasks/_search; ''; 400; no handler found for uri [/_tasks/_search]
            DELETE; /items/_doc/1; ''; 405; allowed: [POST, PUT]
            GET; /_hold; {}; 400; does not support having a body
            """)
    void aBadRequestIsRefusedByNameInOpenSearchsShape(
            String method, String path, String body, int status, String reason) throws Exception {
        HttpResponse<String> response = send(request(method, path, body));
        assertThat(response.statusCode()).isEqualTo(status);
        assertThat(response.headers().firstValue("Content-Type")).hasValue(RestResponse.JSON);
        assertThat(json(response).path("status").asInt()).isEqualTo(status);
        assertThat(json(response).at("/error/root_cause/0/reason").asText()).contains(reason);
        assertThat(HELD).isEmpty();
    }

    @Test
    void aBodyThatABrowserFormCouldSendIsRefused() throws Exception {
        assertThat(send(request("POST", "/items/_doc/1", "{}").setHeader("Content-Type", "text/plain"))
                        .statusCode())
                .isEqualTo(406);
        assertThat(send(request("POST", "/items/_doc/1", "{}")
                                .setHeader("Content-Type", "application/x-ndjson; charset=utf-8"))
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void aChunkedGzippedBodyWithAByteOrderMarkArrivesAsItsText() throws Exception {
        String text = "{\"a\":\"" + "é".repeat(50_000) + "\"}";
        byte[] compressed = gzip("\uFEFF" + text);
        HttpRequest.Builder request = request("POST", "/items/_doc/1", "")
                .header("Content-Encoding", "gzip")
                .expectContinue(true)
                .POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(compressed)));
        assertThat(json(send(request)).path("body").asText()).isEqualTo(text);
    }

    @Test
    void everyMemberOfAGzippedBodyMustBeWhole() throws Exception {
        byte[] first = gzip("{\"a\":");
        byte[] second = gzip("1}");
        byte[] both = Arrays.copyOf(first, first.length + second.length);
        System.arraycopy(second, 0, both, first.length, second.length);
        assertThat(json(send(gzipped(both))).path("body").asText()).isEqualTo("{\"a\":1}");
        assertThat(send(gzipped(Arrays.copyOf(both, both.length + 512))).statusCode())
                .as("padded")
                .isEqualTo(200);
        for (int length = first.length + 1; length < both.length; length++)
            assertThat(send(gzipped(Arrays.copyOf(both, length))).body()).contains("not valid gzip");
    }

    @Test
    void anAnswerIsGzippedOnRequest() throws Exception {
        byte[] answer = HTTP.send(
                        request("POST", "/items/_search", "{\"a\":1}")
                                .header("Accept-Encoding", "gzip")
                                .build(),
                        BodyHandlers.ofByteArray())
                .body();
        assertThat(new GZIPInputStream(new ByteArrayInputStream(answer))).hasContent("{\"a\":1}");
    }

    @Test
    void theSizeLimitCountsDecompressedBytes() throws Exception {
        String tooLarge = " ".repeat(LARGEST_BODY_BYTES + 1);
        assertThat(send(request("POST", "/items/_doc/1", tooLarge)).statusCode())
                .isEqualTo(413);
        assertThat(send(gzipped(gzip(tooLarge))).statusCode()).isEqualTo(413);
        assertThat(send(gzipped(Arrays.copyOf(gzip(tooLarge), 30))).body()).contains("not valid gzip");
        assertThat(send(gzipped(Arrays.copyOf(gzip("{}"), gzip("{}").length - 4)))
                        .body())
                .contains("its end is missing");
        assertThat(send(request("POST", "/items/_doc/1", " ".repeat(LARGEST_BODY_BYTES)))
                        .statusCode())
                .as("refusals give their share back")
                .isEqualTo(200);
    }

    @Test
    void aFullBudgetRefusesLargeBodiesButNotSmallOnes() throws Exception {
        String large = " ".repeat(LARGEST_BODY_BYTES);
        CompletableFuture<HttpResponse<String>> first =
                HTTP.sendAsync(request("POST", "/_hold", large).build(), BodyHandlers.ofString());
        CompletableFuture<RestResponse> held = HELD.take();
        assertThat(send(request("POST", "/items/_doc/1", large)).statusCode()).isEqualTo(429);
        assertThat(send(request("POST", "/items/_search", "{}")).statusCode()).isEqualTo(200);
        held.complete(RestResponse.empty(200));
        first.join();
        assertThat(send(request("POST", "/items/_doc/1", large)).statusCode()).isEqualTo(200);
    }

    @Test
    void aClientThatLeavesCancelsItsSearch() throws Exception {
        CompletableFuture<RestResponse> held;
        try (Socket _ = open("GET /_hold HTTP/1.1\r\nHost: x\r\n\r\n")) {
            held = HELD.take();
        }
        assertThatThrownBy(held::join).isInstanceOf(CancellationException.class);
    }

    @Test
    void aClientThatLeavesHalfwayThroughABodyGivesItsShareBack() throws Exception {
        try (Socket _ =
                open("POST /_hold HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nContent-Length: 9000\r\n\r\n"
                        + " ".repeat(500))) {
            eventually(() -> assertThat(BUDGET.usedBytes()).isGreaterThan(1_000));
        }
        eventually(() -> assertThat(BUDGET.usedBytes()).isZero());
        assertThat(HELD).isEmpty();
    }

    @Test
    void anAnswerCountsUntilItsClientHasReadItOrLeft() throws Exception {
        int bytes = 30 << 20;
        try (Socket reader = open(
                "POST /_hold HTTP/1.1\r\nHost: x\r\n\r\nGET /_ready HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n")) {
            HELD.take().complete(RestResponse.json(200, new byte[bytes]));
            eventually(() -> assertThat(BUDGET.usedBytes()).isGreaterThan(bytes));
            assertThat(send(request("POST", "/items/_search", "{}")).statusCode())
                    .isEqualTo(429);

            byte[] answers = reader.getInputStream().readAllBytes();
            assertThat(new String(answers, bytes, answers.length - bytes, StandardCharsets.UTF_8))
                    .as("the request behind it")
                    .contains("\"ready\"");
            eventually(() -> assertThat(BUDGET.usedBytes()).isZero());
        }
        try (Socket _ = open("POST /_hold HTTP/1.1\r\nHost: x\r\n\r\n")) {
            HELD.take().complete(RestResponse.json(200, new byte[bytes]));
            eventually(() -> assertThat(BUDGET.usedBytes()).isGreaterThan(bytes));
        }
        eventually(() -> assertThat(BUDGET.usedBytes()).isZero());
    }

    @Test
    void anAnswerThatDoesNotFitIsRefusedOnlyIfNothingWasChanged() throws Exception {
        byte[] answer = ("{\"a\":[" + "{},".repeat(100_000) + "{}],\"b\":1}").getBytes(StandardCharsets.UTF_8);
        for (String method : List.of("GET", "POST")) {
            var response =
                    HTTP.sendAsync(request(method, "/_hold?filter_path=b", "").build(), BodyHandlers.ofString());
            HELD.take().complete(RestResponse.json(200, answer));
            assertThat(response.join().statusCode()).isEqualTo(method.equals("GET") ? 413 : 200);
        }
    }

    @Test
    void aRefusalComesBeforeTheClientIsToldToContinue() throws Exception {
        try (Socket socket =
                open("POST /_hold HTTP/1.1\r\nHost: x\r\nExpect: 100-continue\r\nContent-Length: 999999999\r\n\r\n")) {
            List<String> lines = new BufferedReader(
                            new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8))
                    .lines()
                    .toList();
            assertThat(lines.getFirst()).startsWith("HTTP/1.1 413");
        }
    }

    @Test
    void aFailedLastCheckReplacesTheAnswerEvenWhenItIsFiltered() throws Exception {
        CompletableFuture<HttpResponse<String>> response =
                HTTP.sendAsync(request("GET", "/_hold?filter_path=hits", "").build(), BodyHandlers.ofString());
        HELD.take().complete(RestResponse.ok(Json.object().put("hits", 1)).withLastCheck(() -> {
            throw new SluiceException(503, "no_shard_available_action_exception", "too old");
        }));
        assertThat(response.join().statusCode()).isEqualTo(503);
        assertThat(json(response.join()).at("/error/reason").asText()).isEqualTo("too old");
    }

    @Test
    void aReplacementIsCheckedAndFilteredLikeTheFirstAnswer() throws Exception {
        CompletableFuture<HttpResponse<String>> response =
                HTTP.sendAsync(request("GET", "/_hold?filter_path=hits", "").build(), BodyHandlers.ofString());
        RestResponse third = RestResponse.ok(Json.object().put("took", 1).put("hits", 3));
        RestResponse second = RestResponse.ok(Json.object().put("hits", 2))
                .withLastCheck(() -> CompletableFuture.completedFuture(third));
        HELD.take()
                .complete(RestResponse.ok(Json.object().put("hits", 1))
                        .withLastCheck(() -> CompletableFuture.completedFuture(second)));
        assertThat(response.join().body()).isEqualTo("{\"hits\":3}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            took; {"took":1.10}
            hits.id; {"hits":[{"id":1},{"id":2}]}
            **.price; {"hits":[{"doc":{"price":5}}]}
            h*.doc.**; {"hits":[{"doc":{"price":5,"tags":[]}}]}
            hits,-**.id; {"hits":[{"doc":{"price":5,"tags":[]}}]}
            -hits; {"took":1.10}
            took.nothing; {}
            """)
    void filterPathKeepsAndDrops(String filter, String expected) throws Exception {
        String answer = "{\"took\":1.10,\"hits\":[{\"id\":1,\"doc\":{\"price\":5,\"tags\":[]}},{\"id\":2}]}";
        assertThat(send(request("POST", "/items/_search?filter_path=" + filter, answer))
                        .body())
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"1e-9999999999", "1E5", "-0.0", "123456789012345678901234567890"})
    void aReshapedAnswerKeepsItsNumbersAsTheyAreWritten(String number) throws Exception {
        String answer = "{\"n\":" + number + "}";
        assertThat(send(request("POST", "/items/_search?filter_path=n", answer)).body())
                .isEqualTo(answer);
        assertThat(send(request("POST", "/items/_search?pretty", answer)).body())
                .isEqualToIgnoringWhitespace(answer);
    }

    @Test
    void errorTraceAddsToFailedItemsAndLeavesADocumentThatLooksLikeThemAlone() throws Exception {
        String answer = "{\"docs\": [{\"error\": {\"type\": \"some_exception\", \"reason\": \"why\"}}]}";

        assertThat(json(send(request("POST", "/_mget?error_trace=true", answer)))
                        .at("/docs/0/error/stack_trace")
                        .asText())
                .isEqualTo("SomeException[why]");
        assertThat(send(request("POST", "/items/_search?error_trace=true", answer))
                        .body())
                .isEqualTo(answer);
    }

    @Test
    void theSourceParameterStandsForABodyAndHeadGetsNone() throws Exception {
        String path = "/items/_search?source=%7B%22a%22:1%7D&source_content_type=application/json&pretty";
        assertThat(send(request("GET", path, "")).body()).isEqualTo("{\n  \"a\" : 1\n}\n");
        assertThat(send(request("HEAD", path, "")).body()).isEmpty();
    }

    @Test
    void readinessFollowsItsSupplierAndRequestsAreCounted() throws Exception {
        assertThat(send(request("GET", "/_ready", "")).statusCode()).isEqualTo(503);
        READY.set(true);
        assertThat(send(request("GET", "/_ready", "")).statusCode()).isEqualTo(200);
        send(request("GET", "/items/_search", ""));
        assertThat(metrics()).contains("sluice_http_requests_seconds_count{route=\"search\",status=\"200\"}");
    }

    private static HttpRequest.Builder request(String method, String path, String body) {
        return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + path))
                .header("Content-Type", "application/json")
                .method(method, BodyPublishers.ofString(body));
    }

    private static HttpRequest.Builder gzipped(byte[] body) {
        return request("POST", "/items/_doc/1", "")
                .header("Content-Encoding", "gzip")
                .POST(BodyPublishers.ofByteArray(body));
    }

    private static HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
        return HTTP.send(request.build(), BodyHandlers.ofString());
    }

    private static String metrics() throws Exception {
        return send(request("GET", "/_metrics", "")).body();
    }

    private static Socket open(String request) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
        socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    private static JsonNode json(HttpResponse<String> response) throws IOException {
        return Json.MAPPER.readTree(response.body());
    }

    private static byte[] gzip(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(StandardCharsets.UTF_8));
        }
        return bytes.toByteArray();
    }
}
