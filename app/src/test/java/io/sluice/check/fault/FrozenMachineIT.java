package io.sluice.check.fault;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.ClusterProcess;
import io.sluice.launch.TestCluster;
import io.sluice.launch.Tools;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A signal cannot stop a machine's clocks. To a node it is the same if all others go on by five minutes while it hears nothing from the store. */
final class FrozenMachineIT {
    @AutoClose
    static WallClocks clocks;

    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=2").adjusting(FrozenMachineIT::withSettableClock);

    @BeforeAll
    static void makeClocks(@TempDir Path folder) {
        clocks = new WallClocks(folder);
        try {
            var _ = clocks.environment("store");
        } catch (IllegalStateException noLibrary) {
            Tools.missing(noLibrary.getMessage());
        }
    }

    private static ClusterProcess withSettableClock(ClusterProcess member) {
        Map<String, String> environment = new HashMap<>(member.environment());
        environment.putAll(clocks.environment(member.name()));
        return new ClusterProcess(
                member.name(),
                member.role(),
                0,
                member.url(),
                member.dataDir(),
                member.log(),
                member.arguments(),
                environment);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteOnAConnectionFromBeforeTheFreezeOverwritesNoNewerOne(boolean knowsThePrimarysClock) throws Exception {
        cluster.createIndex("items", "{\"settings\": {\"number_of_replicas\": 0}}");
        String primary = cluster.primaryOf("items", 0);
        String frozen = primary.equals("node-1") ? "node-2" : "node-1";
        if (knowsThePrimarysClock) write(frozen, 1);

        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(),
                URI.create(cluster.url(frozen)).getPort())) {
            var answers = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
            send(socket, "HEAD /", "");
            assertThat(statusLineOf(answers)).startsWith("HTTP/1.1 200");
            // So the write is there before the store has told of the freeze.
            cluster.storeFaults("{\"clients\": [\"" + frozen + "\"], \"hold\": true}");
            List.of("store", primary).forEach(name -> clocks.set(name, 300));
            // They read their clocks' files once a second.
            Thread.sleep(2_100);
            write(primary, 3);
            send(socket, "PUT /items/_doc/1", "{\"price\": 2}");
            Thread.sleep(1_000);
            cluster.storeFaults("{}");

            assertThat(statusLineOf(answers)).startsWith("HTTP/1.1 503");
        }
        assertThat(cluster.callOn(primary, "GET", "/items/_source/1", "")
                        .ok()
                        .path("price")
                        .asInt())
                .isEqualTo(3);
        write(frozen, 4);
    }

    private void write(String node, int price) {
        eventually(() -> cluster.callOn(node, "PUT", "/items/_doc/1", "{\"price\": " + price + "}")
                .ok());
    }

    private static void send(Socket socket, String start, String body) throws IOException {
        socket.getOutputStream()
                .write((start + " HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nContent-Length: "
                                + body.length() + "\r\n\r\n" + body)
                        .getBytes(StandardCharsets.UTF_8));
    }

    /** It reads the other headers too. */
    private static String statusLineOf(BufferedReader answers) {
        return answers.lines().takeWhile(line -> !line.isEmpty()).toList().getFirst();
    }
}
