package io.sluice.search;

import static io.sluice.search.SearchRig.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.Formats;
import io.sluice.catalog.Attachment;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.SynonymSets;
import io.sluice.index.IndexResources;
import io.sluice.json.Json;
import io.sluice.mapping.LiveSynonyms;
import io.sluice.mapping.Schema;
import io.sluice.mapping.Schemas;
import io.sluice.mapping.analysis.SynonymSet;
import io.sluice.memory.MemoryLedger;
import io.sluice.write.FakeCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class LiveSynonymsTest {
    private static final int SHARDS = 4;
    private static final String SETTINGS = """
            {"corrected": "0.6", "analysis": {
              "filter": {"live": {"type": "synonym_graph", "synonyms_set": "shop", "updateable": true}},
              "analyzer": {"asking": {"tokenizer": "standard", "filter": ["lowercase", "stop", "live"]}}}}""";
    private static final String SOFA = "{'query': {'match': {'title': 'sofa'}}, 'size': 100}";

    private SearchRig rig;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        Formats.learnOfLevel(3);
        FakeCatalog catalog = new FakeCatalog(SHARDS, """
                {"properties": {"title": {"type": "text", "analyzer": "standard", "search_analyzer": "asking"}}}""");
        catalog.replaceSettings(SETTINGS);
        rig = new SearchRig(root, 2, new IndexResources(), catalog);
        // Each shard has one of each.
        rig.load(Stream.of("sofa", "couch", "love seat")
                .flatMap(title -> Collections.nCopies(SHARDS, "{'title': '" + title + "'}").stream())
                .toArray(String[]::new));
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    private static SynonymSet setOf(String... rules) {
        return SynonymSet.checked(IntStream.range(0, rules.length)
                .mapToObj(i -> new SynonymSet.Rule("r" + i, rules[i]))
                .toList());
    }

    private long store(String... rules) {
        Attachment set = Attachment.of(SynonymSets.KIND, "shop", setOf(rules).encode());
        rig.catalog
                .update(old -> old.with(old.extensions().attaching(List.of(set))))
                .join();
        return set.tag();
    }

    private static List<String> titles(JsonNode answer) {
        return answer.at("/hits/hits")
                .valueStream()
                .map(hit -> hit.at("/_source/title").asText())
                .toList();
    }

    private void assertFinds(JsonNode answer, String... titles) {
        assertThat(titles(answer)).hasSize(SHARDS * titles.length).containsOnly(titles);
    }

    @Test
    void aCachedAnswerNeverOutlastsItsVersion() {
        RigNode node = rig.node("p");
        store("sofa, couch");
        for (int i = 0; i < 4; i++) assertFinds(node.search("preference=_only_local", SOFA), "sofa", "couch");
        assertThat(node.results("cached")).isPositive();
        store("Sofa => Love Seat");
        assertFinds(node.search("preference=_only_local", SOFA), "love seat");
        store();
        assertFinds(node.search("preference=_only_local", SOFA), "sofa");
    }

    @Test
    void everyShardGoesByTheVersionThatTheGathererKnows() {
        store("sofa, couch");
        for (String name : List.of("p", "a1", "a2", "b1", "b2"))
            rig.node(name).search("preference=_only_local&allow_partial_search_results=true", SOFA);
        for (String name : List.of("client", "a1", "a2")) rig.node(name).catalog.holdBack();
        store("sofa, love seat");
        assertFinds(rig.node("client").search("", SOFA), "sofa", "couch");
        assertFinds(rig.node("b1").search("", SOFA), "sofa", "love seat");
    }

    @Test
    void aScrollKeepsTheVersionThatItBeganWith() {
        store("sofa, couch");
        JsonNode first = rig.node("client").search("scroll=1m", "{'query': {'match': {'title': 'sofa'}}, 'size': 5}");
        store("sofa, love seat");
        String id = "{'scroll_id': '" + first.get("_scroll_id").asText() + "'}";
        List<String> seen = new ArrayList<>(titles(first));
        seen.addAll(titles(rig.node("client").request("scroll", "", id)));
        assertThat(seen).hasSize(2 * SHARDS).containsOnly("sofa", "couch");
        rig.node("client").request("clear_scroll", "", id);
    }

    @Test
    void aMissingSetFailsTheSearchByItsName() {
        assertFails(rig.node("client").request("search", "", SOFA), 404, "synonyms set [shop] not found");
    }

    @Test
    void aRuleThatAnIndexCannotUseIsNamedByItsLineAndLosesOnlyThatEntry() {
        long tag = store("tv, television", "sofa, the, couch");
        assertThatThrownBy(() -> rig.node("p")
                        .service
                        .schemas()
                        .synonyms()
                        .prepareAndCheck("shop", tag)
                        .join())
                .hasMessageContainingAll("line 2, [sofa, the, couch]", "[items]", "eliminated");
        assertFinds(rig.node("client").search("", SOFA), "sofa", "couch");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a => b => c | more than one
            a =>        | empty entry
            => a        | empty entry
            a, , b      | empty entry
            ' '         | empty entry
            a, b\\      | backslash
            """)
    void aMalformedRuleIsRefusedByItsLine(String rule, String complaint) {
        assertThatThrownBy(() -> setOf("# a comment,", "a\\, b, c \\=> d", rule))
                .hasMessageContainingAll("line 3", complaint);
    }

    @Test
    void aSetThatWouldMultiplyIsRefusedBeforeItIsCompiled() {
        String wide = "a,".repeat(2_000) + "a";
        assertThatThrownBy(() -> setOf(wide, wide)).hasMessageContainingAll("line 2", "pairs");
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "completion"})
    void nothingIsIndexedByASet(String type) {
        ObjectNode mappings =
                (ObjectNode) SearchRig.json("{'properties': {'a': {'type': '" + type + "', 'analyzer': 'asking'}}}");
        assertThatThrownBy(() -> Schema.ofNew(rig.catalog.index().settings(), mappings))
                .hasMessageContaining("cannot index documents");
    }

    @Test
    void indicesWithOneAnalysisShareWhatTheLedgerCounts() {
        store(IntStream.range(0, 2_000)
                .mapToObj(n -> "left" + n + ", right" + n)
                .toArray(String[]::new));
        MemoryLedger ledger = MemoryLedger.forWholeHeap();
        LiveSynonyms synonyms = new Schemas(rig.catalog, ledger).synonyms();
        IndexMetadata index = rig.catalog.index();
        Schema one = synonyms.loadPresent(Schema.of(index.settings(), index.mappings()))
                .join();
        long bytes = ledger.balance("synonyms").usedBytes();
        Schema other =
                synonyms.loadPresent(Schema.of(index.settings(), Json.object())).join();
        assertThat(other.rules().analyzers()).isSameAs(one.rules().analyzers());
        assertThat(ledger.balance("synonyms").usedBytes()).isEqualTo(bytes).isGreaterThan(50_000);
    }
}
