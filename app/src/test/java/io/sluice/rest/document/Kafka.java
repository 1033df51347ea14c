package io.sluice.rest.document;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.launch.PortBlock;
import io.sluice.launch.Tools;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;

/** A real broker, a producer and a Connect worker, each in a process of its own. */
final class Kafka implements Closeable {
    private static final Path JARS = Path.of(".tools/kafka").toAbsolutePath();

    /** A folder of Connect's plugins that has the recipe's connector. Without it, {@code StrictSink} stands in. */
    private static final @Nullable String PLUGINS = System.getProperty("kafka.plugins");

    private final Path folder;
    private final PortBlock ports;
    private final List<Process> processes = new ArrayList<>();

    Kafka(Path folder) throws IOException {
        if (!Files.isDirectory(JARS)) Tools.missing("Kafka is not installed; .ci/run installs it");
        this.folder = folder;
        this.ports = PortBlock.reserve();
    }

    private String broker() {
        return "127.0.0.1:" + ports.first();
    }

    private String connect() {
        return "http://127.0.0.1:" + (ports.first() + 2);
    }

    void startBroker() throws IOException, InterruptedException {
        String settings =
                write("broker.properties", """
                process.roles=broker,controller
                node.id=1
                controller.quorum.voters=1@127.0.0.1:%2$d
                listeners=PLAINTEXT://%1$s,CONTROLLER://127.0.0.1:%2$d
                controller.listener.names=CONTROLLER
                log.dirs=%3$s
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                group.initial.rebalance.delay.ms=0
                """.formatted(broker(), ports.first() + 1, folder.resolve("topics")));
        assertThat(start("kafka.tools.StorageTool", "format", "-t", "c2x1aWNlLWthZmthLXRlcw", "-c", settings)
                        .waitFor())
                .isZero();
        start("kafka.Kafka", settings);
    }

    /** Each line is a key, a tab, and a value or {@code null}. */
    BufferedWriter startProducer(String topic) throws IOException {
        return start(
                        "org.apache.kafka.tools.ConsoleProducer",
                        "--bootstrap-server=" + broker(),
                        "--topic=" + topic,
                        "--max-block-ms=120000",
                        "--timeout=10",
                        "--property=parse.key=true",
                        "--property=null.marker=null")
                .outputWriter();
    }

    void startConnector(String name, ObjectNode settings) throws IOException {
        if (PLUGINS == null) {
            compileStandIn();
            settings.put("connector.class", "StrictSink");
        }
        String worker = write("connect.properties", """
                bootstrap.servers=%s
                listeners=%s
                key.converter=org.apache.kafka.connect.storage.StringConverter
                value.converter=org.apache.kafka.connect.storage.StringConverter
                offset.storage.file.filename=%s
                plugin.discovery=service_load
                %s
                """.formatted(
                broker(), connect(), folder.resolve("offsets"), PLUGINS == null ? "" : "plugin.path=" + PLUGINS));
        start(
                "org.apache.kafka.connect.cli.ConnectStandalone",
                worker,
                write(name + ".json", settings.put("name", name).toString()));
    }

    private void compileStandIn() throws IOException {
        List<String> arguments = new ArrayList<>(List.of("-proc:none", "-d", folder.toString(), "-cp"));
        try (var jars = Files.list(JARS)) {
            arguments.add(String.join(":", jars.map(Path::toString).toList()));
        }
        arguments.add("app/kafka/StrictSink.java");
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new)))
                .isZero();
        Files.createDirectories(folder.resolve("META-INF/services"));
        write("META-INF/services/org.apache.kafka.connect.sink.SinkConnector", "StrictSink");
    }

    JsonNode taskOf(String connector) throws IOException {
        try (var status = URI.create(connect() + "/connectors/" + connector + "/status")
                .toURL()
                .openStream()) {
            return Json.parse(status.readAllBytes()).at("/tasks/0");
        }
    }

    private String write(String name, String text) throws IOException {
        return Files.writeString(folder.resolve(name), text).toString();
    }

    private Process start(String... mainAndArguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-Xmx400m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                JARS + "/*:" + folder));
        command.addAll(List.of(mainAndArguments));
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve(mainAndArguments[0] + ".log").toFile())
                .start();
        processes.add(process);
        return process;
    }

    @Override
    public void close() throws IOException {
        for (Process process : processes) process.destroyForcibly().onExit().join();
        ports.close();
    }
}
