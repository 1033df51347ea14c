package io.sluice.mapping;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.index.document.MetadataFields;
import io.sluice.json.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class IndexOrderTest {
    private static final String MAPPINGS = """
            {'properties': {'word': {'type': 'keyword'}, 'whole': {'type': 'long'}, 'real': {'type': 'double', 'index': false},
              'story': {'type': 'text'}, 'plain': {'type': 'keyword', 'doc_values': false}, 'box': {'properties': {}}}}""";

    private static final List<String> WORDS =
            List.of("", "\0", "\0\0", "\0\1", "\1", "a", "a\0", "a\0b", "ab", "b", "é");

    private final Random random = new Random(1);

    @Test
    void keysCompareAsTheSettingsAsk() {
        for (int round = 0; round < 200; round++) {
            List<String> fields = new ArrayList<>(List.of("word", "whole", "real"));
            Collections.shuffle(fields, random);
            ObjectNode settings = Json.object();
            Comparator<JsonNode> asked = (_, _) -> 0;
            for (String field : fields.subList(0, 1 + random.nextInt(3)))
                asked = asked.thenComparing(addLevel(field, settings.withObjectProperty("sort")));
            Schema schema = Schema.ofNew(settings, json(MAPPINGS));
            for (int pair = 0; pair < 50; pair++) {
                JsonNode one = document();
                JsonNode other = document();
                assertThat(Integer.signum(keyOf(schema, one).compareTo(keyOf(schema, other))))
                        .as("%s and %s under %s", one, other, settings)
                        .isEqualTo(Integer.signum(asked.compare(one, other)));
            }
        }
    }

    private Comparator<JsonNode> addLevel(String field, ObjectNode sort) {
        boolean descending = random.nextBoolean();
        boolean greatest = random.nextBoolean();
        boolean first = random.nextBoolean();
        sort.withArrayProperty("field").add(field);
        sort.withArrayProperty("order").add(descending ? "DESC" : "asc");
        sort.withArrayProperty("mode").add(greatest ? "max" : "min");
        sort.withArrayProperty("missing").add(first ? "_first" : "_last");
        Comparator<JsonNode> values = field.equals("word")
                ? Comparator.comparing(JsonNode::asText)
                : Comparator.comparingDouble(JsonNode::asDouble);
        Comparator<JsonNode> directed = descending ? values.reversed() : values;
        return Comparator.comparing(
                document -> document.path(field)
                        .valueStream()
                        .min(greatest ? values.reversed() : values)
                        .orElse(null),
                first ? Comparator.nullsFirst(directed) : Comparator.nullsLast(directed));
    }

    private JsonNode document() {
        ObjectNode document = Json.object();
        ArrayNode words = document.putArray("word");
        ArrayNode wholes = document.putArray("whole");
        ArrayNode reals = document.putArray("real");
        random.ints(random.nextInt(3), 0, WORDS.size()).forEach(n -> words.add(WORDS.get(n)));
        random.longs(random.nextInt(3), -2, 3).forEach(n -> wholes.add(n << (8 * random.nextInt(2))));
        random.ints(random.nextInt(3), -2, 3).forEach(n -> reals.add(n / 2.0));
        return document;
    }

    private static BytesRef keyOf(Schema schema, JsonNode document) {
        return keysOf(schema, document).findAny().orElseThrow();
    }

    private static Stream<BytesRef> keysOf(Schema schema, JsonNode document) {
        return ((ParsedDocument.Fields) DocumentParser.parse(schema, "1", Json.toBytes(document)))
                .fields().stream()
                        .filter(field -> field.name().equals(MetadataFields.ORDER_KEY))
                        .map(IndexableField::binaryValue);
    }

    @Test
    void theDefaultsAreOpenSearchs() {
        Schema plain = Schema.ofNew(json("{'sort': {'field': 'whole, real', 'order': 'asc, desc'}}"), json(MAPPINGS));
        Schema spelled = Schema.ofNew(
                json(
                        "{'sort': {'field': ['whole', 'real'], 'order': ['asc', 'desc'], 'mode': ['min', 'max'], 'missing': ['_last', '_last']}}"),
                json(MAPPINGS));
        assertThat(plain.rules().order()).isEqualTo(spelled.rules().order());
        assertThat(keysOf(Schema.ofNew(Json.object(), json(MAPPINGS)), document()))
                .isEmpty();
    }

    /** Lucene would refuse the document for a key that is longer than a term. */
    @Test
    void theLongestKeywordsHaveAShortKey() {
        Schema schema = Schema.ofNew(json("{'sort': {'field': ['word', 'word']}}"), json(MAPPINGS));
        char[] longest = new char[32_766];
        Arrays.fill(longest, 'a');
        assertThat(keyOf(schema, Json.object().put("word", new String(longest))).length)
                .isEqualTo(512);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'field': 'nope'}                           | unknown index sort field:[nope]
            {'field': 'box'}                            | unknown index sort field:[box]
            {'field': 'story'}                          | docvalues not found for index sort field:[story]
            {'field': 'plain'}                          | docvalues not found for index sort field:[plain]
            {'order': 'asc'}                            | index.sort.field:[] index.sort.order:[asc], size mismatch
            {'field': ['word', 'whole'], 'mode': 'min'} | size mismatch
            {'field': 'word', 'order': 'up'}            | Illegal sort order:[up]
            {'field': 'word', 'mode': 'avg'}            | Illegal index sort mode:[avg]
            {'field': 'word', 'missing': '5'}           | Illegal missing value:[5]
            """)
    void refuses(String sort, String reason) {
        SchemaTest.assertRefused(
                () -> Schema.ofNew(json("{'sort': " + sort + "}"), json(MAPPINGS)), "illegal_argument", reason);
    }
}
