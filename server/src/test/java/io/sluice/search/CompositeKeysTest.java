package io.sluice.search;

import static io.sluice.compare.Dice.clause;
import static io.sluice.compare.Dice.json;
import static io.sluice.compare.Dice.object;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.AtFeatureLevel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Pages of one bucket must add up to one large page, for every type of key and every two types that indices may give one field. */
class CompositeKeysTest {
    /** By the name of an index: its field's mapping, and then its values. */
    private static final Map<String, List<String>> NUMBERS = new TreeMap<>(Map.of(
            "boolean", List.of("'boolean'", "true", "false"),
            "date", List.of("'date'", "'1969-12-31'", "'2026-03-01T10:00:00.001Z'", "'2026-03-01T10:00:00.002Z'"),
            "seconds", List.of("'date','format':'epoch_second'", "3", "1767225600"),
            "double",
                    List.of(
                            "'double'",
                            "-0.0",
                            "0.1",
                            "3",
                            "-1e19",
                            "9007199254740992",
                            "1.8446744073709552e19",
                            "1e300"),
            "float", List.of("'float'", "0.1", "0", "3e38"),
            "half", List.of("'half_float'", "0.1", "12"),
            "integer", List.of("'integer'", "-1", "3", "12", "2026"),
            "long",
                    List.of(
                            "'long'",
                            "-9223372036854775808",
                            "9007199254740992",
                            "9007199254740993",
                            "9223372036854775807"),
            "scaled", List.of("'scaled_float','scaling_factor':100", "0.07", "4.35", "-1.15"),
            "unsigned",
                    List.of(
                            "'unsigned_long'",
                            "0",
                            "9223372036854775808",
                            "18446744073709551614",
                            "18446744073709551615")));

    private static final Map<String, List<String>> TEXTS = new TreeMap<>(Map.of(
            "keyword", List.of("'keyword'", "''", "'1'", "'::0002'", "'\uFFFD'", "'\uD83E\uDE91'", "'null'"),
            "ip", List.of("'ip'", "'::1'", "'::2'", "'10.0.0.1'", "'9.0.0.1'")));

    private static SearchRig rig;

