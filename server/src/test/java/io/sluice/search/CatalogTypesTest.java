package io.sluice.search;

import static io.sluice.search.SearchRig.assertFails;
import static io.sluice.search.SearchRig.ids;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.compare.Dice;
import io.sluice.error.SluiceException;
import io.sluice.index.IndexResources;
import io.sluice.json.Json;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.Schema;
import io.sluice.search.column.Thresholds;
import io.sluice.search.plan.Techniques;
import io.sluice.write.FakeCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ranges, shapes and kinds of text, and the queries that score or match by a document's own numbers. */
final class CatalogTypesTest {
    private static final String MAPPINGS = """
            {"properties": {
              "title": {"type": "text", "fields": {"typed": {"type": "search_as_you_type"}, "plain": {"type": "match_only_text"},
                "words": {"type": "token_count", "analyzer": "stop", "enable_position_increments": false, "null_value": 7}}},
              "body": {"type": "text"}, "more": {"type": "text"}, "tags": {"type": "keyword"}, "needed": {"type": "integer"},
              "listed": {"type": "date"}, "added": {"type": "date", "format": "epoch_second"},
              "place": {"type": "geo_point"}, "area": {"type": "geo_shape"},
              "sizes": {"type": "integer_range"}, "open": {"type": "date_range", "format": "yyyy-MM-dd"}, "net": {"type": "ip_range"},
              "offers": {"type": "nested", "include_in_parent": true, "properties": {"days": {"type": "double_range"}}}}}""";

