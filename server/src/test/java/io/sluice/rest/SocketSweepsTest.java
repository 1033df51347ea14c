package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.sluice.http.Vertxes;
import io.sluice.memory.MemoryBudget;
import io.sluice.metrics.Metrics;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.security.Role;
import io.vertx.core.Vertx;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SocketSweepsTest {
    private static final long ROUNDING_MILLIS = 25;
    private static final int MOST_TRIES = 50;

    private final BlockingQueue<Arrival> dated = new LinkedBlockingQueue<>();
    private final List<Route> routes = List.of(
            Route.named("write", Role.WRITE)
                    .on("POST", "/write")
                    .params("refresh")
                    .body()
                    .to(_ -> ok()),
            Route.named("refresh", Role.WRITE).on("POST", "/_refresh").body().to(_ -> ok()),
            Route.named("dated", Role.WRITE).on("POST", "/dated").body().to(request -> {
                dated.add(request.arrival());
                return ok();
            }));

    private static CompletableFuture<RestResponse> ok() {
        return CompletableFuture.completedFuture(RestResponse.empty(200));
    }

    /** A starved thread rightly leaves the doubt, so it tries again. Without a sweep, every try leaves 70 ms of it. */
    @ParameterizedTest
    @ValueSource(strings = {"/write?refresh=true", "/write?refresh=wait_for", "/_refresh"})
    void aLargeRequestIsYoungerThanARefreshThatWasAnsweredOnAnotherConnection(String refresh) throws Exception {
        Vertx vertx = Vertxes.start();
        var options = new RestServer.Options("127.0.0.1", 0, null, MemoryBudget.UNLIMITED);
        try (var server = RestServer.start(vertx, options, routes, Metrics.newRegistry(), () -> true);
                var writes = HttpClient.newHttpClient();
                var deletions = HttpClient.newHttpClient()) {
            post(deletions, server, "/write", 0);
            long doubtMillis = Long.MAX_VALUE;
            for (int tries = 0; tries < MOST_TRIES && doubtMillis > ROUNDING_MILLIS; tries++) {
                Thread.sleep(100);
                Moment before = Moment.now(Clock.SYSTEM);
                post(writes, server, refresh, 0);
                post(deletions, server, "/dated", 60_000);
                Arrival arrival = dated.take();
                if (before.ageMillis() <= ROUNDING_MILLIS)
                    doubtMillis = arrival.age().mostMillis() - before.ageMillis();
            }
            assumeTrue(doubtMillis < Long.MAX_VALUE, "the machine was too slow to tell");
            assertThat(doubtMillis).isLessThanOrEqualTo(ROUNDING_MILLIS);
        } finally {
            vertx.close().await();
        }
    }

    private static void post(HttpClient client, RestServer server, String path, int padding) throws Exception {
        var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + path))
                .version(HttpClient.Version.HTTP_1_1)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString("{}" + " ".repeat(padding)));
        assertThat(client.send(request.build(), HttpResponse.BodyHandlers.discarding())
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void aThreadThatStandsStillProvesNothing() {
        List<Runnable> waiting = new ArrayList<>();
        SocketSweeps.Loop loop = new SocketSweeps().add(waiting::add);
        CompletableFuture<Void> done = loop.sweep();
        long askedBy = Clock.SYSTEM.millis();
        assertThat(loop.swept()).isNull();
        assertThat(done).isNotDone();

        while (Clock.SYSTEM.millis() == askedBy) Thread.onSpinWait();
        waiting.forEach(Runnable::run);
        assertThat(loop.swept().millis()).isLessThanOrEqualTo(askedBy);
        assertThat(done).isDone();
    }
}
