package io.sluice.write.primary;

import static io.sluice.write.Operations.delete;
import static io.sluice.write.Operations.index;
import static io.sluice.write.Operations.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.write.Document;
import io.sluice.write.MatchPage;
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
import java.util.stream.LongStream;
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
                .find(0, new ShardRequest.Find(1, matches), Long.MAX_VALUE, memory)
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
        assertThat(chosen.matches().toArray()).containsExactly(295L, 296L, 297L, 298L, 299L);
        assertThat(page(new PublishedMatches.Numbered(new PublishedMatches.Paging(1, 9), chosen.matches()))
                        .documents())
                .extracting(Document::id)
                .containsExactly("295", "298", "299");
    }

    private MatchPage page(PublishedMatches matches) throws IOException {
        return ((ShardReply.Chosen) find(matches, MemoryClaim.uncounted())).page();
    }

    @Test
    void laterPagesAreOfTheSameCheckpointUntilThePrimaryChanges() throws IOException {
        var paging = new PublishedMatches.Paging(1, 100);
        MatchPage first = page(new PublishedMatches.OfQuery(paging, "{\"match_all\":{}}", null, 0, false));
        rig.write(update("150", "{'n':1000}"), delete("151", WriteCondition.NONE));
        rig.publish();
        MatchPage second = page(new PublishedMatches.Further(paging, first.next()));
        assertThat(second.documents())
                .extracting(document -> document.revision().seqNo())
                .isEqualTo(LongStream.range(100, 200).boxed().toList());
        rig.failOver();
        var lost = (ShardReply.Done) find(new PublishedMatches.Further(paging, second.next()), MemoryClaim.uncounted());
        assertThat(((Outcome.Failed) lost.outcomes().getFirst()).cause().type()).isEqualTo(MatchPage.LOST);
    }

    @Test
    void onlyADeletionPassesOverWhatWasWrittenAgainWhileItsQueryWasOnTheWay() throws IOException {
        rig.pass(2_000);
        rig.write(update("7", "{'n':1000}"));
        rig.publish();
        for (boolean forDeletion : List.of(false, true)) {
            var all = new PublishedMatches.OfQuery(
                    new PublishedMatches.Paging(1, 300), "{\"match_all\":{}}", null, 0, forDeletion);
            var chosen = (ShardReply.Chosen) rig.primary
                    .requests()
                    .find(0, new ShardRequest.Find(1, all), 1_000, MemoryClaim.uncounted())
                    .join();
            assertThat(chosen.page().documents()).hasSize(forDeletion ? 299 : 300);
            assertThat(chosen.isOlderThan(1_000)).isTrue();
        }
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

    @Test
    void theQuerySeesWhatTheMappingHidesAndAnAliasesFilterDoesNot(@TempDir Path folder) throws IOException {
        rig.close();
        rig = new ShardRig(folder, "{'_source':{'excludes':['n']},'properties':{'n':{'type':'long'}}}", 1 << 30);
        rig.write(index("with", "{'n':41}"), index("without", "{}"));
        rig.publish();
        var chosen = (ShardReply.Chosen)
                find(query("{'script':{'script':'params._source.n == null'}}"), MemoryClaim.uncounted());
        assertThat(chosen.matches().toArray()).containsExactly(1L);
        var filtered = new PublishedMatches.OfQuery(
                "{\"match_all\":{}}", "{\"script\":{\"script\":\"params._source.n == 41\"}}", 0);
        assertThat(page(filtered).documents()).isEmpty();
    }
}