    private final Dice dice = new Dice(1);
    private SearchRig rig;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        FakeCatalog catalog = new FakeCatalog(1, MAPPINGS);
        catalog.replaceSettings("{\"corrected\": \"0.6\"}");
        rig = new SearchRig(root, 2, new IndexResources(), catalog);
    }

    @AfterEach
    void close() throws IOException {
        System.clearProperty(Thresholds.EAGER);
        rig.close();
    }

    private JsonNode search(String query) {
        return rig.node("p").request("search", "preference=_only_local", "{'size': 10000, 'query': " + query + "}");
    }

    private List<String> found(String query) {
        JsonNode answer = search(query);
        assertThat(answer.has("error")).as("%s", answer).isFalse();
        return ids(answer);
    }

    private static List<String> where(int count, IntPredicate wanted) {
        return IntStream.range(0, count)
                .filter(wanted)
                .mapToObj(String::valueOf)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(strings = {"search_as_you_type", "match_only_text", "token_count", "long_range", "geo_shape"})
    void anIndexThatAnOlderReleaseMayOpenCannotHaveThem(String type) {
        ObjectNode mappings = (ObjectNode) SearchRig.json("{'properties': {'a': {'type': '" + type + "'}}}");
        assertThatThrownBy(() -> Schema.ofNew(Json.object().put("corrected", "0.4"), mappings))
                .hasMessageContaining("feature level 3");
    }

    @Test
    void anUnfinishedPhraseFindsWhatItWouldByExpandingItsLastWord() throws IOException {
        Supplier<String> word = () -> dice.pick("a", "ab", "abc", "b", "the", "bb".repeat(10));
        Supplier<String> text = () -> "'" + String.join(" ", dice.some(1, 5, word)) + "'";
        rig.load(dice.some(200, 200, () -> "{'title': " + dice.some(1, 2, text) + "}")
                .toArray(String[]::new));
        for (int round = 0; round < 100; round++) {
            String query = "{'match_phrase_prefix': {'%s': {'query': " + text.get() + "}}}";
            assertThat(found(query.formatted("title.typed")))
                    .as(query)
                    .containsExactlyInAnyOrderElementsOf(found(query.formatted("title")));
        }
    }

    /** A field in which some document has two values is read from its file, and any other from a column. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theNearestAreFoundThoughFarOnesAreSkipped(int mostValues) throws IOException {
        System.setProperty(Thresholds.EAGER, "true");
        Supplier<String> place = () -> "[" + dice.between(-180, 180) + ", " + dice.between(-9_000, 9_000) / 100.0 + "]";
        Supplier<String> date = () -> String.valueOf(dice.between(0, 1_000_000) * 60_000L);
        rig.load(dice.some(
                        3_000,
                        3_000,
                        () -> "{'body': '%s', 'place': %s, 'listed': %s}"
                                .formatted(
                                        dice.pick("a", "a b", "b"),
                                        dice.some(0, mostValues, place),
                                        dice.some(0, mostValues, date)))
                .toArray(String[]::new));
        for (int round = 0; round < 150; round++) {
            String near = "{'distance_feature': {'field': '%s', 'origin': %s, 'pivot': '%s', 'boost': 5}}";
            near = dice.oneIn(2)
                    ? near.formatted("place", place.get(), dice.pick("5km", "900km"))
                    : near.formatted("listed", date.get(), dice.pick("1h", "9d"));
            String body = "{'size': " + dice.pick(1, 10) + ", 'query': "
                    + dice.pick(near, "{'bool': {'must': {'match': {'body': 'a'}}, 'should': " + near + "}}");
            JsonNode plain = rig.node("p")
                    .request("search", "preference=_only_local", body + ", '" + Techniques.OPTION + "': ['*']}");
            assertThat(plain.at("/hits/hits")).isNotEmpty();
            assertThat(rig.node("p")
                            .request("search", "preference=_only_local", body + "}")
                            .path("hits"))
                    .as(body)
                    .isEqualTo(plain.path("hits"));
        }
    }

    private record Span(int first, int last) {
        boolean is(String relation, Span asked) {
            return switch (relation) {
                case "within" -> first >= asked.first && last <= asked.last;
                case "contains" -> first <= asked.first && last >= asked.last;
                default -> first <= asked.last && last >= asked.first;
            };
        }

        String ends() {
            return "'gte': " + first + ", 'lte': " + last;
        }
    }

    private Span span() {
        int first = dice.between(-20, 20);
        return new Span(first, first + dice.between(0, 12));
    }

    @Test
    void oneSpanOfADocumentMustHaveTheRelation() throws IOException {
        List<List<Span>> spans = dice.some(300, 300, () -> dice.some(0, 3, this::span));
        rig.load(spans.stream()
                .map(own -> "{'sizes': "
                        + own.stream()
                                .map(one -> "{'gt': " + (one.first - 1) + ", 'lt': " + (one.last + 1) + "}")
                                .toList()
                        + ", 'offers': "
                        + own.stream()
                                .map(one -> "{'days': {" + one.ends() + "}}")
                                .toList() + "}")
                .toArray(String[]::new));
        for (int round = 0; round < 60; round++) {
            Span asked = span();
            String relation = dice.pick("intersects", "within", "contains");
            List<String> expected =
                    where(spans.size(), n -> spans.get(n).stream().anyMatch(one -> one.is(relation, asked)));
            for (String field : List.of("sizes", "offers.days"))
                assertThat(found("{'range': {'%s': {%s, 'relation': '%s'}}}".formatted(field, asked.ends(), relation)))
                        .containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'term': {'open': '2026-03-05'}}                                               | 0 1
            {'range': {'open': {'gt': '2026-03-09'}}}                                      | 1
            {'terms': {'net': ['10.1.2.3', '::1']}}                                        | 0
            {'range': {'net': {'gte': '10.0.0.0', 'lte': '10.0.0.9', 'relation': 'within'}}} | 1
            {'exists': {'field': 'open'}}                                                  | 0 1
            {'term': {'title.words': 2}}                                                   | 1
            {'term': {'title.words': 7}}                                                   | 2
            {'match_phrase': {'title.plain': 'oak desk'}}                                  | 0
            {'match_bool_prefix': {'title.typed': 'la'}}                                   | 0 1
            {'match_bool_prefix': {'title.typed._2gram': 'desk la'}}                       | 0
            {'match': {'title.typed._3gram': 'the desk lamp'}}                             |
            {'prefix': {'title.typed._3gram': 'the lamp des'}}                             | 1
            {'geo_shape': {'area': {'shape': 'POINT (1 1)', 'relation': 'contains'}}}      | 0
            {'geo_shape': {'area': {'shape': 'POINT (5 5)'}}}                              |
            {'geo_shape': {'area': {'shape': 'POINT (-179 0)'}}}                           | 1
            {'geo_shape': {'area': {'shape': 'BBOX (-1, 11, 11, -1)', 'relation': 'within'}}}   | 0 2
            {'geo_shape': {'area': {'shape': 'BBOX (-1, 11, 11, -1)', 'relation': 'disjoint'}}} | 1
            {'geo_distance': {'area': [3, 8], 'distance': '1km'}}                          | 0 2
            {'geo_shape': {'place': {'shape': 'POLYGON ((0 0, 2 0, 2 2, 0 0))'}}}          | 0
            {'geo_shape': {'area': {'shape': {'type': 'circle', 'coordinates': [5, 5], 'radius': '200km'}}}} | 0
            {'match_phrase_prefix': {'title.typed': {'query': 'desk l', 'max_expansions': 1}}} | 0
            {'query_string': {'query': '2026-03-02', 'fields': ['op*']}}                   | 0
            {'range': {'open': {'gte': '2026-03-01', 'lte': '2026-03-09', 'relation': 'contains'}}} | 0
            {'range': {'open': {'gte': '2026-03-01', 'lte': '2026-03-09', 'relation': 'within'}}}   | 0
            {'prefix': {'title.typed': {'value': 'Oak DE', 'case_insensitive': true}}}     | 0
            {'prefix': {'title.typed._2gram': {'value': 'The Lamp d', 'case_insensitive': true}}} | 1
            {'query_string': {'query': 'oak'}}                                             | 0
            """)
    void eachTypeFindsWhatItsValuesSay(String query, @Nullable String expected) throws IOException {
        rig.load("""
                {'title': 'Oak desk lamp', 'open': {'gte': '2026-03-01', 'lte': '2026-03-09'}, 'net': '10.1.0.0/16', 'place': [1.5, 1],
                 'area': {'type': 'Polygon', 'coordinates': [[[0,0],[10,0],[10,10],[0,10],[0,0]], [[4,4],[6,4],[6,6],[4,6],[4,4]]]}}""", """
                {'title': 'the lamp desk', 'open': {'gte': '2026-03-05'}, 'net': {'gt': '10.0.0.1', 'lt': '10.0.0.5'}, 'place': [1, 1.5],
                 'area': {'type': 'envelope', 'coordinates': [[170, 5], [-170, -5]]}}""", "{'title': null, 'area': 'GEOMETRYCOLLECTION (POINT (3 8), LINESTRING (7 1, 8 2))'}");
        assertThat(found(query)).containsExactlyInAnyOrder(expected == null ? new String[0] : expected.split(" "));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'sizes': {'gt': 1, 'lt': 2}}                                                       | is empty
            {'sizes': {'from': 1}}                                                              | [from]
            {'sizes': 5}                                                                        | must be an object
            {'area': 'POLYGON ((0 0, 2 2, 2 0, 0 2, 0 0))'}                                     | self-intersection
            {'area': 'POLYGON ((170 0, -170 0, -170 5, 170 5, 170 0))'}                         | date line
            {'area': 'POLYGON (('}                                                              | not a shape
            {'area': {'type': 'point', 'coordinates': [200, 0]}}                                | longitude
            {'area': {'type': 'polygon', 'coordinates': []}}                                    | points
            """)
    void aMalformedValueIsRefused(String source, String words) {
        assertThatThrownBy(() -> DocumentParser.parse(rig.schema, "1", Json.toBytes(SearchRig.json(source))))
                .isInstanceOf(SluiceException.class)
                .hasMessageContaining(words);
    }

    @Test
    void aRangeThatBeginsAfterADayLacksAllOfIt() throws IOException {
        rig.load("{'open': {'gt': '2026-03-01', 'lt': '2026-03-03'}}");
        assertThat(Stream.of(1, 2, 3)
                        .filter(day -> !found("{'term': {'open': '2026-03-0" + day + "'}}")
                                .isEmpty()))
                .containsExactly(2);
    }

    @Test
    void aRangeObeysItsIndexsCoerce() {
        Schema strict = Schema.ofNew(
                (ObjectNode) SearchRig.json("{'corrected': '0.6', 'mapping': {'coerce': 'false'}}"),
                (ObjectNode) SearchRig.json("{'properties': {'ages': {'type': 'integer_range'}}}"));
        assertThatThrownBy(
                        () -> DocumentParser.parse(strict, "1", Json.toBytes(SearchRig.json("{'ages': {'gte': 2.9}}"))))
                .hasMessageContaining("ages");
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '`',
            value = {
                "listed, '2026-08-14'",
                "listed, '2026-08-14T17:00||/d'",
                "listed, 1786665600000",
                "added, 1786665600"
            })
    void theNearestDateIsTheOriginItself(String field, String origin) throws IOException {
        rig.load(
                "{'listed': '2026-08-13', 'added': 1786579200}",
                "{'listed': '2026-08-14', 'added': 1786665600}",
                "{'listed': '2026-08-15', 'added': 1786752000}");
        JsonNode best = search(
                        "{'distance_feature': {'field': '%s', 'origin': %s, 'pivot': '1d'}}".formatted(field, origin))
                .at("/hits/hits/0");
        assertThat(best.get("_id").asText()).isEqualTo("1");
        assertThat(best.get("_score").asDouble()).isOne();
    }

    @Test
    void eachDocumentSaysHowManyTermsItNeeds() throws IOException {
        Supplier<String> tag = () -> "'t" + dice.between(0, 11) + "'";
        List<List<String>> tags = dice.some(300, 300, () -> dice.some(0, 6, tag));
        int[] needed = dice.some(300, 300, () -> dice.between(-1, 4)).stream()
                .mapToInt(Integer::intValue)
                .toArray();
        for (int round = 0; round < 40; round++) {
            for (int n = 0; n < needed.length; n++) {
                if (round > 0 && !dice.oneIn(20)) continue;
                needed[n] = dice.between(-1, 4);
                rig.shards
                        .getFirst()
                        .put(
                                "" + n,
                                SearchRig.json("{'tags': " + tags.get(n) + ", 'needed': "
                                                + (needed[n] < 0 ? null : needed[n]) + "}")
                                        .toString());
            }
            rig.publish();
            List<String> asked = dice.some(1, 12, tag).stream().distinct().toList();
            List<String> expected = where(
                    needed.length,
                    n -> needed[n] >= 0
                            && asked.stream().filter(tags.get(n)::contains).count() >= Math.max(1, needed[n]));
            for (String rule : List.of(
                    "field': 'needed'", "script': 'doc.needed.empty ? params.num_terms + 1 : doc.needed.value'"))
                assertThat(found("{'terms_set': {'tags': {'terms': " + asked + ", 'minimum_should_match_" + rule
                                + "}}}"))
                        .containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    @Test
    void theNearestValueScoresOneHalfAtThePivot() throws IOException {
        rig.load(
                "{'listed': 0, 'place': [0, 0]}", "{'listed': [86400000, 999999999], 'place': [[0, 9], [0, 1]]}", "{}");
        for (String options :
                List.of("'listed', 'origin': 0, 'pivot': '1d'", "'place', 'origin': [0, 0], 'pivot': '111195m'")) {
            List<JsonNode> scores = search("{'distance_feature': {'boost': 4, 'field': " + options + "}}")
                    .findValues("_score");
            assertThat(scores.stream().mapToDouble(JsonNode::asDouble).toArray())
                    .containsExactly(new double[] {4, 2}, within(1e-4));
            List<JsonNode> sums = search(
                            "{'bool': {'boost': 2, 'must': {'match_all': {}}, 'should': {'distance_feature': {'boost': 4, 'field': "
                                    + options + "}}}}")
                    .findValues("_score");
            assertThat(sums.stream().mapToDouble(JsonNode::asDouble).toArray())
                    .containsExactly(new double[] {10, 6, 2}, within(1e-4));
        }
        assertFails(
                search("{'distance_feature': {'field': 'needed', 'origin': 0, 'pivot': 1}}"),
                400,
                "a date or a geo_point");
    }

    @Test
    void combinedFieldsScoreAsInPlainLucene() throws IOException {
        System.setProperty(Thresholds.EAGER, "true");
        IntFunction<String> words =
                most -> String.join(" ", dice.some(1, most, () -> "w" + dice.between(0, dice.between(0, 60))));
        for (int round = 0; round < 3; round++) {
            for (int n = 0; n < 1_500; n++) {
                ObjectNode listing = Json.object().put("title", words.apply(6)).put("more", words.apply(3));
                rig.shards
                        .getFirst()
                        .put(
                                "" + dice.between(0, 3_000),
                                (dice.oneIn(4) ? listing : listing.put("body", words.apply(50))).toString());
            }
            rig.publish();
            for (int i = 0; i < 60; i++) {
                String body =
                        "{'size': %d, 'track_total_hits': %s, 'query': {'combined_fields': {'query': '%s', 'operator': '%s', 'fields': [%s]}}"
                                .formatted(
                                        dice.pick(1, 10, 50),
                                        dice.pick("true", "false"),
                                        words.apply(3),
                                        dice.pick("and", "or"),
                                        dice.pick("'title^3'", "'title^1.7', 'body'", "'title^2.5', 'body', 'more^4'"));
                JsonNode plain =
                        rig.node("p").search("preference=_only_local", body + ", '" + Techniques.OPTION + "': '*'}");
                assertThat(rig.node("p")
                                .search("preference=_only_local", body + "}")
                                .get("hits"))
                        .as(body)
                        .isEqualTo(plain.get("hits"));
            }
        }
        assertFails(search("{'combined_fields': {'query': 'a', 'fields': ['title', 'tags']}}"), 400, "[tags]");
    }

    @Test
    void oneWordOfCombinedFieldsDoesNotMeetAMinimumOfTwo() throws IOException {
        rig.load("{'title': 'oak desk', 'body': 'oak'}");
        String query = "{'combined_fields': {'query': 'oak', 'fields': ['title', 'body'], 'minimum_should_match': %d}}";
        assertThat(found(query.formatted(1))).containsExactly("0");
        assertThat(found(query.formatted(2))).isEmpty();
    }
}
