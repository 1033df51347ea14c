package io.sluice.tool;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.client.Access;
import io.sluice.client.Client;
import io.sluice.client.Endpoint;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.http.Vertxes;
import io.vertx.core.Vertx;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeadEndpointsTest {
    @Test
    void aCallFindsTheOneNodeThatRunsAndEndsIfNoneDoes() throws Exception {
        Vertx vertx = Vertxes.start();
        // It holds a port on which nothing listens.
        try (Socket dead = new Socket()) {
            dead.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            int live = vertx.createHttpServer()
                    .requestHandler(request -> request.response().end("{}"))
                    .listen(0, "127.0.0.1")
                    .await()
                    .actualPort();
            List<Endpoint> nodes = IntStream.range(0, 100)
                    .mapToObj(
                            i -> new Endpoint(URI.create("http://127.0.0.1:" + (i == 0 ? live : dead.getLocalPort()))))
                    .toList();
            assertThat(call(vertx, nodes).ok()).isTrue();
            assertThat(call(vertx, nodes.subList(1, 100)).status()).isEqualTo(Reply.UNREACHABLE);
        } finally {
            vertx.close().await();
        }
    }

    private static Reply call(Vertx vertx, List<Endpoint> nodes) {
        return new Client(vertx, nodes, new Access(null, null)).call(Request.get("/"));
    }
}
