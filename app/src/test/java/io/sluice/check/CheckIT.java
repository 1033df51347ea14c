package io.sluice.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A short run of the whole checker, and the one test on real processes that has the optimizing compiler. */
final class CheckIT {
    @Test
    void promisesHoldThroughFailovers(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        int exitCode = new CommandLine(new CheckCommand())
                .registerConverter(Duration.class, text -> Duration.parse("PT" + text))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(
                        "--dir=" + directory,
                        "--seed=1",
                        "--duration=60s",
                        "--nodes=3",
                        "--shards=2",
                        "--rate=60",
                        "--faults=kill,zombie,move,hostile_store,calm");

        assertThat(exitCode).as("the verdict, which is printed above").isZero();
    }
}
