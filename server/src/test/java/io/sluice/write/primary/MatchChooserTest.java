package io.sluice.write.primary;

import static io.sluice.write.Operations.delete;
import static io.sluice.write.Operations.index;
import static io.sluice.write.Operations.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.PublishedMatches;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MatchChooserTest {
    private ShardRig rig;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        rig = new ShardRig(folder, "{'properties':{'n':{'type':'long'}}}", 1 << 30);
        rig.write(IntStream.range(0, 300)
                .mapToObj(n -> index("" + n, "{'n':" + n + "}"))
                .toArray(Operation[]::new));
        rig.publish();
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    private ShardReply find(PublishedMatches matches, MemoryClaim memory) throws IOException {
        return rig.primary
                .requests()
                .find(new ShardRequest.Find(1, matches), Long.MAX_VALUE, memory)
                .join();
    }

    private static PublishedMatches query(String query) {
        return new PublishedMatches.OfQuery(query.replace('\'', '"'), null, 0);
    }

    @Test
    void aChoiceOutlastsAFailoverAndLeavesOutWhatWasWrittenSince() throws IOException {
        var chosen = (ShardReply.Chosen) find(query("{'range':{'n':{'gte':295}}}"), MemoryClaim.uncounted());
        rig.write(update("296", "{'n':1000}"), delete("297", WriteCondition.NONE), index("new", "{'n':1000}"));
        rig.publish();
        rig.failOver();
        rig.publish();
        List<Long> seqNos = chosen.matches().cursor().next(100);
        assertThat(seqNos).containsExactly(295L, 296L, 297L, 298L, 299L);
        var page = (ShardReply.Done) find(new PublishedMatches.Numbered(seqNos), MemoryClaim.uncounted());
        assertThat(page.outcomes())
                .extracting(found -> ((Outcome.Found) found).document().id())
                .containsExactly("295", "298", "299");
    }

    @Test
    void aLongQueryIsCountedForEveryShardThatGetsIt() {
        String value = "1".repeat(100_000);
        assertThat(new ShardRequest.Find(1, query("{'term':{'n':'" + value + "'}}")).costBytes())
                .isGreaterThan(value.length());
    }

    @Test
    void aChoiceThatCanNeverFitIsRefused() throws IOException {
        try (MemoryClaim memory = new MemoryBudget(1024).open()) {
            var reply = (ShardReply.Done) find(query("{'match_all':{}}"), memory);
            assertThat(((Outcome.Failed) reply.outcomes().getFirst()).cause().status())
                    .isEqualTo(413);
        }
    }
}
