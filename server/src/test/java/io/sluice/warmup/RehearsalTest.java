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
import java.util.concurrent.atomic.AtomicLong;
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
        try (ScratchNode scratchNode = new ScratchNode(root.resolve("scratch"));
                LoopbackNetwork network = new LoopbackNetwork(scratchNode, new Security(secrets))) {
            network.send(new WarmUpRequests().bulk(100));
            scratchNode.shard().publish();
            WarmUpRequests.Request everyShard =
                    new WarmUpRequests.Request(ScratchNode.SEARCHED, "count", Map.of(), "{}");
            for (int i = 0; i < 100; i++)
                assertThat(Json.parse(network.send(everyShard)).path("count").asInt())
                        .isPositive()
                        .isEqualTo(6 * count(scratchNode));
        }
    }

    @Test
    void aTakeoverReplaysWritesThatSearchesThenFind() throws IOException {
        WarmUpRequests script = new WarmUpRequests();
        try (ScratchNode scratchNode = new ScratchNode(root.resolve("scratch"))) {
            scratchNode.send(script.bulk(300));
            assertThat(count(scratchNode)).isZero();
            scratchNode.shard().failOver();
            assertThat(count(scratchNode)).isGreaterThan(100);
            int withHits = 0;
            for (int i = 0; i < 100; i++) {
                JsonNode answer = Json.parse(scratchNode.send(script.search()));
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

    @Test
    void aDrillsSearchesAreRefusedAndToldWhenToComeAgain() throws IOException {
        assertThat(SurgeDrill.run(20, Duration.ZERO, () -> true)).isEqualTo(20);
    }

    @Test
    void aCostHasSettledOnlyOnceItHasStoppedFalling() {
        FallingCost cost = new FallingCost();
        for (int search = 1; search <= 2_000; search++) {
            cost.add(search % 10 == 0 ? 1_000_000 : 1_000_000 / search);
            assertThat(cost.hasSettled()).isFalse();
        }
        for (int search = 0; search < 2_000; search++) cost.add(500);
        assertThat(cost.hasSettled()).isTrue();
    }

    @Test
    void aReplayRestsOnlyWhileTheCompilerHasWork() {
        AtomicLong now = new AtomicLong();
        long compilingUntil = 400_000_000;
        CompilersTurn turn = new CompilersTurn(now::get, () -> Math.min(now.get(), compilingUntil), now::addAndGet);
        now.set(100_000_000);
        turn.restWhile(() -> true);
        assertThat(now).as("three times as long as it worked").hasValue(compilingUntil);
        now.set(1_000_000_000);
        turn.restWhile(() -> true);
        assertThat(now).hasValue(1_050_000_000);
    }

    private static int count(ScratchNode scratchNode) {
        return Json.parse(scratchNode.send(new WarmUpRequests.Request(ScratchNode.WRITTEN, "count", Map.of(), "")))
                .path("count")
                .asInt();
    }
}
