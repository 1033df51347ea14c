package io.sluice.write.primary;

import static io.sluice.write.Operations.index;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.index.folder.SegmentFiles;
import io.sluice.json.Json;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.write.Operation;
import io.sluice.write.Operations;
import io.sluice.write.Outcome;
import io.sluice.write.message.ShardReply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write pays for what its mapping makes of it. The budget is 256 MB. */
class WriteMemoryTest {
    private static final String SETTINGS = """
            {"max_ngram_diff": 7, "analysis": {"analyzer": {"parts": {
                "char_filter": {"type": "pattern_replace", "pattern": "%s"},
                "tokenizer": {"type": "ngram", "min_gram": 3, "max_gram": 10}}}}}""";

    private final Random random = new Random(1);
    private ShardRig rig;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        rig = new ShardRig(folder, "{}", 32 << 20);
        rig.catalog.replaceSettings(SETTINGS.formatted("-"));
        String subfields = IntStream.range(0, 900)
                .mapToObj(n -> "\"k" + n + "\": {\"type\": \"keyword\"}")
                .collect(Collectors.joining(","));
        rig.catalog.replaceMappings("""
                {"properties": {"t": {"type": "text", "analyzer": "parts"}, "k": {"type": "keyword", "fields": {%s}}}}""".formatted(subfields));
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    @Test
    void aTextWhoseTermsCouldNeverFitFailsAloneAndAddsNoField() {
        assertThat(rig.write(index("a", "{'t':'" + noise(800_000) + "','more':1}"), index("b", "{'t':'lamp'}")))
                .containsExactly("failed 413", "CREATED v1 s0 t1");
        assertThat(rig.catalog.index().mappings().path("properties").has("more"))
                .isFalse();
        assertThat(rig.budget.usedBytes()).isZero();
    }

    @Test
    void aTextAsLongWhoseTermsRepeatIsTaken() {
        assertThat(rig.write(index("a", "{'t':'" + noise(8_000).repeat(100) + "'}")))
                .containsExactly("CREATED v1 s0 t1");
    }

    @Test
    void aLargeDocumentThatFitsAloneIsNotRefusedForGoodBesideOthers() {
        MemoryBudget ofASmallHeap = new MemoryBudget(144 << 20);
        Operation large = index("a", "{'blob':'" + "x".repeat(16_700_000) + "'}");
        Decision taken = new Decision.Answer(new Outcome.Missing());
        try (MemoryClaim claim = ofASmallHeap.open()) {
            claim.add(3 * large.costBytes());
            WriteMemory memory = new WriteMemory(claim, 0, () -> 0);
            try (MemoryClaim others = ofASmallHeap.open()) {
                others.add(50 << 20);
                assertThat(memory.decide(large, null, _ -> taken))
                        .matches(refused -> refused instanceof Decision.Answer(Outcome.Failed failed)
                                && failed.cause().status() == 429);
            }
            assertThat(memory.decide(large, null, _ -> taken)).isSameAs(taken);
        }
    }

    @Test
    void aScriptThatCouldNeverFitBesideItsDocumentIsRefusedForGood() {
        rig.catalog.replaceMappings("{\"dynamic\": false}");
        rig.write(index(
                "a",
                "{'list':[" + "'abc',".repeat(800_000) + "'x'],'unread':[" + "{'a':1},".repeat(1_400_000) + "{}]}"));
        assertThat(rig.write(Operations.script("a", "ctx._source.list.add('y')", "{}")))
                .containsExactly("failed 413");
    }

    @Test
    void aBatchLeavesForItsNextTurnWhatItHasNoTimeFor() {
        Decision taken = new Decision.Answer(new Outcome.Missing());
        for (int writes : List.of(100, 400)) {
            AtomicLong clock = new AtomicLong();
            WriteMemory memory = new WriteMemory(MemoryClaim.uncounted(), 0, clock::get);
            List<Decision> decisions = Stream.generate(() -> memory.decide(index("a", "{}"), null, _ -> {
                        clock.addAndGet(TimeUnit.MILLISECONDS.toNanos(100));
                        return taken;
                    }))
                    .limit(writes)
                    .toList();

            assertThat(decisions.subList(0, 51)).containsOnly(taken);
            assertThat(decisions.subList(51, writes)).allMatch(WriteMemory::isForNextTurn);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"t", "added"})
    void aSlowBatchThatRepeatsAnIdMakesHeadwayInEachTurn(String field) {
        rig.tickMillis = 20;
        Operation[] all = IntStream.range(0, 300)
                .mapToObj(n -> index("a", "{'" + field + "':'w" + n + "'}"))
                .toArray(Operation[]::new);
        for (int done = 0; done < all.length; ) {
            List<String> outcomes = rig.write(Arrays.copyOfRange(all, done, all.length));
            assertThat(outcomes)
                    .hasSizeBetween(Math.min(10, all.length - done), 150)
                    .noneMatch(outcome -> outcome.startsWith("failed"));
            done += outcomes.size();
        }
        assertThat(rig.get("a")).isEqualTo("v300 s299 t1 {'" + field + "':'w299'}");
    }

    @Test
    void copiesOfAKeywordAreCounted() {
        String values = ("'" + noise(30_000) + "',").repeat(4);
        assertThat(rig.write(index("a", "{'k':[" + values + "'x']}"))).containsExactly("failed 413");
    }

