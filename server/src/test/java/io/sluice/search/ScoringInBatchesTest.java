package io.sluice.search;

import static io.sluice.compare.Dice.clause;
import static io.sluice.compare.Dice.object;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.compare.Dice;
import io.sluice.index.IndexResources;
import io.sluice.search.column.Thresholds;
import io.sluice.search.plan.Techniques;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Functions, scripts, distances and groups come out as they do a document at a time, to the last bit, and so do failures. */
final class ScoringInBatchesTest {
    private static final int DOCUMENTS = 1_500;
    private static final String MAPPINGS = """
            {"properties": {"title": {"type": "text"}, "sold": {"type": "integer"}, "price": {"type": "scaled_float", "scaling_factor": 100},
              "rating": {"type": "float"}, "sizes": {"type": "long"}, "listed": {"type": "date"}, "new": {"type": "boolean"},
              "at": {"type": "geo_point"}, "product": {"type": "keyword"}, "seller": {"type": "keyword"}, "tags": {"type": "keyword"}}}""";

    private Dice dice;

    @BeforeAll
    static void lowerThresholds() {
        System.setProperty(Thresholds.EAGER, "true");
    }

    @AfterAll
    static void restoreThresholds() {
        System.clearProperty(Thresholds.EAGER);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void answersAreThoseOfPlainLucene(long seed, @TempDir Path root) throws IOException {
        dice = new Dice(seed);
        try (SearchRig rig = new SearchRig(root, 3, 1, new IndexResources(), MAPPINGS)) {
            int answered = 0;
            for (int round = 0; round < 3; round++) {
                for (int n = 0; n < DOCUMENTS; n++) {
                    RigShard shard = rig.shards.get(n % 3);
                    if (round == 0 || dice.oneIn(10))
                        shard.put("d" + n, listing().toString());
                    else if (dice.oneIn(10))
                        shard.amend("d" + n, object("price", price()).toString());
                }
                rig.publish();
                for (int left = Integer.getInteger("batches.searches", 120); left > 0; left--) {
                    ObjectNode search = search();
                    JsonNode plain = ask(rig, search.deepCopy().setAll(object(Techniques.OPTION, List.of("*"))));
                    JsonNode answer = ask(rig, search);
                    for (String part : List.of("/status", "/hits", "/aggregations"))
                        assertThat(answer.at(part)).as("%s", search).isEqualTo(plain.at(part));
                    if (!answer.at("/hits/hits").isEmpty()) answered++;
                }
            }
            assertThat(answered).isGreaterThan(200);
        }
    }

    private static JsonNode ask(SearchRig rig, ObjectNode search) {
        // The rig would take an apostrophe for a quote.
        return rig.node("p")
                .request("search", "preference=_only_local", search.toString().replace("'", "\\u0027"));
    }

    private ObjectNode listing() {
        return object(
                "title",
                words(dice.between(2, 8)),
                "sold",
                dice.between(0, 30) * dice.between(0, 30),
                "price",
                price(),
                "rating",
                dice.oneIn(4) ? null : dice.between(10, 50) / 10.0,
                "sizes",
                dice.some(0, 2, () -> dice.between(30, 50)),
                "listed",
                1_790_000_000_000L + dice.between(0, 1_000) * 86_400_000L,
                "new",
                dice.oneIn(2),
                "at",
                dice.oneIn(10) ? dice.some(0, 2, this::place) : place(),
                "product",
                dice.oneIn(20) ? null : "p" + dice.between(0, 300),
                "tags",
                dice.some(dice.oneIn(500) ? 0 : 1, 3, () -> "t" + dice.between(0, 5)),
                "seller",
                "s" + dice.between(0, 5));
    }

    private double price() {
        return dice.between(100, 20_000) / 100.0;
    }

    private ObjectNode place() {
        return object("lat", dice.between(4_500, 5_000) / 100.0, "lon", dice.between(500, 1_000) / 100.0);
    }

    private String words(int count) {
        return String.join(" ", dice.some(count, count, () -> "w" + dice.between(0, dice.between(0, 30))));
    }

    private ObjectNode search() {
        ObjectNode search =
                object("query", dice.oneIn(5) ? text() : scored(), "size", dice.pick(1, 5, 24), "_source", false);
        switch (dice.between(0, 6)) {
            case 0 -> search.setAll(clause("rescore", "window_size", 60, "query", object("rescore_query", scored())));
            case 1 -> search.setAll(clause("collapse", "field", dice.pick("product", "seller")));
            case 2 ->
                search.setAll(object(
                        "sort", clause("_geo_distance", "at", place(), "order", dice.pick("asc", "desc")),
                        "collapse", dice.maybe(object("field", "product"))));
            case 3 ->
                search.set(
                        "sort",
                        clause("_script", "type", "number", "script", script(), "order", dice.pick("asc", "desc")));
            default -> {}
        }
        if (dice.oneIn(4))
            search.setAll(clause(
                    "aggs",
                    "products",
                    clause(
                            "cardinality",
                            "field",
                            "product",
                            "missing",
                            dice.maybe("none", "p1"),
                            "precision_threshold",
                            dice.maybe(10))));
        return search;
    }

    private ObjectNode text() {
        ObjectNode words = dice.oneIn(6)
                ? clause("match_all")
                : clause(dice.pick("match", "match", "match_phrase"), "title", words(dice.between(1, 2)));
        return dice.oneIn(3) ? clause("bool", "must", words, "filter", filter()) : words;
    }

    private ObjectNode filter() {
        return dice.pick(
                clause("term", "new", true),
                clause("range", "price", object("lt", price())),
                clause("geo_distance", "distance", dice.between(20, 400) + "km", "at", place()));
    }

    private ObjectNode scored() {
        if (dice.oneIn(3)) {
            ObjectNode scripted = clause("script_score", "query", text(), "script", script(), "boost", dice.maybe(1.7));
            return dice.oneIn(4)
                    ? clause("bool", "must", scripted, "filter", filter(), "boost", dice.maybe(3))
                    : scripted;
        }
        return clause(
                "function_score",
                "query",
                text(),
                "functions",
                dice.some(
                        1,
                        4,
                        () -> function()
                                .setAll(object("filter", dice.maybe(filter()), "weight", dice.maybe(0, 0.3, 2)))),
                "score_mode",
                dice.pick(null, null, "sum", "avg", "first", "max", "min"),
                "boost_mode",
                dice.pick(null, null, null, "sum", "avg", "replace", "max", "min"),
                "max_boost",
                dice.maybe(1.5));
    }

    private ObjectNode function() {
        String curve = dice.pick("gauss", "exp", "linear");
        return dice.pick(
                clause(
                        "field_value_factor",
                        "field",
                        dice.pick("sold", "price", "rating", "sizes"),
                        "factor",
                        dice.maybe(1.3),
                        "missing",
                        dice.oneIn(10) ? null : 3,
                        "modifier",
                        dice.pick(
                                "none", "log", "log1p", "log2p", "ln", "ln1p", "ln2p", "square", "sqrt", "reciprocal")),
                clause(
                        curve,
                        dice.pick("price", "rating", "sizes"),
                        object("origin", 35, "scale", 20, "offset", dice.maybe(3), "decay", dice.maybe(0.3))),
                clause(curve, "listed", object("origin", "2027-01-01", "scale", "200d")),
                clause(curve, "at", object("origin", place(), "scale", "150km")),
                clause("script_score", "script", script()),
                object("weight", 1.2));
    }

    private ObjectNode script() {
        String source = dice.pick(
                "_score * Math.log(2 + doc['sold'].value) * (doc['rating'].size() == 0 ? 0.8 : doc['rating'].value / 5) / (1 + doc['price'].value / params.n)",
                "doc['sold'].value / 7 + doc['sizes'].size() + (doc['new'].value ? 0.5 : 0)",
                "double s = _score; if (!doc['sizes'].empty) s += doc['sizes'].value; return s / 2",
                "doc['price'].value / (1 + _score)",
                "doc['at'].empty ? 0 : _score + 1e5 / (1e4 + doc['at'].arcDistance(48, 7))",
                "doc['listed'].value.millis / 1e12 + _score",
                "doc['seller'].value == 's1' ? 2 * _score : _score",
                "double s = 1; for (int size : [1, 2]) s += size; return s * _score",
                "doc['product'].empty || !params.sellers.contains(doc['seller'].value) ? _score : 'p7' != doc['product'].value ? 2 : 9",
                "def tag = doc['tags'].value; return doc['tags'].contains('t3') ? 5 : doc['new'].value && tag.equals('t1') ? 1 : 0.5",
                "_score + (doc['tags'].contains('t2') ? 3 : doc['tags'].size())",
                "_score * doc['rating'].value",
                "_score * doc['price'].value - 0.4");
        return object(
                "source", source, "params", object("n", dice.between(5, 100), "sellers", List.of("s2", "none", "s4")));
    }
}
