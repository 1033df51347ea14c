package io.sluice.search;

import static io.sluice.compare.Dice.clause;
import static io.sluice.compare.Dice.object;
import static io.sluice.search.SearchRig.assertFails;
import static io.sluice.search.SearchRig.ids;
import static io.sluice.search.SearchRig.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.Formats;
import io.sluice.catalog.Attachment;
import io.sluice.compare.Dice;
import io.sluice.json.Json;
import io.sluice.query.ltr.FeatureSet;
import io.sluice.query.ltr.Ranker;
import io.sluice.query.ltr.RankingModel;
import io.sluice.search.plan.Techniques;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The expected order comes from other searches: one without a model for the first scores, and one for each feature. */
final class LearnedRankingTest {
    private static final int SHARDS = 12;
    private static final int DOCUMENTS = 1_800;
    private static final List<String> FEATURES = List.of(
            "{'match':{'title':'{{words}}'}}",
            "{'match_phrase':{'title':'{{words}}'}}",
            "{'function_score':{'query':{'exists':{'field':'price'}},'field_value_factor':{'field':'price'}}}",
            "{'constant_score':{'filter':{'term':{'sold':true}}}}",
            "{'script_score':{'query':{'match_all':{}},'script':'Math.log(2 + doc.cost.value)'}}");

    private record Listing(String id, float first, float rescored, String brand) {}

    private final Dice dice = new Dice(1);
    private SearchRig rig;
    private RankingModel model;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        Formats.learnOfLevel(3);
        rig = new SearchRig(root, SHARDS, 6);
        for (int n = 0; n < DOCUMENTS; n++) {
            // One shard has all the best matches of a word.
            String title = String.join(" ", dice.some(2, 6, () -> "w" + dice.between(0, 8)))
                    + (n % SHARDS == 3 ? " w0 w0 w0" : "");
            rig.shards
                    .get(n % SHARDS)
                    .put(
                            "d" + n,
                            object(
                                            "title",
                                            title,
                                            "price",
                                            dice.oneIn(5) ? null : dice.between(1, 99),
                                            "cost",
                                            dice.between(1, 99),
                                            "sold",
                                            dice.oneIn(2),
                                            "brand",
                                            "b" + dice.between(0, 400))
                                    .toString());
        }
        rig.publish();
        store("trees");
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    private void store(String name) {
        List<JsonNode> features = new ArrayList<>();
        for (String query : FEATURES) features.add(object("name", "n" + features.size(), "template", json(query)));
        FeatureSet set = new FeatureSet("set", features);
        model = RankingModel.parse(
                "model/xgboost+json", Json.MAPPER.valueToTree(dice.some(20, 20, () -> tree(0, 4))), set);
        List<Attachment> both = List.of(
                Attachment.of(Ranker.Kind.MODEL.stored(), Ranker.nameIn("", name), new Ranker(set, model).encode()),
                Attachment.of(
                        Ranker.Kind.FEATURESET.stored(), Ranker.nameIn("", "set"), new Ranker(set, null).encode()));
        rig.catalog.update(old -> old.with(old.extensions().attaching(both))).join();
    }

    private ObjectNode tree(int id, int depth) {
        if (depth == 0) return object("nodeid", id, "leaf", dice.between(-1_000, 1_000) / 777.0);
        int feature = dice.between(0, FEATURES.size() - 1);
        return object(
                "nodeid",
                id,
                "split",
                "n" + feature,
                "split_condition",
                dice.between(1, 100) / (feature == 2 ? 1.0 : 25.0),
                "yes",
                1,
                "no",
                2,
                "missing",
                dice.pick(1, 2),
                "children",
                List.of(tree(1, depth - 1), tree(2, depth - 1)));
    }

    private JsonNode search(ObjectNode body) {
        return rig.node("client").search("", body.toString());
    }

    private static ObjectNode sltr(String words) {
        return clause("sltr", "model", "trees", "params", object("words", words));
    }

