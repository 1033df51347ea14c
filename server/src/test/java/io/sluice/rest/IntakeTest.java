package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.http.Vertxes;
import io.sluice.memory.MemoryBudget;
import io.sluice.metrics.Metrics;
import io.sluice.security.Role;
import io.sluice.write.route.WriteRouter;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class IntakeTest {
    private static final long WAIT_MILLIS = 500;

    private final CompletableFuture<Boolean> slowBegan = new CompletableFuture<>();
    private final CompletableFuture<RestResponse> slowAnswer = new CompletableFuture<>();
    private final CompletableFuture<Arrival> dated = new CompletableFuture<>();

    private final List<Route> routes = List.of(
            Route.named("slow", Role.WRITE).on("POST", "/slow").to(_ -> {
                Vertx.currentContext().runOnContext(_ -> slowBegan.complete(true));
                return slowAnswer;
            }),
            Route.named("dated", Role.WRITE).on("POST", "/dated").to(request -> {
                dated.complete(request.arrival());
                return slowAnswer;
            }));

    @Test
    void aRequestAgesWhileItWaitsForItsTurnThoughMoreComesAfterIt() throws Exception {
        Vertx vertx = Vertxes.start();
        var options = new RestServer.Options("127.0.0.1", 0, null, MemoryBudget.UNLIMITED);
        try (RestServer server = RestServer.start(vertx, options, routes, Metrics.newRegistry(), () -> true);
                Socket client = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
            post(client, "/slow", "/dated");
            slowBegan.join();
            Thread.sleep(WAIT_MILLIS);
            post(client, "/slow");
            slowAnswer.complete(RestResponse.empty(200));

            Arrival arrival = dated.join();
            assertThat(arrival.age().leastMillis()).isGreaterThanOrEqualTo(WAIT_MILLIS);
            assertThat(arrival.deadline().leftMillis())
                    .isLessThanOrEqualTo(WriteRouter.MAX_WAIT.toMillis() - WAIT_MILLIS);
        } finally {
            vertx.close().await();
        }
    }

    private static void post(Socket client, String... paths) throws IOException {
        StringBuilder requests = new StringBuilder();
        for (String path : paths) requests.append("POST ").append(path).append(" HTTP/1.1\r\nHost: x\r\n\r\n");
        client.getOutputStream().write(requests.toString().getBytes(StandardCharsets.UTF_8));
    }
}
