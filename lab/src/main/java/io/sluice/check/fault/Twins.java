package io.sluice.check.fault;

import io.sluice.check.load.Http;
import io.sluice.launch.ClusterProcess;
import io.sluice.launch.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Starts a second process under a node's name, with another address and an empty disk, as an orchestrator would. */
final class Twins {
    private static final Duration START_PATIENCE = Duration.ofSeconds(30);

    private final Path directory;
    private final Network network;
    private final Map<String, LocalCluster> running = new ConcurrentHashMap<>();
    private final AtomicInteger started = new AtomicInteger();

    Twins(Path directory, Network network) {
        this.directory = directory;
        this.network = network;
    }

    /** Waits a while for it to be ready, which other faults may prevent. Says what it did. */
    String start(ClusterProcess node) throws IOException, InterruptedException {
        String label = node.name() + "-twin-" + started.incrementAndGet();
        Path home = directory.resolve("data").resolve(label);
        String dataDir = home.resolve("disk").toString();
        int port = freePort();
        int transportPort = freePort();
        List<String> arguments = new ArrayList<>(node.arguments());
        Map.of("--dir", dataDir, "--port", "" + port, "--transport-port", "" + transportPort)
                .forEach((option, value) -> arguments.set(arguments.indexOf(option) + 1, value));
        arguments.removeIf(argument -> argument.startsWith("--advertise="));
        arguments.add("--advertise=" + network.proxy(node.name(), transportPort, null));
        // It is on another machine, so it has neither the node's clock nor its small disk.
        Map<String, String> environment = new HashMap<>(node.environment());
        environment.keySet().removeIf(variable -> !variable.startsWith("SLUICE_"));
        String log = Path.of(node.log()).resolveSibling(label + ".log").toString();

        LocalCluster twin = new LocalCluster(home);
        twin.define(List.of(new ClusterProcess(
                node.name(), node.role(), 0, "http://127.0.0.1:" + port, dataDir, log, arguments, environment)));
        running.put(node.name(), twin);
        Http http = new Http(label, twin.launch(node.name()).url(), Duration.ofSeconds(1));
        Instant deadline = Instant.now().plus(START_PATIENCE);
        while (!http.get("/_ready").ok()) {
            if (Instant.now().isAfter(deadline)) return label + " was not ready. ";
            Thread.sleep(200);
        }
        return label + " took its place. ";
    }

    void kill(String name) throws IOException, InterruptedException {
        LocalCluster twin = running.remove(name);
        if (twin != null) twin.killAll();
    }

    void killAll() throws IOException, InterruptedException {
        for (String name : running.keySet()) kill(name);
    }

    private static int freePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            return socket.getLocalPort();
        }
    }
}