    private static ObjectNode rescore(String option, int window, ObjectNode query) {
        return object(
                option,
                window,
                "query",
                object("rescore_query", query, "query_weight", 0.5, "rescore_query_weight", 2));
    }

    private Map<String, Float> scoresOf(JsonNode query) {
        Map<String, Float> scores = new HashMap<>();
        for (JsonNode hit : search(object("query", query, "size", DOCUMENTS, "_source", false, Techniques.OPTION, "*"))
                .at("/hits/hits"))
            scores.put(hit.get("_id").asText(), hit.get("_score").floatValue());
        return scores;
    }

    private List<Map<String, Float>> features(String words) {
        return FEATURES.stream()
                .map(query -> scoresOf(json(query.replace("{{words}}", words))))
                .toList();
    }

    /** All matches, in their first order. */
    private List<Listing> listings(ObjectNode query, String words) {
        List<Map<String, Float>> features = features(words);
        return search(object("query", query, "size", DOCUMENTS))
                .at("/hits/hits")
                .valueStream()
                .map(hit -> {
                    String id = hit.get("_id").asText();
                    float[][] values = features.stream()
                            .map(one -> new float[] {one.getOrDefault(id, Float.NaN)})
                            .toArray(float[][]::new);
                    float first = hit.get("_score").floatValue();
                    return new Listing(
                            id,
                            first,
                            first * 0.5f + model.score(values, 1, () -> {})[0] * 2,
                            hit.at("/_source/brand").asText());
                })
                .toList();
    }

    @Test
    void aTotalWindowHasTheBestHitsWhereverTheyLie() throws IOException {
        for (int round = 0; round < 24; round++) {
            String words = dice.pick("w0", "w0 w1", "w5 w2");
            ObjectNode query = dice.oneIn(5) ? clause("term", "sold", true) : clause("match", "title", words);
            boolean collapses = dice.oneIn(3);
            int window = dice.pick(0, 7, 150, 300, 10_000);
            int from = dice.pick(0, 0, 140);

            Set<String> brands = new HashSet<>();
            List<Listing> expected = new ArrayList<>(listings(query, words));
            if (collapses) expected.removeIf(listing -> !brands.add(listing.brand));
            expected.subList(0, Math.min(window, expected.size()))
                    .sort(Comparator.comparingDouble(Listing::rescored).reversed());
            ObjectNode body = object(
                    "query",
                    query,
                    "from",
                    from,
                    "size",
                    20,
                    "collapse",
                    collapses ? object("field", "brand") : null,
                    "rescore",
                    rescore("total_window_size", window, sltr(words)));
            for (String preference : List.of("", "preference=_only_nodes:p")) {
                JsonNode hits =
                        rig.node("client").search(preference, body.toString()).at("/hits/hits");
                assertThat(hits).as("%s", body).hasSize(20);
                for (int i = 0; i < 20; i++) {
                    Listing listing = expected.get(from + i);
                    assertThat(hits.get(i).get("_id").asText())
                            .as("%s at %d", body, i)
                            .isEqualTo(listing.id);
                    assertThat(hits.get(i).get("_score").floatValue())
                            .isEqualTo(from + i < window ? listing.rescored : listing.first * 0.5f);
                }
            }

            for (int left = 40; left > 0; left--) {
                int n = dice.between(0, DOCUMENTS - 1);
                rig.shards
                        .get(n % SHARDS)
                        .amend("d" + n, object("cost", dice.between(1, 99)).toString());
            }
            rig.publish();
            if (round % 8 == 7) store("trees");
        }
    }

    @Test
    void eachShardCanHaveAWindowOfItsOwn() {
        ObjectNode query = clause("match", "title", "w1 w2");
        JsonNode answer =
                search(object("query", query, "size", 30, "rescore", rescore("window_size", DOCUMENTS, sltr("w1 w2"))));
        assertThat(answer.at("/hits/hits")
                        .valueStream()
                        .map(hit -> hit.get("_score").floatValue()))
                .containsExactlyElementsOf(listings(query, "w1 w2").stream()
                        .map(Listing::rescored)
                        .sorted(Comparator.reverseOrder())
                        .limit(30)
                        .toList());
    }

