package io.sluice.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.check.history.HistoryFile;
import io.sluice.check.judge.Judge;
import io.sluice.check.judge.Limits;
import io.sluice.check.judge.Verdict;
import io.sluice.launch.TestCluster;
import io.sluice.security.SecurityFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Recording from a cluster that is secured as one on several machines must be. */
final class RecordIT {
    private static final String SECURITY = "--security=" + generateSecurity();

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=3", SECURITY);

    @Test
    void recordsWritesAndSearches(@TempDir Path directory) throws IOException {
        Path record = directory.resolve("record.jsonl");

        int exitCode = new CommandLine(new RecordCommand())
                .registerConverter(Duration.class, text -> Duration.parse("PT" + text))
                .execute(SECURITY, "--url=" + CLUSTER.url(), "--duration=5s", "--rate=40", "--out=" + record);

        assertThat(exitCode).isZero();
        Verdict verdict =
                Judge.judge(HistoryFile.read(List.of(record)), Limits.of(Duration.ZERO, Duration.ofMinutes(1)));
        assertThat(verdict.examples()).as("violations").isEmpty();
        assertThat(verdict.toJson().findPath("writes_acknowledged").asInt()).isPositive();
        assertThat(verdict.toJson().findPath("searches_answered").asInt()).isPositive();
        assertThat(verdict.result()).as("without the store's record").isEqualTo(Verdict.Result.INCOMPLETE);
    }

    private static Path generateSecurity() {
        try {
            return SecurityFiles.generate(Files.createTempDirectory("sluice-security-"), List.of())
                    .directory();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
