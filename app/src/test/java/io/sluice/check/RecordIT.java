package io.sluice.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.check.history.HistoryFile;
import io.sluice.check.judge.Judge;
import io.sluice.check.judge.Limits;
import io.sluice.check.judge.Verdict;
import io.sluice.launch.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Recording from a cluster that is secured as one on several machines must be. */
final class RecordIT {

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.secured("--nodes=3");

    @Test
    void recordsWritesAndSearches(@TempDir Path directory) throws IOException {
        Path record = directory.resolve("record.jsonl");

        int exitCode = new CommandLine(new RecordCommand())
                .registerConverter(Duration.class, text -> Duration.parse("PT" + text))
                .execute(
                        "--security=" + CLUSTER.security().directory(),
                        "--url=" + CLUSTER.url(),
                        "--duration=5s",
                        "--rate=40",
                        "--out=" + record);

        assertThat(exitCode).isZero();
        Verdict verdict =
                Judge.judge(HistoryFile.read(List.of(record)), Limits.of(Duration.ZERO, Duration.ofMinutes(1)));
        assertThat(verdict.examples()).as("violations").isEmpty();
        assertThat(verdict.toJson().findPath("writes_acknowledged").asInt()).isPositive();
        assertThat(verdict.toJson().findPath("searches_answered").asInt()).isPositive();
        assertThat(verdict.toJson().at("/judged/exact_offers").asInt()).isPositive();
        assertThat(verdict.toJson().at("/judged/true_neighbours").asInt()).isPositive();
        assertThat(verdict.result()).as("without the store's record").isEqualTo(Verdict.Result.INCOMPLETE);
    }
}
