package io.sluice.query;

import static io.sluice.compare.Dice.object;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.compare.Dice;
import io.sluice.compare.RandomCatalog;
import io.sluice.compare.RandomQueries;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.ParsedDocument;
import io.sluice.mapping.Schema;
import io.sluice.mapping.analysis.Analyzers;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Damages valid mappings, documents and queries. Each must then work, or be refused with a 400. */
class ParserFuzzTest {
    private static final List<Object> ODD_VALUES = List.of(
            "",
            " ",
            "*",
            ".",
            "a.b",
            "_id",
            "\\",
            "\ud800",
            "((\"",
            "a:[1 TO",
            "~9 ^",
            "a~0.5 b^2",
            "\"a b\"~1e9",
            "now+999999999y",
            "now/",
            "||",
            "NaN",
            "1e999999999",
            "-",
            "%",
            "1<",
            "AUTO:9,",
            "title^x",
            "x".repeat(40_000),
            "a ".repeat(2000),
            "keyword",
            "object",
            "date",
            "text",
            "stock",
            "listed",
            0,
            -1,
            1.5,
            1e300,
            Integer.MAX_VALUE,
            Long.MIN_VALUE,
            Long.MAX_VALUE,
            true,
            List.of(),
            List.of(List.of()),
            object(),
            object("a", 1),
            Json.MAPPER.nullNode());

    private interface Attempt {
        void run() throws IOException;
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("fuzz.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void queries(long seed) throws IOException {
        var dice = new Dice(seed);
        var catalog = new RandomCatalog(dice);
        var index = new MemoryIndex(
                Schema.of(catalog.settings(), catalog.mappings()),
                IntStream.range(0, 30).mapToObj(catalog::document).toList());
        var queries = new RandomQueries(dice);
        for (int i = 0; i < 1500; i++) {
            ObjectNode query = queries.query(2);
            worksOrIsRefused(query, () -> {
                assertThat(index.compile(query))
                        .isEqualTo(index.compile(query))
                        .hasSameHashCodeAs(index.compile(query));
                Map<String, Float> scores = index.search(query);
                assertThat(scores).hasSize(index.count(query));
                assertThat(index.bestScore(query))
                        .isCloseTo(scores.values().stream().findFirst().orElse(0f), within(1e-3f));
            });
            ObjectNode damaged = damage(dice, query);
            worksOrIsRefused(damaged, () -> index.search(damaged));
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void mappings(long seed) {
        var dice = new Dice(seed);
        var catalog = new RandomCatalog(dice);
        for (int i = 0; i < 300; i++) {
            ObjectNode settings = catalog.settings();
            ObjectNode mappings = catalog.mappings();
            Schema intact = Schema.of(settings, mappings);
            ObjectNode damaged = damage(dice, dice.oneIn(4) ? settings : mappings);
            worksOrIsRefused(damaged, () -> intact.merge(mappings));
            worksOrIsRefused(damaged, () -> {
                Schema schema = Schema.of(settings, mappings);
                ObjectNode stored = (ObjectNode) Json.parse(Json.toBytes(schema.mappings()));
                assertThat(Schema.of(settings, stored)
                                .merge(mappings)
                                .mappings()
                                .toString())
                        .isEqualTo(schema.mappings().toString());
                DocumentParser.parse(schema, "id", Json.toBytes(catalog.document(0)));
            });
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theIndexWriterTakesEveryDocumentThatParses(long seed) throws IOException {
        var dice = new Dice(seed);
        var catalog = new RandomCatalog(dice);
        Schema schema = Schema.of(catalog.settings(), catalog.mappings());
        try (var writer = new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig(Analyzers.KEYWORD))) {
            for (int n = 0; n < 1500; n++) {
                ObjectNode document = damage(dice, dice.oneIn(4) ? catalog.oddDocument(n) : catalog.document(n));
                byte[] source = Json.toBytes(document);
                if (dice.oneIn(4)) source[dice.between(0, source.length - 1)] = (byte) dice.between(0, 255);
                worksOrIsRefused(document, () -> {
                    if (DocumentParser.parse(schema, "id", source) instanceof ParsedDocument.Fields parsed)
                        writer.addDocument(parsed.fields());
                });
            }
            assertThat(writer.getDocStats().numDocs).isPositive();
        }
    }

    private static void worksOrIsRefused(JsonNode input, Attempt attempt) {
        try {
            attempt.run();
        } catch (SluiceException refusal) {
            assertThat(refusal.status()).isEqualTo(400);
        } catch (IOException | RuntimeException | AssertionError e) {
            throw new AssertionError("failed on " + input.toString().replaceAll("(x|a ){50,}+", "..."), e);
        }
    }

    /** Replaces, renames or removes one value, in place. */
    private static ObjectNode damage(Dice dice, ObjectNode root) {
        JsonNode container = dice.among(containers(root).toList());
        JsonNode odd = Json.MAPPER.valueToTree(dice.among(ODD_VALUES));
        if (container instanceof ArrayNode array) array.add(odd);
        if (container instanceof ObjectNode object && !object.isEmpty()) {
            String key =
                    dice.among(object.propertyStream().map(Map.Entry::getKey).toList());
            switch (dice.between(0, 5)) {
                case 0 -> object.remove(key);
                case 1 -> object.set(odd.asText(), object.remove(key));
                default -> object.set(key, odd);
            }
        }
        return root;
    }

    private static Stream<JsonNode> containers(JsonNode node) {
        return node.isContainerNode()
                ? Stream.concat(Stream.of(node), node.valueStream().flatMap(ParserFuzzTest::containers))
                : Stream.empty();
    }
}
