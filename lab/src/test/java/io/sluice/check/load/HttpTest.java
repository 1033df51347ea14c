package io.sluice.check.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.sluice.check.history.Event;
import io.sluice.launch.PortBlock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpTest {
    /** So that no other process listens on the port once it is closed. */
    @AutoClose
    private final PortBlock ports = PortBlock.reserve();

    HttpTest() throws IOException {}

    /** Nobody reads their answers, so no run would notice if they were malformed. */
    @Test
    void spelledRequestsCanBePipelined() throws IOException, InterruptedException {
        BlockingQueue<String> received = new LinkedBlockingQueue<>();
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.first()), 1);
        server.createContext("/", exchange -> {
            try (exchange) {
                String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
                received.add(exchange.getRequestURI() + " "
                        + exchange.getRequestHeaders().get("Extra") + " " + body);
                exchange.sendResponseHeaders(200, -1);
            }
        });
        server.start();
        Http http = new Http("node", "http://127.0.0.1:" + ports.first());
        try (Socket connection = http.connect()) {
            String both = http.spell("POST /a", List.of(), "{}") + http.spell("POST /b?c", List.of("Extra: 1"), "[]");
            connection.getOutputStream().write(both.getBytes(StandardCharsets.UTF_8));
            assertThat(List.of(received.take(), received.take())).containsExactly("/a null {}", "/b?c [1] []");
        } finally {
            server.stop(0);
        }
    }

    @Test
    void anAnswerThatStopsHalfwayIsInDoubtAndARefusedConnectionIsNot() throws IOException {
        Http http;
        try (ServerSocket server = new ServerSocket(ports.first(), 1, InetAddress.getLoopbackAddress())) {
            http = new Http("node", "http://127.0.0.1:" + server.getLocalPort(), Duration.ofSeconds(2));
            var answer = CompletableFuture.supplyAsync(() -> http.get("/"));
            try (Socket socket = server.accept()) {
                assertThat(socket.getInputStream().read()).isPositive();
                socket.getOutputStream()
                        .write("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n{".getBytes(StandardCharsets.UTF_8));
                assertThat(answer.join().call().status()).isEqualTo(Event.NO_ANSWER);
            }
        }
        assertThat(http.get("/").call().status()).isEqualTo(Event.NOT_SENT);
    }
}