    @Test
    void smallDocumentsAreCountedTogetherButTheirCommonTermsOnlyOnce() {
        String common = noise(2_000);
        try (MemoryClaim others = rig.budget.open()) {
            others.add(210 << 20);
            assertThat(rig.write(texts(40, () -> common))).allMatch(outcome -> outcome.startsWith("CREATED"));
            List<String> outcomes = rig.write(texts(40, () -> noise(2_000)));
            assertThat(outcomes.getFirst()).startsWith("UPDATED");
            assertThat(outcomes.getLast()).isEqualTo("failed 429");
        }
    }

    @Test
    void aReplayFlushesEachLargeDocumentBeforeItTakesTheNext() throws IOException {
        rig.write(texts(3, () -> noise(30_000)));
        rig.failOver();
        assertThat(rig.publish().files())
                .filteredOn(file -> file.name().endsWith(SegmentFiles.DATA))
                .hasSize(3);
    }

    @Test
    void aLogWhoseDefinitionWasStoredSpoiledIsReplayedOnceTheSettingsAreMended() throws IOException {
        rig.write(index("a", "{'t':'lamp'}"));
        IndexMetadata index = rig.catalog.index();
        ObjectNode spoiled = (ObjectNode) Json.parse(Operations.json(SETTINGS.formatted("?[?-?]")));
        var _ = rig.catalog.update(old -> old.with(new IndexMetadata(
                "items", "u1", 0, 1, 0, 1000, spoiled, index.mappings(), index.mappingVersion(), index.aliases())));
        var _ = rig.catalog.update(old -> old);
        rig.catalog.replaceSettings(SETTINGS.formatted("x"));
        rig.failOver();
        assertThat(rig.get("a")).isEqualTo("v1 s0 t1 {'t':'lamp'}");
    }

    @Test
    void largeDocumentsThatAreEachUpdatedTwiceMakeHeadwayThoughNotAllFit() {
        List<Operation> twice = new ArrayList<>();
        for (int id = 0; id < 20; id++) {
            rig.write(index("d" + id, "{'blob':'" + "x".repeat(2 << 20) + "'}"));
            for (String word : List.of("oak", "ash")) twice.add(Operations.update("d" + id, "{'t':'" + word + "'}"));
        }
        assertThat(rig.write(twice.toArray(Operation[]::new)))
                .filteredOn(outcome -> outcome.startsWith("UPDATED"))
                .hasSizeGreaterThan(10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "abc", "aaa"})
    void smallUpdatesOfLargeDocumentsReserveWhatTheyLog(String ids) {
        assertThat(rig.write(smallUpdatesOfLargeDocuments(ids))).hasSize(ids.length());
        assertThat(rig.link.admittedAtLastAppend).isGreaterThanOrEqualTo(rig.link.records.getLast().length);
        assertThat(rig.link.admittedBytes).hasValue(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"abcd", "aaaa", "abab"})
    void thoseThatTheLogHasNoRoomForAreLeftForTheNextTurn(String ids) {
        Operation[] updates = smallUpdatesOfLargeDocuments(ids);
        rig.link.roomBytes = 5 << 19;
        assertThat(rig.write(updates)).hasSize(2).allMatch(outcome -> outcome.startsWith("UPDATED"));
        assertThat(rig.link.records.getLast().length).isLessThan(5 << 19);
        assertThat(rig.write(Arrays.copyOfRange(updates, 2, 4)))
                .hasSize(2)
                .allMatch(outcome -> outcome.startsWith("UPDATED"));
    }

    @Test
    void oneThatTheLogHasNoRoomForIsNotApplied() {
        Operation[] update = smallUpdatesOfLargeDocuments("a");
        rig.link.roomBytes = 1 << 19;
        assertThat(rig.send(rig.batch(update), false).join()).isInstanceOf(ShardReply.Refused.class);
        assertThat(rig.get("a")).startsWith("v1 ");
        assertThat(rig.link.admittedBytes).hasValue(0);
    }

    /** Each letter is the id of a document of a mebibyte. */
    private Operation[] smallUpdatesOfLargeDocuments(String ids) {
        rig.catalog.replaceMappings("{\"dynamic\": false}");
        ids.chars()
                .distinct()
                .forEach(id -> rig.write(index(Character.toString(id), "{'blob':'" + noise(1 << 20) + "'}")));
        return ids.chars()
                .mapToObj(id -> Operations.script(Character.toString(id), "ctx._source.blob += 'y'", "{}"))
                .toArray(Operation[]::new);
    }

    @Test
    void writesAfterARefusalAddNoField() {
        try (MemoryClaim others = rig.budget.open()) {
            others.add(210 << 20);
            assertThat(rig.write(index("a", "{'t':'" + noise(60_000) + "'}"), index("b", "{'more':1}")))
                    .containsExactly("failed 429", "failed 429");
        }
        assertThat(rig.catalog.index().mappings().path("properties").has("more"))
                .isFalse();
    }

    @Test
    void theTreeOfAPointIsCounted() {
        rig.catalog.replaceMappings("{\"properties\": {\"p\": {\"type\": \"geo_point\"}}}");
        assertThat(rig.write(index("a", "{'p':[" + "[],".repeat(1_600_000) + "[]]}")))
                .containsExactly("failed 413");
    }

    private Operation[] texts(int count, Supplier<String> text) {
        return IntStream.range(0, count)
                .mapToObj(n -> index("d" + n, "{'t':'" + text.get() + "'}"))
                .toArray(Operation[]::new);
    }

    private String noise(int length) {
        byte[] bytes = new byte[length / 2];
        random.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
