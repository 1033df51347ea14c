package io.sluice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompilerFlagIT {
    @Test
    void aNodeRefusesACompilerThatCanDropLocks(@TempDir Path folder) throws Exception {
        Process node = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "node",
                        "--name=a",
                        "--dir=" + folder,
                        "--store-url=http://127.0.0.1:1",
                        "--bucket=none",
                        // So that it never connects to anything, whatever it makes of the flag.
                        "--cleanup-grace=0s")
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(node.waitFor(60, TimeUnit.SECONDS)).isTrue();
            assertThat(new String(node.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .contains("needs the JVM flag -XX:-EstimateArgEscape");
        } finally {
            node.destroyForcibly();
        }
    }
}