    @BeforeAll
    static void load(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 1);
        rig.load("{}");
        for (Map<String, List<String>> indices : List.of(NUMBERS, TEXTS)) {
            for (var index : indices.entrySet()) {
                List<String> given = index.getValue();
                RigShard shard = rig.addIndex(
                        index.getKey(), json("{'properties':{'f':{'type':%s}}}".formatted(given.getFirst())));
                shard.put("none", "{}");
                for (int i = 1; i < given.size(); i++)
                    shard.put("" + i, "{\"f\":" + given.get(i).replace('\'', '"') + "}");
                shard.publish();
            }
        }
    }

    @AfterAll
    static void close() throws IOException {
        rig.close();
    }

    private static JsonNode page(String indices, ObjectNode source, int size, JsonNode after) {
        ObjectNode composite =
                clause("composite", "size", size, "sources", List.of(object("f", source)), "after", after);
        return rig.node("client")
                .request(
                        "search",
                        "index=" + indices,
                        object("size", 0, "aggs", object("c", composite)).toString());
    }

    /** Returns the buckets, which are none if the large page is refused. */
    private static List<JsonNode> checkPages(String indices, ObjectNode source) {
        JsonNode large = page(indices, source, 100, null);
        if (large.path("status").asInt() == 400) return List.of();
        List<JsonNode> whole = large.at("/aggregations/c/buckets").valueStream().toList();
        List<JsonNode> paged = new ArrayList<>();
        JsonNode after = null;
        do {
            JsonNode answer = page(indices, source, 1, after);
            assertThat(answer.has("error"))
                    .as("%s for %s of %s after %s", answer, source, indices, after)
                    .isFalse();
            answer.at("/aggregations/c/buckets").forEach(paged::add);
            after = answer.at("/aggregations/c").get("after_key");
        } while (after != null && paged.size() <= whole.size());
        assertThat(paged).as("%s of %s", source, indices).isNotEmpty().isEqualTo(whole);
        return whole;
    }

    private static List<String> pairsOf(Map<String, List<String>> indices) {
        List<String> pairs = new ArrayList<>();
        for (String one : indices.keySet()) {
            // That index does not map the field.
            pairs.add(one + ",items");
            for (String other : indices.keySet()) if (one.compareTo(other) < 0) pairs.add(one + "," + other);
        }
        return pairs;
    }

    @Test
    void termsOfAnyTwoTypes() {
        for (Map<String, List<String>> indices : List.of(NUMBERS, TEXTS)) {
            for (String pair : pairsOf(indices)) {
                for (String order : List.of("asc", "desc")) {
                    List<JsonNode> buckets =
                            checkPages(pair, clause("terms", "field", "f", "order", order, "missing_bucket", true));
                    assertThat(buckets)
                            .as(pair)
                            .isNotEmpty()
                            .map(bucket -> bucket.get("key"))
                            .doesNotHaveDuplicates();
                }
            }
        }
    }

    private static List<String> keysOf(Iterable<JsonNode> buckets) {
        List<String> keys = new ArrayList<>();
        buckets.forEach(bucket -> keys.add(bucket.at("/key/f").asText()));
        return keys;
    }

    @Test
    void addressesComeInTheirOrderHoweverTheyAreSpelled() {
        List<String> rising = List.of("::1", "::2", "9.0.0.1", "10.0.0.1");
        for (String indices : List.of("ip", "ip,items")) {
            assertThat(keysOf(checkPages(indices, clause("terms", "field", "f"))))
                    .isEqualTo(rising);
            assertThat(keysOf(checkPages(indices, clause("terms", "field", "f", "order", "desc"))))
                    .isEqualTo(rising.reversed());
            Map.of("0:0:0:0:0:0:0:2", 2, "::ffff:9.0.0.1", 3, "9.255.0.0", 3, "100.0.0.0", 4)
                    .forEach((after, seen) -> assertThat(
                                    keysOf(page(indices, clause("terms", "field", "f"), 9, object("f", after))
                                            .at("/aggregations/c/buckets")))
                            .as(after)
                            .isEqualTo(rising.subList(seen, 4)));
        }
        SearchRig.assertFails(page("ip", clause("terms", "field", "f"), 9, object("f", "x")), 400, "not an IP");
    }

    @Test
    @AtFeatureLevel(3)
    void besideOlderNodesAddressesComeInTheOrderOfTheirTexts() {
        assertThat(keysOf(checkPages("ip", clause("terms", "field", "f"))))
                .containsExactly("10.0.0.1", "9.0.0.1", "::1", "::2");
    }

    @Test
    void keysThatAreFormattedOrRounded() {
        List<ObjectNode> sources = List.of(
                clause("terms", "field", "f", "format", "0"),
                clause("terms", "field", "f", "format", "yyyy", "order", "desc"),
                clause("terms", "field", "f", "value_type", "string"),
                clause("terms", "field", "f", "script", "_value / 3"),
                clause("histogram", "field", "f", "interval", 0.01),
                clause("date_histogram", "field", "f", "calendar_interval", "1y", "format", "yyyy"));
        for (ObjectNode source : sources) {
            long answered = pairsOf(NUMBERS).stream()
                    .filter(pair -> !checkPages(pair, source).isEmpty())
                    .count();
            assertThat(answered).as("%s", source).isGreaterThan(10);
        }
    }

    @Test
    void numbersBesideBooleansAreShownAsNumbers() {
        assertThat(checkPages("boolean,integer", clause("terms", "field", "f")))
                .map(bucket -> bucket.at("/key/f").toString())
                .containsExactly("-1", "0", "1", "3", "12", "2026");
        JsonNode terms =
                rig.node("client").search("index=boolean,integer", "{'size':0,'aggs':{'t':{'terms':{'field':'f'}}}}");
        assertThat(terms.findValues("key_as_string")).isEmpty();
    }
}
