package io.sluice.indices;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.management.ThreadMXBean;
import io.sluice.access.Scope;
import io.sluice.catalog.IndexMetadata;
import io.sluice.http.Vertxes;
import io.sluice.json.Json;
import io.sluice.memory.MemoryBudget;
import io.sluice.metrics.Metrics;
import io.sluice.rest.RestResponse;
import io.sluice.rest.RestServer;
import io.sluice.rest.Route;
import io.sluice.security.Role;
import io.sluice.write.FakeCatalog;
import io.vertx.core.Vertx;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CatalogScanThreadsTest {
    @ParameterizedTest
    @ValueSource(ints = {10_000, 40_000})
    void theCallersThreadDoesNotGoOverTheAliases(int aliases) {
        IndexResolver resolver = among(aliases);
        IndexExpression all = IndexExpression.of(List.of("as*"), Scope.ALL);
        assertThat(resolver.resolve(all).join()).hasSize(1);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long before = threads.getCurrentThreadAllocatedBytes();
        CompletableFuture<List<IndexTarget>> found = resolver.resolve(all);
        long allocated = threads.getCurrentThreadAllocatedBytes() - before;

        assertThat(allocated).isLessThan(200_000);
        assertThat(found.join().getFirst().aliases()).hasSize(aliases);
    }

    @Test
    @Timeout(60)
    void norDoesTheThreadThatHasReadTheCatalogAgain() throws InterruptedException {
        FakeCatalog catalog = catalogOf(40_000);
        catalog.readable = new CompletableFuture<>();
        var found = new IndexResolver(catalog).resolve(IndexExpression.of(List.of("as*", "late"), Scope.ALL));
        while (catalog.readable.getNumberOfDependents() == 0) Thread.sleep(10);
        var _ = catalog.update(old -> old.with(
                new IndexMetadata("late", "u3", 0, 1, 0, 1000, Json.object(), Json.object(), 1, Json.object())));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long before = threads.getCurrentThreadAllocatedBytes();
        catalog.readable.complete(null);
        long allocated = threads.getCurrentThreadAllocatedBytes() - before;

        assertThat(allocated).isLessThan(1_000_000);
        assertThat(found.join()).hasSize(2);
    }

    @Test
    void aPlainNameOrASmallCatalogNeedsNoOtherThread() {
        assertThat(among(10_000).resolve(IndexExpression.of(List.of("as1"), Scope.ALL)))
                .isCompleted();
        assertThat(among(100).resolve(IndexExpression.of(List.of("as*"), Scope.ALL)))
                .isCompleted();
    }

    @Test
    void shortRequestsForMuchWorkLeaveTheEventLoop() throws Exception {
        Route.Handler threadName = _ -> CompletableFuture.completedFuture(
                RestResponse.text(Thread.currentThread().getName()));
        List<Route> routes = List.of(
                Route.named("plain", Role.READ).on("POST", "/_plain").body().to(threadName),
                Route.named("survey", Role.READ)
                        .on("POST", "/_survey")
                        .body()
                        .surveys()
                        .to(threadName));
        var options = new RestServer.Options("127.0.0.1", 0, null, new MemoryBudget(64 << 20)).lingering(Duration.ZERO);
        Vertx vertx = Vertxes.start();
        RestServer server = RestServer.start(vertx, options, routes, Metrics.newRegistry(), () -> true);
        try {
            assertThat(post(server, "/_survey", "{}")).startsWith("catalog-survey-");
            assertThat(post(server, "/_plain", "{\"exclude\" : \".*1.{9}\"}")).startsWith("http-worker-");
            assertThat(post(server, "/_plain", "{\"exclude\": [\"a\"]}")).doesNotContain("http-worker-");
            assertThat(post(server, "/_plain", "{\"inc\\u006Cude\":\"a.*\"}")).startsWith("http-worker-");
            assertThat(post(server, "/_plain", "{\"query\":\"caf\\u00e9\"}")).doesNotContain("http-worker-");
        } finally {
            server.close();
            vertx.close().await();
        }
    }

    private static String post(RestServer server, String path, String body) throws Exception {
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + path))
                    .header("Content-Type", "application/json")
                    .POST(HttpRequest.BodyPublishers.ofString(body))
                    .build();
            return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
        }
    }

    private static IndexResolver among(int count) {
        return new IndexResolver(catalogOf(count));
    }

    private static FakeCatalog catalogOf(int count) {
        ObjectNode aliases = Json.object();
        for (int n = 0; n < count; n++) aliases.putObject("as" + n);
        FakeCatalog catalog = new FakeCatalog(1, "{}");
        var _ = catalog.update(old ->
                old.with(new IndexMetadata("shop", "u2", 0, 1, 0, 1000, Json.object(), Json.object(), 1, aliases)));
        return catalog;
    }
}
