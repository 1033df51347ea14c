package io.sluice.query.ltr;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.sluice.binary.AtFeatureLevel;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The models and their scores are those of real trainers, from {@code train.py}. {@code -Dltr.trained=FILE} checks another of its files. */
class RankingModelTest {
    private static final FeatureSet TWO = features(List.of("a", "b"));

    private static FeatureSet features(List<String> names) {
        return new FeatureSet(
                "set",
                names.stream()
                        .map(name -> json("{'name':'" + name + "','template':{'match_all':{}}}"))
                        .toList());
    }

    private static JsonNode json(String singleQuoted) {
        return Json.parse(singleQuoted.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }

    @Test
    void scoresAreTheTrainersOwn() throws IOException {
        String file = System.getProperty("ltr.trained");
        JsonNode trained;
        try (InputStream in = new GZIPInputStream(
                file == null
                        ? getClass().getResourceAsStream("trained.json.gz")
                        : Files.newInputStream(Path.of(file)))) {
            trained = Json.parse(in.readAllBytes());
        }
        FeatureSet features = features(
                trained.get("features").valueStream().map(JsonNode::asText).toList());
        float[][] columns = trained.get("columns")
                .valueStream()
                .map(RankingModelTest::floats)
                .toArray(float[][]::new);
        assertThat(trained.get("models")).hasSize(8);
        for (JsonNode each : trained.get("models")) {
            Ranker parsed = new Ranker(
                    features, RankingModel.parse(each.get("type").asText(), each.get("definition"), features));
            RankingModel model = Ranker.decode(parsed.encode()).model();
            float[] expected = floats(each.get("scores"));
            float[] together = model.score(columns, expected.length, () -> {});
            // XGBoost takes its exponential from the system's library, which may round the last bit the other way.
            int ulps = each.get("objective").asText().equals("binary:logistic") ? 2 : 0;
            for (int row = 0; row < expected.length; row++) {
                int at = row;
                float[][] one = Arrays.stream(columns)
                        .map(column -> new float[] {column[at]})
                        .toArray(float[][]::new);
                assertThat(Math.abs(together[row] - expected[row]))
                        .as("%s for %s, row %d", each.get("type"), each.get("objective"), row)
                        .isLessThanOrEqualTo(ulps * Math.ulp(expected[row]));
                assertThat(model.score(one, 1, () -> {})).containsExactly(together[row]);
            }
        }
    }

    private static float[] floats(JsonNode array) {
        float[] values = new float[array.size()];
        for (int i = 0; i < values.length; i++)
            values[i] = array.get(i).isNull() ? Float.NaN : array.get(i).floatValue();
        return values;
    }

    @Test
    void aMissingFeatureTakesItsOwnBranchUnlessItIsZero() {
        String tree =
                "{'split':'b','split_condition':1,'yes':1,'no':2,'missing':2,'children':[{'nodeid':2,'leaf':7},{'nodeid':1,'leaf':-3}]}";
        float[][] values = {{2, 2, Float.NaN}, {Float.NaN, 0.5f, 1}};
        assertThat(score("model/xgboost+json", "[" + tree + "]", values)).containsExactly(7, -3, 7);
        assertThat(score("model/xgboost+json", "{'missing_as_zero':true,'splits':[" + tree + "]}", values))
                .containsExactly(-3, -3, 7);
        assertThat(score("model/linear", "{'a':2,'b':-4}", values)).containsExactly(4, 2, -4);
    }

    private static float[] score(String type, String definition, float[][] values) {
        return score(type, definition, TWO, values);
    }

    private static float[] score(String type, String definition, FeatureSet features, float[][] values) {
        return RankingModel.parse(type, json(definition), features).score(values, values[0].length, () -> {});
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            model/ranklib          | {}                                                     | is not supported
            model/linear           | {'c':1}                                                | no feature [c]
            model/linear           | {'a':'heavy'}                                          | finite number
            model/xgboost+json     | []                                                     | no tree
            model/xgboost+json     | 'not json'                                             | is not JSON
            model/xgboost+json     | {'objective':'multi:softmax','splits':[{'leaf':1}]}    | multi:softmax
            model/xgboost+json     | [{'split':'f2','split_condition':1,'yes':1,'no':2}]    | no feature [f2]
            model/xgboost+json     | [{'split':'a','split_condition':[1],'yes':1,'no':2}]   | categorical
            model/xgboost+json     | [{'split':'a','split_condition':1,'yes':1,'no':2,'children':[]}] | lacks its child
            model/xgboost+json     | [{'split':'a','yes':1,'no':2}]                         | indicator
            model/xgboost+json     | [{'split':'a','split_condition':1,'yes':1,'no':1}]     | same node
            model/xgboost+json+raw | {'learner':{'gradient_booster':{'name':'gbtree','model':{'trees':[{'left_children':[1,2,-1],'right_children':[1,2,-1],'split_conditions':[1,1,1],'split_indices':[0,0,0]}]}}}} | same node
            model/xgboost+json+raw | {'learner':{'attributes':{'best_iteration':'0'},'gradient_booster':{'name':'gbtree','model':{'trees':[{},{}]}}}} | booster[:1]
            model/xgboost+json+raw | [{'leaf':1}]                                           | gradient_booster
            model/xgboost+json+raw | {'learner':{'gradient_booster':{'name':'gbtree','model':{'trees':[{'left_children':[0],'right_children':[0],'split_conditions':[1],'split_indices':[0]}]}}}} | deep
            model/lightgbm+json    | {'feature_names':['a'],'tree_info':[{'tree_structure':{'decision_type':'=='}}]} | categorical
            """)
    void aBadModelIsRefusedByItsCause(String type, String definition, String cause) {
        assertThatThrownBy(() -> RankingModel.parse(type, json(definition), TWO))
                .isInstanceOfSatisfying(
                        SluiceException.class,
                        refusal -> assertThat(refusal.status()).isEqualTo(400))
                .hasMessageContaining(cause);
    }

    @Test
    void aWholeModelGoesByNameOrByPosition() {
        float[][] values = {{0}, {9}};
        String saved = """
                {'learner':{'objective':{'name':'rank:ndcg'},'learner_model_param':{'base_score':'0'},'gradient_booster':{'name':'gbtree','model':
                  {'trees':[{'left_children':[1,-1,-1],'right_children':[2,-1,-1],'split_conditions':[5,1,2],'split_indices':[1,0,0]}]}}}}""";
        String split =
                "{'split':'%s','split_condition':5,'yes':1,'no':2,'children':[{'nodeid':1,'leaf':1},{'nodeid':2,'leaf':2}]}";
        String light = """
                {'feature_names':%s,'tree_info':[{'tree_structure':{'split_feature':1,'threshold':5,'missing_type':'None',
                  'left_child':{'leaf_value':1},'right_child':{'leaf_value':2}}}]}""";
        FeatureSet fromOne = features(List.of("f1", "f2"));
        assertThat(score("model/xgboost+json+raw", saved, fromOne, values)).containsExactly(2);
        assertThat(score(
                        "model/xgboost+json",
                        "[" + split.formatted("f0") + "," + split.formatted("f1") + "]",
                        fromOne,
                        values))
                .containsExactly(1 + 2);
        assertThat(score(
                        "model/xgboost+json",
                        "[" + split.formatted("f1") + "," + split.formatted("f2") + "]",
                        fromOne,
                        values))
                .containsExactly(1 + 2);
        assertThatThrownBy(() -> score("model/xgboost+json", "[" + split.formatted("f1") + "]", fromOne, values))
                .hasMessageContaining("may be the feature of that name");
        assertThat(score(
                        "model/lightgbm+json",
                        light.formatted("['Column_0','Column_1']"),
                        features(List.of("Column_1", "Column_2")),
                        values))
                .containsExactly(2);
        assertThat(score(
                        "model/lightgbm+json",
                        light.formatted("['b','in_stock']"),
                        features(List.of("in stock", "b")),
                        values))
                .containsExactly(1);
    }

    @Test
    void aDefinitionMayBeAStringOfAnyLength() {
        JsonNode definition = Json.parseWithFiles(
                ("\"{\\\"a\\\":2" + " ".repeat(21_000_000) + "}\"").getBytes(StandardCharsets.UTF_8));
        assertThat(RankingModel.parse("model/linear", definition, TWO).score(new float[][] {{3}, {1}}, 1, () -> {}))
                .containsExactly(6);
    }

    @Test
    void threeBracesAreATagToo() {
        assertThat(FeatureTemplate.parse(json("{'term':{'brand':'{{{brand}}} {{{ brand }}}'}}"))
                        .render(json("{'brand':'acme'}")))
                .isEqualTo(json("{'term':{'brand':'acme acme'}}"));
    }

    @Test
    void aParameterStaysOneValue() {
        JsonNode params =
                Json.object().put("words", "a\"}},{\"x {{n}}").put("n", 3).set("ids", json("[1,2]"));
        JsonNode expected = json("{'bool':{'must':[{'match':{'title_3':'new '}},{'terms':{'id':[1,2]}}],'boost':3}}");
        ((ObjectNode) expected.at("/bool/must/0/match"))
                .put("title_3", "new " + params.get("words").asText());
        String text =
                "{'bool':{'must':[{'match':{'title_{{n}}':'new {{ words }}'}},{'terms':{'id':{{#toJson}}ids{{/toJson}}}}],'boost':{{n}}}}";
        assertThat(FeatureTemplate.parse(TextNode.valueOf(text.replace('\'', '"')))
                        .render(params))
                .isEqualTo(expected);
        assertThatThrownBy(() -> FeatureTemplate.parse(json("{'match':{'t':'{{other}}'}}"))
                        .render(params))
                .hasMessageContaining("[other]");
        assertThatThrownBy(() -> FeatureTemplate.parse(json("{'match':{'t':'{{#a}}b{{/a}}'}}")))
                .hasMessageContaining("only the tags");
    }

    @Test
    @AtFeatureLevel(3)
    void aTemplateThatAnOlderNodeCannotReadWaitsForTheLevel() {
        assertThatThrownBy(() -> FeatureTemplate.parse(TextNode.valueOf("{\"term\": {\"size\": {{{size}}} }}")))
                .hasMessageContaining("feature level 4");
    }
}
