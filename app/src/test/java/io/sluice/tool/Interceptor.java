package io.sluice.tool;

import com.sun.net.httpserver.HttpServer;
import io.sluice.launch.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Passes requests on to a cluster one at a time, and does something just before the first whose path or body has a cue. */
final class Interceptor implements AutoCloseable {
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private volatile boolean acted;
    private volatile boolean hears = true;
    private final Map<String, TestCluster.Response> firstAnswers = new ConcurrentHashMap<>();

    Interceptor(TestCluster cluster, String cue, Runnable action) throws IOException {
        server.createContext("/", exchange -> {
            try (exchange) {
                String path = exchange.getRequestURI().toString();
                String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
                if (!acted && (path + body).contains(cue)) {
                    action.run();
                    acted = true;
                }
                TestCluster.Response answer = cluster.call(exchange.getRequestMethod(), path, body);
                firstAnswers.putIfAbsent(path, answer);
                if (!hears && path.contains("aliases") && !path.contains("local=false"))
                    answer = firstAnswers.get(path);
                exchange.sendResponseHeaders(answer.status(), 0);
                exchange.getResponseBody().write(answer.body().getBytes(StandardCharsets.UTF_8));
            }
        });
        server.start();
    }

    /** From now on it tells where a name leads as a node would that is told of no change, unless it is asked to read the catalog. */
    void hearOfNoChange() {
        hears = false;
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    boolean hasActed() {
        return acted;
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
