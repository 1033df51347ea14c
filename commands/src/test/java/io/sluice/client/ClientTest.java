package io.sluice.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServer;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ClientTest {
    private static final Duration ANSWER_TIME = Duration.ofMillis(20);

    @Test
    void quickRequestsShareABoundedPoolAndSayHowLongTheyWaitedForIt() {
        Vertx vertx = Vertx.vertx();
        try {
            AtomicInteger connections = new AtomicInteger();
            HttpServer server = vertx.createHttpServer()
                    .connectionHandler(_ -> connections.incrementAndGet())
                    .requestHandler(request -> vertx.setTimer(
                            ANSWER_TIME.toMillis(), _ -> request.response().end()))
                    .listen(0, "127.0.0.1")
                    .await();
            Endpoint endpoint = new Endpoint(URI.create("http://127.0.0.1:" + server.actualPort()));
            Client client = Client.forQuickRequests(vertx, List.of(endpoint), new Access(null, null), 2);

            List<Reply> replies = vertx.timer(1)
                    .compose(_ -> Future.all(Stream.generate(() -> client.sendOnce(endpoint, Request.get("/")))
                            .limit(20)
                            .toList()))
                    .await()
                    .list();

            assertThat(replies).allMatch(Reply::ok);
            assertThat(connections).hasValueBetween(1, 2);
            assertThat(replies.getLast().connectionWaitNanos())
                    .isGreaterThan(ANSWER_TIME.multipliedBy(5).toNanos());
        } finally {
            vertx.close().await();
        }
    }
}
