package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.TestCluster;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Clients that keep connecting to a node while it starts. Each is refused or answered, and so knows what became of its request. */
final class RestartIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=1");

    @Test
    void aStartingNodeCutsOffNoConnection() throws InterruptedException {
        URI node = URI.create(cluster.url("node-1"));
        Set<String> outcomes = ConcurrentHashMap.newKeySet();
        for (int round = 0; round < 3; round++) {
            cluster.terminate("node-1");
            AtomicBoolean started = new AtomicBoolean();
            Runnable client = () -> {
                while (!started.get()) {
                    outcomes.add(ask(node));
                    LockSupport.parkNanos(500_000);
                }
            };
            List<Thread> clients = Stream.generate(() -> Thread.ofPlatform().start(client))
                    .limit(4)
                    .toList();
            try {
                cluster.start("node-1");
            } finally {
                started.set(true);
            }
            for (Thread thread : clients) thread.join();
        }
        assertThat(outcomes).containsExactlyInAnyOrder("refused", "HTTP/1.1");
    }

    private static String ask(URI node) {
        try (Socket socket = new Socket(node.getHost(), node.getPort())) {
            socket.getOutputStream()
                    .write("GET /_ready HTTP/1.1\r\nHost: here\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            return new String(socket.getInputStream().readNBytes(8), StandardCharsets.UTF_8);
        } catch (ConnectException _) {
            return "refused";
        } catch (IOException e) {
            return e.toString();
        }
    }
}
