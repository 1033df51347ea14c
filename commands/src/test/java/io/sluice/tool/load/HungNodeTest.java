package io.sluice.tool.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.sluice.client.NodeOptions;
import io.sluice.tool.Connection;
import io.sluice.tool.Progress;
import io.sluice.tool.load.BulkSender.Action;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import picocli.CommandLine;

/** Two servers that apply what they are sent, of which one can hang with a request in hand. */
@Timeout(50)
class HungNodeTest {
    private final List<String> applied = new CopyOnWriteArrayList<>();
    private final AtomicReference<HttpServer> hung = new AtomicReference<>();
    private final CompletableFuture<Boolean> woken = new CompletableFuture<>();
    private final List<HttpServer> servers = List.of(server(), server());

    HungNodeTest() throws IOException {}

    @AfterEach
    void stop() {
        woken.complete(true);
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void aCommandAsksOnlyTheNodesThatAnswer() throws Exception {
        hung.set(servers.getFirst());
        try (Connection connection = connect()) {
            for (int call = 0; call < 20; call++)
                assertThat(connection.call("GET", "/_cluster/status").has("items"))
                        .isTrue();
        }
    }

    @Test
    void aLaterLineWaitsForTheTryThatAHungNodeHolds() throws Exception {
        try (Connection connection = connect()) {
            TriesInDoubt doubts = new TriesInDoubt(_ -> woken.complete(true));
            BulkSender sender = sender(new Tries(connection, Duration.ofMinutes(1)), doubts);
            sender.send(List.of(new Action(1, "a", "first")));
            sender.send(List.of(new Action(2, "b", "other")));
            assertThat(applied).containsExactly("first", "other");
            sender.send(List.of(new Action(3, "a", "last")));
            assertThat(applied).containsExactly("first", "other", "first", "last");
        }
    }

    @Test
    void aTryThatIsNeverAnsweredFailsTheLoad() {
        TriesInDoubt doubts = new TriesInDoubt(_ -> {});
        doubts.add(List.of(new Action(7, "a", ""), new Action(9, "b", "")), CompletableFuture.completedFuture(false));
        assertThatThrownBy(doubts::awaitAll).hasMessageContaining("from line 7 to line 9");
    }

    private static BulkSender sender(Tries tries, TriesInDoubt doubts) {
        return new BulkSender(tries, "items", tries.patience(), new LoadCounts(new Progress()), doubts);
    }

    private Connection connect() throws IOException {
        List<String> urls = servers.stream()
                .map(server -> "http://127.0.0.1:" + server.getAddress().getPort())
                .toList();
        return Connection.open(CommandLine.populateCommand(new NodeOptions(), "--url", String.join(",", urls)));
    }

    private HttpServer server() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", exchange -> serve(server, exchange));
        server.start();
        return server;
    }

    /** The server that gets the first bulk hangs. */
    private void serve(HttpServer server, HttpExchange exchange) throws IOException {
        String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
        if (!body.isEmpty()) hung.compareAndSet(null, server);
        if (server.equals(hung.get())) woken.join();
        if (!body.isEmpty()) applied.add(body);
        byte[] answer = "{\"items\":[{\"index\":{\"status\":201}}]}".getBytes(StandardCharsets.UTF_8);
        exchange.sendResponseHeaders(200, answer.length);
        try (exchange) {
            exchange.getResponseBody().write(answer);
        }
    }
}
