package io.sluice.launch;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.Json;
import io.sluice.security.Security;
import io.sluice.security.SecurityFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * A real cluster for a test, on free ports and the test's own classes. A static field gives one cluster to the class,
 * and an instance field one to each test:
 *
 * <pre>{@code @RegisterExtension static final TestCluster CLUSTER = new TestCluster("--nodes=4");}</pre>
 *
 * A failed test prints the end of every log. Nodes are named node-1, node-2 and so on, and the store is store.
 */
public final class TestCluster implements BeforeAllCallback, BeforeEachCallback, AfterEachCallback, AfterAllCallback {
    /** Only the quick compiler: tests are short, and may share two cores. */
    private static final List<String> DEFAULTS = List.of(
            "--nodes=3",
            "--heap=512m",
            "--processors=2",
            "--store-latency=none",
            "--node-arg=--warm-up-rounds=2",
            "--node-arg=--slow-start=2s",
            "--java-opts=-XX:TieredStopAtLevel=1");

    private static final Duration PATIENCE = Duration.ofSeconds(90);
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    public record Response(int status, String body) {
        public JsonNode json() {
            return Json.parse(body.getBytes(StandardCharsets.UTF_8));
        }

        /** The body of an answer that must be a success. */
        public JsonNode ok() {
            assertThat(status).as(body).isBetween(200, 299);
            return json();
        }
    }

    public interface Action {
        void run() throws Exception;
    }

    private final List<String> options = new ArrayList<>(DEFAULTS);
    private final Thread killOnExit =
            new Thread(() -> unchecked(() -> launcher().killAll()));
    private Path directory;
    private PortBlock ports;
    private boolean sharedByClass;
    private boolean secured;
    private UnaryOperator<ClusterProcess> adjust = UnaryOperator.identity();

    /** @param options of {@code sluice up}, which replace the defaults above */
    public TestCluster(String... options) {
        this.options.addAll(List.of(options));
    }

    /** One with TLS and passwords everywhere. Its own calls do not log in, so tests bring a client that does. */
    public static TestCluster secured(String... options) {
        TestCluster cluster = new TestCluster(options);
        cluster.secured = true;
        return cluster;
    }

    /** Changes how each member is run. */
    public TestCluster adjusting(UnaryOperator<ClusterProcess> change) {
        adjust = change;
        return this;
    }

    @Override
    public void beforeAll(ExtensionContext context) throws Exception {
        if (!sharedByClass) up();
        sharedByClass = true;
    }

    @Override
    public void beforeEach(ExtensionContext context) throws Exception {
        if (!sharedByClass) up();
    }

    @Override
    public void afterEach(ExtensionContext context) throws Exception {
        printLogsIfFailed(context);
        if (!sharedByClass) destroy();
    }

    @Override
    public void afterAll(ExtensionContext context) throws Exception {
        printLogsIfFailed(context);
        if (context.getRequiredTestClass().getEnclosingClass() == null) destroy();
    }

    private void up() throws Exception {
        directory = Files.createTempDirectory("sluice-test-");
        ports = PortBlock.reserve();
        options.add("--port=" + ports.first());
        if (secured)
            options.add("--security="
                    + SecurityFiles.generate(security().directory(), List.of()).directory());
        Runtime.getRuntime().addShutdownHook(killOnExit);
        launcher().up(ClusterOptions.parse(options), adjust);
    }

    private void destroy() throws Exception {
        launcher().killAll();
        Runtime.getRuntime().removeShutdownHook(killOnExit);
        ports.close();
        IOUtils.rm(directory);
    }

    private void printLogsIfFailed(ExtensionContext context) {
        if (context.getExecutionException().isEmpty() || !launcher().exists()) return;
        for (ClusterProcess member : launcher().members())
            System.err.printf("---- %s ----%n%s%n", member.name(), member.logTail(60));
    }

    /** Holds cluster.json, for commands that take {@code --dir} or {@code --cluster}. */
    public Path directory() {
        return directory;
    }

    public Security security() {
        return new Security(directory.resolve("security"));
    }

    public LocalCluster launcher() {
        return new LocalCluster(directory);
    }

    public List<String> nodeNames() {
        return launcher().nodes().stream().map(ClusterProcess::name).toList();
    }

    /** The first node that is running (or paused). */
    public String url() {
        return launcher().nodes().stream()
                .filter(node -> node.process().isPresent())
                .findFirst()
                .orElseThrow()
                .url();
    }

    public String url(String name) {
        return launcher().member(name).url();
    }

    public void kill(String name) {
        unchecked(() -> launcher().kill(name));
    }

    public void terminate(String name) {
        unchecked(() -> launcher().terminate(name));
    }

    public void pause(String name) {
        unchecked(() -> launcher().pause(name));
    }

    public void resume(String name) {
        unchecked(() -> launcher().resume(name));
    }

    /** Starts stopped members side by side, and returns once they are ready. */
    public void start(String... names) {
        for (String name : names) unchecked(() -> launcher().start(name));
        unchecked(() -> launcher().awaitReady(member -> List.of(names).contains(member.name())));
    }

    /** Empties a stopped member's disk. */
    public void wipe(String name) {
        unchecked(() -> IOUtils.rm(Path.of(launcher().member(name).dataDir())));
    }

    /** Replaces the store's injected faults. {@code {}} removes them. */
    public void storeFaults(String json) {
        Response response = callOn("store", "PUT", "/_admin/faults", json);
        assertThat(response.status()).as(response.body()).isBetween(200, 299);
    }

    public JsonNode storeStats() {
        return callOn("store", "GET", "/_admin/stats", "").ok();
    }

    public Response get(String path) {
        return call("GET", path, "");
    }

    /** Calls the node at {@link #url()}. An empty body sends none. */
    public Response call(String method, String path, String body) {
        return send(url(), method, path, body);
    }

    public Response callOn(String name, String method, String path, String body) {
        return send(url(name), method, path, body);
    }

    /** Creates an index and waits until all its copies serve. */
    public void createIndex(String name, String body) {
        call("PUT", "/" + name, body).ok();
        awaitGreen();
    }

    public void awaitGreen() {
        eventually(() ->
                assertThat(get("/_cluster/health").ok().path("status").asText()).isEqualTo("green"));
    }

    /** The nodes that hold a shard's started primary, or its started replicas. */
    public List<String> nodesHolding(String index, int shard, boolean primary) {
        return get("/_cat/shards/" + index + "?format=json")
                .ok()
                .valueStream()
                .filter(row -> row.path("shard").asInt() == shard
                        && row.path("state").asText().equals("STARTED"))
                .filter(row -> row.path("prirep").asText().equals(primary ? "p" : "r"))
                .map(row -> row.path("node").asText())
                .toList();
    }

    public String primaryOf(String index, int shard) {
        return nodesHolding(index, shard, true).getFirst();
    }

    private static Response send(String url, String method, String path, String body) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url + path.replace("|", "%7C")))
                .method(method, body.isEmpty() ? BodyPublishers.noBody() : BodyPublishers.ofString(body))
                .header("Content-Type", "application/json")
                .timeout(PATIENCE)
                .build();
        try {
            var response = HTTP.send(request, BodyHandlers.ofString());
            return new Response(response.statusCode(), response.body());
        } catch (IOException e) {
            throw new UncheckedIOException(method + " " + url + path, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }

    private static void unchecked(Action action) {
        try {
            action.run();
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }
}
