package io.sluice.launch;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.stream.Stream;

/** One finished run of {@code bin/sluice} on the test's own classes. Its two streams are in {@code output}. */
public record Script(int exitCode, String output) {
    public static Script run(String... arguments) {
        return run(Map.of(), arguments);
    }

    public static Script run(Map<String, String> environment, String... arguments) {
        ProcessBuilder builder = new ProcessBuilder(
                Stream.concat(Stream.of("bin/sluice"), Stream.of(arguments)).toList());
        builder.environment().put("SLUICE_CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().putAll(environment);
        try {
            Process process = builder.redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            return new Script(process.onExit().join().exitValue(), output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Script succeeded() {
        assertThat(exitCode).as(output).isZero();
        return this;
    }

    /** The output of a run that must have failed. */
    public String failure() {
        assertThat(exitCode).as(output).isNotZero();
        return output;
    }

    public JsonNode lastLine() {
        return Json.parse(output.lines().toList().getLast().getBytes(StandardCharsets.UTF_8));
    }
}
