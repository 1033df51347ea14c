package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.http.Vertxes;
import io.sluice.memory.MemoryBudget;
import io.sluice.metrics.Metrics;
import io.sluice.security.Role;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class SlowReaderTest {
    private static final int ANSWER_BYTES = 16 << 20;
    private static final int BYTES_A_SECOND = 16 << 10;

    @Test
    @EnabledOnOs(value = OS.LINUX, architectures = "amd64")
    void aSteadyReaderGetsItsWholeAnswerAndOneThatReadsNothingIsCutOff() throws Exception {
        Vertx vertx = Vertxes.start();
        Route large = Route.named("large", Role.READ)
                .on("GET", "/large")
                .to(_ -> CompletableFuture.completedFuture(RestResponse.json(200, new byte[ANSWER_BYTES])));
        var options = new RestServer.Options("127.0.0.1", 0, null, MemoryBudget.UNLIMITED);
        try (RestServer server = RestServer.start(vertx, options, List.of(large), Metrics.newRegistry(), () -> true);
                Socket steady = ask(server);
                Socket stalled = ask(server)) {
            int read = 0;
            for (int second = 0; second < 65; second++) {
                read += steady.getInputStream().readNBytes(BYTES_A_SECOND).length;
                Thread.sleep(1_000);
            }
            assertThat(stalled.getInputStream().readNBytes(ANSWER_BYTES).length).isLessThan(ANSWER_BYTES);
            assertThat(read + steady.getInputStream().readNBytes(ANSWER_BYTES - read).length)
                    .isEqualTo(ANSWER_BYTES);
        } finally {
            vertx.close().await();
        }
    }

    private static Socket ask(RestServer server) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
        socket.getOutputStream().write("GET /large HTTP/1.1\r\nHost: x\r\n\r\n".getBytes(StandardCharsets.UTF_8));
        return socket;
    }
}
