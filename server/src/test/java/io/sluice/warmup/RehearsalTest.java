package io.sluice.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.Json;
import io.sluice.memory.MemoryLedger;
import io.sluice.security.SecureCommand;
import io.sluice.security.Security;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

final class RehearsalTest {
    @TempDir
    Path root;

    @Test
    void playsEveryRoundAndLeavesNothingBehind() throws Exception {
        Path folder = Files.createDirectories(root.resolve("scratch"));
        Files.writeString(folder.resolve("_0.si"), "left by a process that was killed");
        Ciphers.exercise();
        try (Rehearsal rehearsal = new Rehearsal(folder, null)) {
            for (int round = 0; round < 12; round++) {
                if (round == 6) rehearsal.useWire();
                rehearsal.write();
                rehearsal.search(60);
            }
        }
        assertThat(root).isEmptyDirectory();
    }

    @Test
    void searchesOverTlsFindWhatWasWrittenOverIt() throws Exception {
        Path secrets = root.resolve("security");
        new CommandLine(new SecureCommand()).execute("--dir", secrets.toString());
        try (Stage stage = new Stage(root.resolve("scratch"));
                Wire wire = new Wire(stage, new Security(secrets))) {
            wire.send(new Script().bulk(100));
            stage.shard().publish();
            Script.Request everyShard = new Script.Request(Stage.SEARCHED, "count", Map.of(), "{}");
            for (int i = 0; i < 100; i++)
                assertThat(Json.parse(wire.send(everyShard)).path("count").asInt())
                        .isPositive()
                        .isEqualTo(6 * count(stage));
        }
    }

    @Test
    void aTakeoverReplaysWritesThatSearchesThenFind() throws IOException {
        Script script = new Script();
        try (Stage stage = new Stage(root.resolve("scratch"))) {
            stage.send(script.bulk(300));
            assertThat(count(stage)).isZero();
            stage.shard().failOver();
            assertThat(count(stage)).isGreaterThan(100);
            int withHits = 0;
            for (int i = 0; i < 100; i++) {
                JsonNode answer = Json.parse(stage.send(script.search()));
                if (!answer.at("/hits/hits").isEmpty()) withHits++;
            }
            assertThat(withHits).isGreaterThan(25);
        }
    }

    @Test
    @Timeout(60)
    void aFolderThatCannotBeMadeHoldsNoNodeUp() throws IOException {
        Path file = Files.writeString(root.resolve("file"), "not a folder");
        new WarmUp(
                        new WarmUp.Plan(
                                file.resolve("scratch"),
                                file.resolve("searches"),
                                WarmUp.OPENING_ROUNDS,
                                false,
                                false,
                                false),
                        new SlowStart(Duration.ZERO),
                        new MemoryLedger(1 << 30),
                        null)
                .awaitOpeningRounds();
        assertThat(file).hasContent("not a folder");
    }

    @Test
    void aReturningNodeWithFewCoresRehearsesNothingBeforeItListens() {
        new WarmUp(
                        new WarmUp.Plan(root.resolve("scratch"), root.resolve("searches"), 3, false, true, false),
                        new SlowStart(Duration.ofMinutes(1)),
                        new MemoryLedger(1 << 30),
                        null)
                .awaitOpeningRounds();
        assertThat(root).isEmptyDirectory();
    }

    private static int count(Stage stage) {
        return Json.parse(stage.send(new Script.Request(Stage.WRITTEN, "count", Map.of(), "")))
                .path("count")
                .asInt();
    }
}
