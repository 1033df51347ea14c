package io.sluice.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.index.document.ListedTokens;
import io.sluice.json.Json;
import io.sluice.mapping.analysis.Analyzers;
import io.sluice.mapping.analysis.AsciiChain;
import io.sluice.mapping.field.MappedCompletion.Completion;
import io.sluice.mapping.field.MappedText;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.miscellaneous.ConcatenateGraphFilter;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever shortcut a text takes, its terms and positions are those that its analyzer makes. So its norms and scores are too. */
final class IndexedTokensTest {
    private static final int GAP = 7;
    private static final List<String> PIECES = List.of(
            " ",
            " ",
            " ",
            " ",
            "the",
            "Sofa",
            "couch",
            "TV",
            "running",
            "3.5",
            "1,000",
            "it's",
            "a_b",
            ".",
            "-",
            ":",
            "größe",
            "日本",
            "x".repeat(90));

    private static final String SETTINGS = """
            {"analysis": {
              "filter": {"starts": {"type": "edge_ngram", "min_gram": 2, "max_gram": 12},
                         "whole": {"type": "edge_ngram", "min_gram": 3, "max_gram": 4, "preserve_original": true},
                         "triples": {"type": "shingle", "min_shingle_size": 3, "max_shingle_size": 4, "token_separator": "A"},
                         "alike": {"type": "synonym_graph", "synonyms": ["sofa, couch", "tv, television set"]}},
              "analyzer": {"stopped": {"type": "standard", "stopwords": ["the"]},
                           "cut": {"type": "standard", "max_token_length": 5},
                           "starts": {"tokenizer": "standard", "filter": ["lowercase", "stop", "starts"]},
                           "folded": {"tokenizer": "standard", "filter": ["asciifolding", "lowercase"]},
                           "cased": {"tokenizer": "standard", "filter": ["starts"]},
                           "edges": {"tokenizer": "standard", "filter": ["lowercase", "asciifolding", "starts"]},
                           "whole": {"tokenizer": "standard", "filter": ["lowercase", "whole"]},
                           "triples": {"tokenizer": "standard", "filter": ["lowercase", "triples"]},
                           "late": {"tokenizer": "standard", "filter": ["triples", "lowercase"]},
                           "pairs": {"tokenizer": "standard", "filter": ["lowercase", "shingle"]},
                           "alike": {"tokenizer": "standard", "filter": ["lowercase", "alike"]}}}}""";

    @ParameterizedTest
    @CsvSource({
        "standard,true",
        "stopped,false",
        "cut,false",
        "english,false",
        "starts,true",
        "folded,true",
        "cased,true",
        "edges,true",
        "whole,true",
        "triples,true",
        "late,true",
        "pairs,true",
        "alike,true"
    })
    void aTextHasItsAnalyzersTokens(String analyzer, boolean takesAShortcut) throws IOException {
        Schema schema = schema(analyzer, true);
        Random random = new Random(analyzer.hashCode());
        TokenStream reuse = null;
        int listed = 0;
        for (int round = 0; round < 500; round++) {
            String text = text(random, round % 10 == 0 ? 200 : 12);
            reuse = fieldsOf(schema, "text", text).getFirst().tokenStream(Analyzers.KEYWORD, reuse);
            if (reuse instanceof ListedTokens) listed++;
            assertThat(read(reuse, 0))
                    .as(text)
                    .isEqualTo(read(analyzerOf(schema).tokenStream("text", text), GAP));
        }
        if (takesAShortcut) assertThat(listed).isGreaterThan(100);
    }

    @ParameterizedTest
    @CsvSource({
        "folded,true",
        "edges,true",
        "whole,true",
        "triples,true",
        "pairs,true",
        "starts,false",
        "cased,false",
        "late,false"
    })
    void onlyTheUsualChainsHaveAShortcutForAscii(String analyzer, boolean has) {
        assertThat(AsciiChain.of(analyzerOf(schema(analyzer, true))) != null).isEqualTo(has);
    }

    @ParameterizedTest
    @CsvSource({"simple,true", "simple,false", "stopped,true", "english,false", "keyword,true", "alike,true"})
    void aCompletionHasTheFormsOfItsGraph(String analyzer, boolean separated) throws IOException {
        Schema schema = schema(analyzer, separated);
        Random random = new Random(analyzer.hashCode());
        for (int round = 0; round < 500; round++) {
            String text = text(random, 8);
            List<BytesRef> expected = new ArrayList<>();
            try (TokenStream paths =
                    new ConcatenateGraphFilter(analyzerOf(schema).tokenStream("text", text), separated, true, 256)) {
                TermToBytesRefAttribute path = paths.getAttribute(TermToBytesRefAttribute.class);
                paths.reset();
                while (paths.incrementToken()) {
                    if (path.getBytesRef().length > 0) expected.add(BytesRef.deepCopyOf(path.getBytesRef()));
                }
            }
            assertThat(fieldsOf(schema, "suggest", text).stream()
                            .map(field -> Completion.of(field.binaryValue()).form()))
                    .as(text)
                    .isEqualTo(expected);
        }
    }

    private static Schema schema(String analyzer, boolean separated) {
        return Schema.ofNew(parse(SETTINGS), parse("""
                {"properties": {
                  "text": {"type": "text", "analyzer": "%1$s", "position_increment_gap": %2$d},
                  "suggest": {"type": "completion", "analyzer": "%1$s", "preserve_separators": %3$b, "max_input_length": 1000}}}""".formatted(analyzer, GAP, separated)));
    }

    private static ObjectNode parse(String json) {
        return (ObjectNode) Json.parse(json.getBytes(StandardCharsets.UTF_8));
    }

    private static Analyzer analyzerOf(Schema schema) {
        return ((MappedText) Objects.requireNonNull(schema.root().children().get("text"))).analyzer();
    }

    private static String text(Random random, int mostPieces) {
        StringBuilder text = new StringBuilder();
        for (int left = random.nextInt(mostPieces); left > 0; left--)
            text.append(PIECES.get(random.nextInt(PIECES.size())));
        return text.toString();
    }

    private static List<IndexableField> fieldsOf(Schema schema, String name, String text) {
        byte[] source = Json.object().put(name, text).toString().getBytes(StandardCharsets.UTF_8);
        return ((ParsedDocument.Fields) DocumentParser.parse(schema, "id", source))
                .fields().stream().filter(field -> field.name().equals(name)).toList();
    }

    private static List<String> read(TokenStream tokens, int gap) throws IOException {
        List<String> read = new ArrayList<>();
        try (tokens) {
            TermToBytesRefAttribute term = tokens.getAttribute(TermToBytesRefAttribute.class);
            PositionIncrementAttribute increment = tokens.getAttribute(PositionIncrementAttribute.class);
            tokens.reset();
            while (tokens.incrementToken())
                read.add(increment.getPositionIncrement() + " "
                        + term.getBytesRef().utf8ToString());
            tokens.end();
            read.add("then " + (increment.getPositionIncrement() + gap));
        }
        return read;
    }
}
