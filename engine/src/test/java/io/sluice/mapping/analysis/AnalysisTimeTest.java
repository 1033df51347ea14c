package io.sluice.mapping.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.mapping.AnalyzeRequest;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.ParsedDocument;
import io.sluice.mapping.Schema;
import io.sluice.query.QueryCompiler;
import io.sluice.search.highlight.Highlighter;
import io.sluice.search.request.Highlight;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.TermQuery;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The clock moves only when it is read, so these count how often slow work looks at it. */
final class AnalysisTimeTest {
    private static final Duration SLOW_TICK = Duration.ofMillis(100);

    /** Texts that make few steps and tokens, and take long. */
    enum Slow {
        OPEN_TAGS("{'char_filter': ['html_strip'], 'tokenizer': 'keyword'}", "<?", 1_000),
        UNDERSCORES("{'type': 'standard'}", "_", 20_000),
        ENGLISH_UNDERSCORES("{'type': 'english'}", "_", 20_000),
        ADDRESSES("{'tokenizer': 'uax_url_email'}", "_", 20_000),
        GREEK("{'tokenizer': 'keyword', 'filter': [{'type': 'icu_transform', 'id': 'Greek-Latin'}]}", "α", 500),
        NAMES("{'tokenizer': 'standard', 'filter': [{'type': 'phonetic', 'encoder': 'beider_morse'}]}", "dela ", 100);

        private final String analyzer;
        private final String piece;
        private final int pieces;

        Slow(String analyzer, String piece, int pieces) {
            this.analyzer = analyzer;
            this.piece = piece;
            this.pieces = pieces;
        }

        Schema schema() {
            return Schema.of(
                    json("{'analysis': {'analyzer': {'a': " + analyzer + "}}}"),
                    json("{'properties': {'t': {'type': 'text', 'analyzer': 'a'}}}"));
        }

        String text(int size) {
            return piece.repeat(pieces * size);
        }

        byte[] source(int size) {
            return Json.toBytes(Json.object().put("t", text(size)));
        }

        ParsedDocument parse(AnalysisMeter meter, int size) {
            Schema schema = schema();
            return meter.run(() -> DocumentParser.parse(schema, "1", source(size)));
        }
    }

    @ParameterizedTest
    @EnumSource
    void aNewDocumentIsStoppedAsSoonHoweverLongItIs(Slow slow) {
        long forShort = looksUntilRefused(() -> slow.parse(forNewDocument(0), 1));
        assertThat(looksUntilRefused(() -> slow.parse(forNewDocument(0), 4))).isEqualTo(forShort);
    }

    @ParameterizedTest
    @EnumSource
    void aLongerTextGoesNoLongerWithoutALookAtTheClock(Slow slow) {
        assertThat(looksToParse(slow, 4)).isGreaterThan(3 * looksToParse(slow, 1));
    }

    @ParameterizedTest
    @EnumSource
    void whatWasAcknowledgedIsReplayedOnAnyMachine(Slow slow) {
        AnalysisMeter meter = AnalysisMeter.forAcceptedDocument(new AnalysisMeter.Shared(0), _ -> {});
        assertThat(ticking(new AtomicLong(), Duration.ofHours(1), () -> slow.parse(meter, 1)))
                .isInstanceOf(ParsedDocument.Fields.class);
    }

    @ParameterizedTest
    @EnumSource
    void analyzeIsStopped(Slow slow) {
        Schema schema = slow.schema();
        looksUntilRefused(() ->
                AnalyzeRequest.answer(schema, Json.object().put("field", "t").put("text", slow.text(1))));
    }

    @ParameterizedTest
    @EnumSource
    void aHighlightIsStopped(Slow slow) {
        Highlight options = new Highlight("t", null, "<em>", "</em>", 100, 5, 0, false, false, true, List.of(), false);
        var highlighter = new Highlighter(List.of(options), slow.schema(), _ -> new TermQuery(new Term("t", "oak")));
        looksUntilRefused(() -> highlighter.highlight(slow.source(1), () -> {}, _ -> {}));
    }

    @ParameterizedTest
    @EnumSource
    void theTextsOfAQueryShareItsTime(Slow slow) {
        Schema schema = slow.schema();
        String match = "{'match': {'t': '" + slow.piece.repeat(1_100) + "'}}";
        JsonNode query = json("{'bool': {'should': [" + (match + ",").repeat(100) + match + "]}}");
        looksUntilRefused(() -> QueryCompiler.compile(schema, query, 0));
    }

    @Test
    void soDoTheTermsThatItNormalizes() {
        Schema schema = Schema.of(
                json(
                        "{'analysis': {'normalizer': {'n': {'char_filter': [{'type': 'pattern_replace', 'pattern': 'x'}]}}}}"),
                json("{'properties': {'k': {'type': 'keyword', 'normalizer': 'n'}}}"));
        JsonNode query =
                json("{'terms': {'k': " + IntStream.range(0, 100).boxed().toList() + "}}");
        looksUntilRefused(() -> QueryCompiler.compile(schema, query, 0));
    }

    @Test
    void aQueryIsStoppedWithinOneTextOfOpenTags() {
        Schema schema = Slow.OPEN_TAGS.schema();
        JsonNode query = json("{'match': {'t': '" + Slow.OPEN_TAGS.text(1) + "'}}");
        looksUntilRefused(() -> QueryCompiler.compile(schema, query, 0));
    }

    @Test
    void aTextWithoutSpacesIsNotTakenOnTrust() {
        assertThat(forNewDocument(50_000).trusts("oak desks ".repeat(5_000))).isTrue();
        assertThat(forNewDocument(1_000_000).trusts("_".repeat(50_000))).isFalse();
    }

    private static AnalysisMeter forNewDocument(long trustedCharacters) {
        return AnalysisMeter.forNewDocument(new AnalysisMeter.Shared(trustedCharacters), _ -> {});
    }

    private static long looksToParse(Slow slow, int size) {
        AtomicLong looks = new AtomicLong();
        ticking(looks, Duration.ZERO, () -> slow.parse(forNewDocument(0), size));
        return looks.get();
    }

    private static long looksUntilRefused(ScopedValue.CallableOp<Object, IOException> work) {
        AtomicLong looks = new AtomicLong();
        assertThatThrownBy(() -> ticking(looks, SLOW_TICK, work))
                .isInstanceOfSatisfying(
                        SluiceException.class,
                        refusal -> assertThat(refusal.status()).isEqualTo(400))
                .hasMessageContaining("more than 5 s of a core");
        return looks.get();
    }

    private static <T, E extends Exception> T ticking(
            AtomicLong looks, Duration tick, ScopedValue.CallableOp<T, E> work) throws E {
        return CoreTime.by(() -> looks.incrementAndGet() * tick.toNanos(), work);
    }

    private static ObjectNode json(String text) {
        return (ObjectNode) Json.parse(text.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }
}
