package io.sluice.mapping;

import static io.sluice.compare.Dice.json;
import static io.sluice.mapping.SchemaTest.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.management.ThreadMXBean;
import io.sluice.json.Json;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.mapping.analysis.Analyzers;
import io.sluice.query.QueryCompiler;
import io.sluice.query.limit.RequestWork;
import io.sluice.search.highlight.Highlighter;
import io.sluice.search.request.Highlight;
import io.sluice.write.Operations;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.TermQuery;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RunawayAnalysisTest {
    private static final String SHINGLES =
            "{'type': 'shingle', 'min_shingle_size': 20, 'max_shingle_size': 20, 'output_unigrams': false}";
    private static final String DROP_ALL = "{'type': 'length', 'min': 1000000}";
    private static final String WORDS = "lamp ".repeat(200);

    @Test
    void tokensThatKeepGrowingAreRefusedInEveryUse() {
        String filters = times(4, SHINGLES) + "," + DROP_ALL;
        assertRefused(() -> analyze(filters, WORDS), "illegal_argument", "makes a token of");
        assertRefused(() -> match(filters, WORDS), "illegal_argument", "makes a token of");
        assertRefused(() -> parse(filters, WORDS), "illegal_argument", "makes a token of");
    }

    @Test
    void tokensAreCountedThoughNoneComesOut() {
        String filters = times(19, "'keyword_repeat'") + "," + DROP_ALL;
        assertRefused(() -> analyze(filters, "a b"), "illegal_argument", "steps");
        assertRefused(() -> match(filters, "a b"), "illegal_argument", "steps");
    }

    @Test
    void aQueryCannotKeepMoreTokensThanFitInMemory() {
        assertRefused(() -> match(times(5, "'keyword_repeat'"), "a ".repeat(15_000)), "illegal_argument", "64 MB");
    }

    @Test
    void aFilterCannotHoldMoreTokensThanFitInMemory() {
        String filters = "{'type': 'ngram'}," + times(3, "'keyword_repeat'") + ",'remove_duplicates'," + DROP_ALL;
        assertRefused(
                () -> AnalyzeRequest.answer(
                        null,
                        json("{'tokenizer': 'keyword', 'filter': [%s], 'text': '%s'}"
                                .formatted(filters, "a".repeat(50_000)))),
                "illegal_argument",
                "64 MB");
    }

    @Test
    void aPhraseOfABuiltInAnalyzerIsCountedInEveryField() {
        Schema wide = withSubfields(100);
        assertRefused(() -> QueryCompiler.compile(wide, phrase(16_000), 0), "illegal_argument", "64 MB");
        LongAdder claimed = new LongAdder();
        RequestWork.reportingTo(claimed::add, () -> QueryCompiler.compile(wide, phrase(100), 0));
        assertThat(claimed.sum()).as("for 10,000 lists of positions").isGreaterThan(40 << 20);
    }

    @Test
    void textWithNoWordsIsCounted() {
        AnalysisMeter meter = AnalysisMeter.forNewDocument(new AnalysisMeter.Shared(0), _ -> {});
        byte[] source = Operations.json("{'t': '" + ". ".repeat(200_000) + "'}");
        meter.run(() -> DocumentParser.parse(withSubfields(9), "1", source));
        assertThat(meter.steps()).isGreaterThan(1_000_000);
    }

    @ParameterizedTest
    @CsvSource({"word_delimiter_graph, 'a '", "ngram, ab", "german_normalization, ae"})
    void aFilterThatGoesOverALongTokenAgainAndAgainIsCounted(String filter, String piece) {
        Schema schema = schema("keyword", "'" + filter + "', 'truncate'");
        byte[] source = Operations.json("{'t': '" + piece.repeat(500_000) + "'}");
        assertRefused(() -> DocumentParser.parse(schema, "1", source), "illegal_argument", "steps");
        assertThat(DocumentParser.parse(schema, "1", Operations.json("{'t': '" + piece.repeat(10_000) + "'}")))
                .isInstanceOf(ParsedDocument.Fields.class);
    }

    @Test
    void aMappingThatReadsFarAheadAtEachCharacterIsCounted() {
        Schema schema = Schema.of(
                json("""
                        {'analysis': {'char_filter': {'m': {'type': 'mapping', 'mappings': ['%sb => c']}},
                         'analyzer': {'n': {'tokenizer': 'whitespace', 'char_filter': ['m']}}}}""".formatted("a".repeat(250))), json("{'properties': {'t': {'type': 'text', 'analyzer': 'n'}}}"));
        byte[] source = Operations.json("{'t': '" + "a".repeat(2_000_000) + "'}");
        assertRefused(() -> DocumentParser.parse(schema, "1", source), "illegal_argument", "steps");
        assertThat(DocumentParser.parse(schema, "1", Operations.json("{'t': '" + "brass lamp ".repeat(400_000) + "'}")))
                .isInstanceOf(ParsedDocument.Fields.class);
    }

    @Test
    void soIsSuchANormalizer() {
        Schema schema = Schema.of(
                json("{'analysis': {'normalizer': {'n': {'filter': ['german_normalization']}}}}"),
                json("{'properties': {'t': {'type': 'keyword', 'normalizer': 'n'}}}"));
        QueryCompiler.compile(schema, json("{'term': {'t': '" + "ae".repeat(16_000) + "'}}"), 0);
        assertRefused(
                () -> QueryCompiler.compile(schema, json("{'term': {'t': '" + "ae".repeat(400_000) + "'}}"), 0),
                "illegal_argument",
                "steps");
    }

    @Test
    void whatAFlattenedGraphHoldsIsCounted() {
        assertThat(bytesOfDocument("'stop', 'flatten_graph'", "a ".repeat(100_000) + "x"))
                .isGreaterThan(10 << 20);
        assertThat(bytesOfDocument("'stop', 'flatten_graph'", "a x ".repeat(100_000)))
                .isLessThan(1 << 20);
    }

    private static long bytesOfDocument(String filters, String text) {
        AnalysisMeter meter = AnalysisMeter.forNewDocument(new AnalysisMeter.Shared(0), _ -> {});
        Schema schema = schema(filters);
        meter.run(() -> DocumentParser.parse(schema, "1", Operations.json("{'t': '" + text + "'}")));
        return meter.bytes();
    }

    private static JsonNode phrase(int words) {
        return json("{'multi_match': {'type': 'phrase', 'query': '" + "a ".repeat(words) + "'}}");
    }

    private static Schema withSubfields(int count) {
        String subfields = IntStream.range(0, count)
                .mapToObj(n -> "'s" + n + "': {'type': 'text'}")
                .collect(Collectors.joining(","));
        return Schema.of(Json.object(), json("{'properties': {'t': {'type': 'text', 'fields': {" + subfields + "}}}}"));
    }

    @Test
    void aDocumentThatWasAcceptedIsNeverRefused() {
        String filters = times(4, SHINGLES) + "," + DROP_ALL;
        assertThat(AnalysisMeter.forAcceptedDocument(new AnalysisMeter.Shared(0), _ -> {})
                        .run(() -> parse(filters, WORDS)))
                .isInstanceOf(ParsedDocument.Fields.class);
    }

    @Test
    void aRuleWithThousandsOfSynonymsIsRefused() {
        String rule = IntStream.range(0, 3_500).mapToObj(n -> "w" + n).collect(Collectors.joining(","));
        assertRefused(
                () -> analyze("{'type': 'synonym', 'synonyms': ['" + rule + "']}", "x"), "illegal_argument", "64 MB");
    }

    @Test
    void valuesThatMakeNoFieldAreCounted() {
        Schema schema =
                Schema.of(Json.object(), json("{'properties': {'n': {'type': 'long', 'ignore_malformed': true}}}"));
        AnalysisMeter meter = AnalysisMeter.forNewDocument(new AnalysisMeter.Shared(0), _ -> {});
        meter.run(() -> DocumentParser.parse(schema, "1", Operations.json("{'n': [" + times(1_000, "'x'") + "]}")));
        assertThat(meter.steps()).isGreaterThan(100_000);
    }

    @Test
    void aThreadKeepsNoBufferOfALongText() throws IOException {
        Schema schema =
                Schema.of(Json.object(), json("{'properties': {'t': {'type': 'text', 'analyzer': 'keyword'}}}"));
        byte[] source = Operations.json("{'t': '" + "a".repeat(2_000_000) + "'}");
        assertRefused(() -> DocumentParser.parse(schema, "1", source), "illegal_argument", "immense term");
        try (TokenStream next = Analyzers.KEYWORD.tokenStream("t", "a")) {
            assertThat(next.getAttribute(CharTermAttribute.class).buffer().length)
                    .isLessThan(2_000_000);
        }
    }

    @Test
    void aHighlightStopsBeforeItHasMillionsOfMatches() throws IOException {
        Schema schema = schema(times(4, "'keyword_repeat'"));
        Highlight options = new Highlight("t", null, "<em>", "</em>", 100, 5, 0, false, false, true, List.of(), false);
        Highlighter highlighter = new Highlighter(List.of(options), schema, _ -> new TermQuery(new Term("t", "a")));
        byte[] matching = Operations.json("{'t': '" + "a ".repeat(400_000) + "'}");
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        assertThatThrownBy(() -> highlighter.highlight(matching, () -> {}, _ -> {}))
                .hasMessageContaining("too many matches");
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(400 << 20);
        assertThat(highlighter.highlight(Operations.json("{'t': '" + "b ".repeat(40_000) + "a'}"), () -> {}, _ -> {}))
                .hasSize(1);
    }

    private static String times(int count, String filter) {
        return String.join(",", Collections.nCopies(count, filter));
    }

    private static void analyze(String filters, String text) {
        AnalyzeRequest.answer(
                null, json("{'tokenizer': 'standard', 'filter': [%s], 'text': '%s'}".formatted(filters, text)));
    }

    private static void match(String filters, String text) {
        QueryCompiler.compile(schema(filters), json("{'match': {'t': '" + text + "'}}"), 0);
    }

    private static ParsedDocument parse(String filters, String text) {
        return DocumentParser.parse(schema(filters), "1", Operations.json("{'t': '" + text + "'}"));
    }

    private static Schema schema(String filters) {
        return schema("standard", filters);
    }

    private static Schema schema(String tokenizer, String filters) {
        return Schema.of(
                json("{'analysis': {'analyzer': {'a': {'tokenizer': '" + tokenizer + "', 'filter': [" + filters
                        + "]}}}}"),
                json("{'properties': {'t': {'type': 'text', 'analyzer': 'a'}}}"));
    }
}
