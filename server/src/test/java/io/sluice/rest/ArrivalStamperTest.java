package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import io.sluice.http.VertxInternals;
import io.sluice.http.Vertxes;
import io.sluice.memory.MemoryBudget;
import io.sluice.metrics.Metrics;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.security.Role;
import io.sluice.write.route.RequestAge;
import io.sluice.write.route.WriteRouter;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class ArrivalStamperTest {
    private static final long WAIT_MILLIS = 500;
    private static final long ROUNDING_MILLIS = 25;

    private final CompletableFuture<Boolean> slowBegan = new CompletableFuture<>();
    private final CompletableFuture<RestResponse> slowAnswer = new CompletableFuture<>();
    private final CompletableFuture<Context> loopOfQuick = new CompletableFuture<>();
    private final CompletableFuture<RequestAge> ageInHandler = new CompletableFuture<>();
    private final CompletableFuture<Arrival> dated = new CompletableFuture<>();

    private final List<Route> routes = List.of(
            Route.named("slow", Role.WRITE).on("POST", "/slow").to(_ -> {
                Vertx.currentContext().runOnContext(_ -> slowBegan.complete(true));
                return slowAnswer;
            }),
            Route.named("quick", Role.WRITE).on("POST", "/quick").body().to(_ -> {
                loopOfQuick.complete(Vertx.currentContext());
                return CompletableFuture.completedFuture(RestResponse.empty(200));
            }),
            Route.named("dated", Role.WRITE).on("POST", "/dated").body().to(request -> {
                ageInHandler.complete(request.arrival().age());
                dated.complete(request.arrival());
                return slowAnswer;
            }));

    private final Vertx vertx = Vertxes.start();
    private final RestServer server = RestServer.start(
            vertx,
            new RestServer.Options("127.0.0.1", 0, null, MemoryBudget.UNLIMITED),
            routes,
            Metrics.newRegistry(),
            () -> true);

    ArrivalStamperTest() throws IOException {}

    @AfterEach
    void stop() {
        slowAnswer.complete(RestResponse.empty(200));
        server.close();
        vertx.close().await();
    }

    @Test
    void aRequestAgesWhileItWaitsForItsTurnThoughMoreComesAfterIt() throws Exception {
        try (Socket client = connect()) {
            send(client, post("/slow", "", 0) + post("/dated", "", 0));
            slowBegan.join();
            Thread.sleep(WAIT_MILLIS);
            send(client, post("/slow", "", 0));
            slowAnswer.complete(RestResponse.empty(200));

            Arrival arrival = dated.get(30, TimeUnit.SECONDS);
            assertThat(arrival.age().leastMillis()).isGreaterThanOrEqualTo(WAIT_MILLIS);
            assertThat(arrival.deadline().leftMillis())
                    .isLessThanOrEqualTo(WriteRouter.MAX_WAIT.toMillis() - WAIT_MILLIS);
        }
    }

    static Stream<Arguments> sendings() {
        String small = post("/dated", "", 2);
        return Stream.of(
                argumentSet("alone", small, ""),
                argumentSet("too large for the socket", post("/dated", "", 300_000), ""),
                argumentSet("behind one that is", post("/quick", "", 300_000) + small, ""),
                argumentSet(
                        "with a body that comes later",
                        post("/dated", "Expect: 100-continue\r\n", 2).replace("{}", ""),
                        "{}"),
                argumentSet("before an empty line", small, "\r\n"),
                argumentSet("with no body, before an empty line", post("/dated", "", 0), "\r\n"),
                argumentSet("before half a request", small, "POST /qui"));
    }

    /** The pause ends before a tick can be late. */
    @ParameterizedTest
    @MethodSource("sendings")
    @EnabledOnOs(OS.LINUX)
    void aRequestIsNeverOlderThanItsGreatestAge(String first, String later) throws Exception {
        CompletableFuture<Boolean> woken = stopLoops();
        try (Socket client = connect()) {
            assertAgesUntil(woken, 100, client, first, later);
        }
    }

    @ParameterizedTest
    @MethodSource("sendings")
    @EnabledOnOs(OS.LINUX)
    void aRequestAgesWhileItsConnectionWaitsToBeAccepted(String first, String later) throws Exception {
        CompletableFuture<Boolean> woken = stall(VertxInternals.acceptor(vertx));
        try (Socket client = connect()) {
            assertAgesUntil(woken, 2 * WAIT_MILLIS, client, first, later);
        }
    }

    /** Netty goes on with tasks for up to a second before it looks at its sockets, and the ticks among them are all on time. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aRequestAgesWhileItsLoopHasTimeOnlyForTasks() throws Exception {
        try (Socket client = connect()) {
            send(client, post("/quick", "", 2));
            assertThat(client.getInputStream().read()).isEqualTo('H');
            // By then its loop ticks at the pace for clients.
            Thread.sleep(2 * WAIT_MILLIS);
            CompletableFuture<Boolean> relieved = new CompletableFuture<>();
            CompletableFuture<Boolean> began = new CompletableFuture<>();
            keepBusy(loopOfQuick.join(), began, relieved);
            began.join();
            assertAgesUntil(relieved, WAIT_MILLIS, client, post("/dated", "", 300_000), "");
        }
    }

    private static void keepBusy(Context loop, CompletableFuture<Boolean> began, CompletableFuture<Boolean> relieved) {
        loop.runOnContext(_ -> {
            began.complete(true);
            if (!relieved.isDone()) keepBusy(loop, began, relieved);
        });
    }

    private void assertAgesUntil(
            CompletableFuture<Boolean> woken, long millis, Socket client, String first, String later) throws Exception {
        try {
            send(client, first);
            long sentNanos = System.nanoTime();
            Thread.sleep(millis);
            send(client, later);
            long waitedMillis = Duration.ofNanos(System.nanoTime() - sentNanos).toMillis();
            woken.complete(true);

            assertThat(ageInHandler.get(30, TimeUnit.SECONDS).mostMillis()).isGreaterThanOrEqualTo(waitedMillis);
        } finally {
            woken.complete(true);
        }
    }

    @Test
    void aLargeRequestIsYoungerThanTheAnswerThatItsClientWaitedFor() throws Exception {
        try (Socket client = connect()) {
            send(client, post("/slow", "", 0));
            slowBegan.join();
            CompletableFuture<Boolean> woken = stopLoops();
            Thread.sleep(WAIT_MILLIS * 2);
            woken.complete(true);
            Moment answered = Moment.now(Clock.SYSTEM);
            slowAnswer.complete(RestResponse.empty(200));
            assertThat(client.getInputStream().read()).isEqualTo('H');
            send(client, post("/dated", "", 300_000));

            assertThat(dated.get(30, TimeUnit.SECONDS).age().mostMillis())
                    .isLessThanOrEqualTo(answered.ageMillis() + ROUNDING_MILLIS);
        }
    }

    /** Until the result is completed. */
    private CompletableFuture<Boolean> stopLoops() {
        return stall(VertxInternals.eventLoops(vertx));
    }

    private static CompletableFuture<Boolean> stall(Iterable<? extends Executor> loops) {
        CompletableFuture<Boolean> woken = new CompletableFuture<>();
        for (Executor loop : loops) {
            CompletableFuture<Boolean> stopped = new CompletableFuture<>();
            loop.execute(() -> {
                stopped.complete(true);
                woken.join();
            });
            stopped.join();
        }
        return woken;
    }

    private Socket connect() throws IOException {
        Socket client = new Socket(InetAddress.getLoopbackAddress(), server.port());
        client.setSendBufferSize(1 << 20);
        client.setTcpNoDelay(true);
        return client;
    }

    private static String post(String path, String headers, int bodyBytes) {
        String body = bodyBytes == 0 ? "" : "{}" + " ".repeat(bodyBytes - 2);
        return "POST " + path + " HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\n" + headers
                + "Content-Length: " + bodyBytes + "\r\n\r\n" + body;
    }

    private static void send(Socket client, String bytes) throws IOException {
        client.getOutputStream().write(bytes.getBytes(StandardCharsets.UTF_8));
    }
}