    @Test
    void anExplanationAddsUpToTheScoreInsideTheWindowAndAfterIt() {
        JsonNode hits = search(object(
                        "query",
                        clause("match", "title", "w1"),
                        "size",
                        8,
                        "explain",
                        true,
                        "rescore",
                        rescore("total_window_size", 5, sltr("w1 w2"))))
                .at("/hits/hits");
        for (int i = 0; i < 8; i++) {
            JsonNode explanation = hits.get(i).get("_explanation");
            assertThat(explanation.get("value").floatValue())
                    .isEqualTo(hits.get(i).get("_score").floatValue());
            assertThat(explanation.toString().contains("Feature 4(n4)")).isEqualTo(i < 5);
            if (i < 5)
                assertThat(explanation.at("/details/0/value").floatValue()
                                + explanation.at("/details/1/value").floatValue())
                        .isEqualTo(explanation.get("value").floatValue());
        }
    }

    @Test
    void logsHaveEachFeaturesScore() {
        ObjectNode logged = clause("sltr", "_name", "all", "featureset", "set", "params", object("words", "w1 w2"));
        ObjectNode some = clause(
                "sltr", "model", "trees", "params", object("words", "w1 w2"), "active_features", List.of("n0", "n2"));
        JsonNode answer = search(object(
                "query",
                clause("bool", "filter", List.of(clause("term", "title", "w1"), logged)),
                "size",
                100,
                "fields",
                List.of("brand"),
                "rescore",
                rescore("window_size", 3, some),
                "ext",
                clause(
                        "ltr_log",
                        "log_specs",
                        List.of(
                                object("named_query", "all"),
                                object("name", "some", "rescore_index", 0, "missing_as_zero", true)))));
        List<Map<String, Float>> features = features("w1 w2");
        assertThat(ids(answer)).hasSize(100);
        for (JsonNode hit : answer.at("/hits/hits")) {
            assertThat(hit.at("/fields/brand")).hasSize(1);
            for (int i = 0; i < FEATURES.size(); i++) {
                Float expected = features.get(i).get(hit.get("_id").asText());
                JsonNode entry = hit.at("/fields/_ltrlog/0/all/" + i);
                assertThat(entry.get("name").asText()).isEqualTo("n" + i);
                assertThat(entry.has("value") ? entry.get("value").floatValue() : null)
                        .isEqualTo(expected);
                if (expected != null)
                    assertThat(entry.get("value").doubleValue())
                            .as("read as a double")
                            .isEqualTo(expected.doubleValue());
                assertThat(hit.at("/fields/_ltrlog/0/some/" + i).get("value").floatValue())
                        .isEqualTo(expected != null && (i == 0 || i == 2) ? expected : 0);
            }
        }
    }

    @Test
    void mistakesAreRefusedByTheirCause() {
        Map.of(
                        "{'query':{'sltr':{'model':'trees'}}}", "Missing required param(s): [words]",
                        "{'query':{'sltr':{'model':'trees','params':{'words':'w1'}}}}", "may be negative only",
                        "{'query':{'sltr':{'model':'trees','active_features':['n9']}}}", "no feature [n9]",
                        "{'ext':{'ltr_log':{'log_specs':{'named_query':'none'}}}}", "named [none]",
                        "{'ext':{'ltr_log':{'log_specs':{'rescore_index':0}}}}", "must be below 0",
                        "{'rescore':{'window_size':1,'total_window_size':1,'query':{'rescore_query':{'match_all':{}}}}}",
                                "not both")
                .forEach((body, cause) -> assertFails(rig.node("client").request("search", "", body), 400, cause));
        assertFails(
                rig.node("client").request("search", "", "{'query':{'sltr':{'model':'other'}}}"),
                404,
                "Unknown model [other]");
    }
}
