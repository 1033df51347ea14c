package io.sluice.query;

import static io.sluice.write.Operations.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Work on a query's terms comes before any document is collected, and must be open to a timeout too. */
class LongRewritesTest {
    private static final int CLAUSES = 40;

    private final MemoryIndex index = new MemoryIndex(
            Schema.of(Json.object(), (ObjectNode) Json.parse(json("{'properties':{'sku':{'type':'keyword'}}}"))),
            List.of(Json.object().put("sku", "lamp")));

    private static JsonNode anyOf(String type, String value) {
        return Json.parse(json(IntStream.range(0, CLAUSES)
                .mapToObj(n -> "{'" + type + "':{'sku':'" + n + value + "'}}")
                .collect(Collectors.joining(",", "{'bool':{'should':[", "]}}"))));
    }

    @ParameterizedTest
    @CsvSource({"fuzzy,lamps", "wildcard,*a", "regexp,.*a", "prefix,a"})
    void eachClauseChecksInAfterItWasCompiled(String type, String value) throws IOException {
        AtomicInteger checks = new AtomicInteger();
        RequestWork.reportingTo(bytes -> checks.addAndGet(bytes == 0 ? 1 : 0), () -> index.search(anyOf(type, value)));
        assertThat(checks).hasValueGreaterThanOrEqualTo(CLAUSES);
    }

    @Test
    void aPhraseOverSynonymsChecksInWithinOneDocument() throws IOException {
        ObjectNode settings = (ObjectNode) Json.parse(json("""
                {'analysis': {
                    'filter': {'same': {'type': 'synonym_graph', 'synonyms': ['ha, ha ha']}},
                    'analyzer': {'default': {'tokenizer': 'standard'}, 'default_search': {'tokenizer': 'standard', 'filter': ['same']}}}}"""));
        MemoryIndex posts = new MemoryIndex(
                Schema.of(settings, (ObjectNode) Json.parse(json("{'properties':{'text':{'type':'text'}}}"))),
                List.of(Json.object().put("text", "ha ".repeat(5_000))));
        AtomicInteger checks = new AtomicInteger();
        LongAdder claimed = new LongAdder();
        RequestWork.reportingTo(
                bytes -> {
                    checks.addAndGet(bytes == 0 ? 1 : 0);
                    claimed.add(bytes);
                },
                () -> posts.search(Json.parse(json("{'match_phrase':{'text':'" + "ha ".repeat(60) + "'}}"))));
        assertThat(checks).hasValueGreaterThan(200);
        assertThat(claimed.sum()).isBetween(5_000L * Integer.BYTES, 1L << 20);
    }

    @Test
    void aHighlighterCountsItsFuzzyWords() {
        WantedText.of(index.compile(anyOf("fuzzy", "lampshades")), false, 1);
        assertThatThrownBy(() -> WantedText.of(index.compile(anyOf("fuzzy", "abcdefghij".repeat(90))), false, 1))
                .hasMessageContaining("to highlight");
    }
}
