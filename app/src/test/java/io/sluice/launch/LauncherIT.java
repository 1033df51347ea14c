package io.sluice.launch;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherIT {
    @TempDir
    Path temporary;

    private String directory;
    private PortBlock ports;
    private LocalCluster cluster;

    @BeforeEach
    void reserve() throws IOException {
        directory = temporary.resolve("a cluster").toString();
        cluster = new LocalCluster(Path.of(directory));
        ports = PortBlock.reserve();
    }

    @AfterEach
    void release() throws Exception {
        cluster.killAll();
        ports.close();
    }

    @Test
    void processesOutliveUpComeBackWithStartAndEndWithDown() throws Exception {
        up().succeeded();
        JsonNode listed = Json.parse(Files.readAllBytes(Path.of(directory, "cluster.json")))
                .path("processes");
        assertThat(listed.findValuesAsText("role")).containsExactly("store", "node");
        assertThat(listed.findValuesAsText("dataDir")).allMatch(path -> path.startsWith(directory + "/"));
        assertThat(cluster.member("node-1").port()).isEqualTo(ports.first());
        assertThat(cluster.members()).allMatch(Processes::isReady);
        assertThat(up().failure()).contains("a cluster is running");
        assertThat(Script.run("start", "--dir", directory, "node-1").failure()).contains("already running");
        assertThat(Script.run("start", "--dir", directory, "node-9").failure()).contains("there are [store, node-1]");

        cluster.member("node-1").process().orElseThrow().destroyForcibly();
        Script.run("start", "--dir", directory, "node-1").succeeded();
        assertThat(cluster.member("node-1"))
                .matches(Processes::listens)
                .matches(node -> node.process().isPresent());

        cluster.pause("node-1");
        Script.run("down", "--dir", directory).succeeded();
        assertThat(cluster.members())
                .noneMatch(Processes::listens)
                .allMatch(member -> member.process().isEmpty());
    }

    @Test
    void aFailedStartShowsItsCauseAndLeavesNothingRunning() {
        assertThat(up("--node-arg=--no-such-option").failure())
                .contains("node-1 ended while starting", "--no-such-option");
        assertThat(cluster.members()).allMatch(member -> member.process().isEmpty());
    }

    @Test
    void aCollectorInTheJavaOptionsReplacesTheScripts() {
        up("--java-opts=-XX:+UseParallelGC -Xlog:gc").succeeded();

        assertThat(Path.of(cluster.member("node-1").log())).content().contains("Using Parallel");
    }

    @Test
    void mistakesGetOneLine() throws IOException {
        try (var _ = Ports.listen(ports.first())) {
            assertThat(up().failure()).hasLineCount(1).contains("port " + ports.first() + " is in use");
        }
        assertThat(Script.run("down", "--dir", directory).failure())
                .hasLineCount(1)
                .contains("no cluster in");
        assertThat(Script.run("bench", "--duration", "soon").failure())
                .hasLineCount(1)
                .contains("'soon' is not a duration");
        Script mistake = Script.run("verify", "--cluster", directory, "--rps=0");
        assertThat(mistake.failure()).hasLineCount(1).contains("--rps must be at least 1");
        assertThat(mistake.exitCode()).isEqualTo(2);
    }

    @Test
    void aPidThatAnotherProgramNowHasIsLeftAlone() {
        ClusterProcess stale = memberAt(ProcessHandle.current().pid(), directory);

        assertThat(stale.process()).isEmpty();
    }

    @Test
    void aPidThatAMemberWithALongerNameNowHasIsLeftAlone() throws IOException {
        Process tenth =
                new ProcessBuilder("bash", "-c", "read -r", "--dir", directory + "/node-10", "--port=1").start();
        try {
            assertThat(memberAt(tenth.pid(), directory + "/node-10").process()).isPresent();
            assertThat(memberAt(tenth.pid(), directory + "/node-1").process()).isEmpty();
        } finally {
            tenth.destroy();
        }
    }

    private static ClusterProcess memberAt(long pid, String dataDir) {
        return new ClusterProcess("node", ClusterProcess.Role.NODE, pid, "", dataDir, "", List.of(), Map.of());
    }

    private Script up(String... more) {
        Stream<String> usual = Stream.of("up", "--dir", directory, "--nodes=1", "--port=" + ports.first());
        return Script.run(Stream.concat(usual, Stream.of(more)).toArray(String[]::new));
    }
}
