package io.sluice.tool;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.client.NodeOptions;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.http.Vertxes;
import io.vertx.core.Vertx;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import picocli.CommandLine;

class SilentAnswerTest {
    @Test
    @Timeout(30)
    void anAnswerThatStopsHalfwayIsAFailure() throws Exception {
        Vertx vertx = Vertxes.start();
        int port = vertx.createHttpServer()
                .requestHandler(request -> {
                    if (request.path().equals("/")) request.response().end("{}");
                    else request.response().setChunked(true).write("{");
                })
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        try (Connection connection =
                Connection.open(CommandLine.populateCommand(new NodeOptions(), "--url", "http://127.0.0.1:" + port))) {
            Reply reply = connection
                    .client()
                    .call(Request.get("/half").within(Duration.ofSeconds(2)).atMostOnce());
            assertThat(reply.mayPass()).isTrue();
        } finally {
            vertx.close().await();
        }
    }
}
