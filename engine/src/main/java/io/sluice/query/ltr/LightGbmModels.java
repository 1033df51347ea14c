package io.sluice.query.ltr;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;

/** Reads what LightGBM's {@code dump_model} gives. It compares and adds in doubles. */
final class LightGbmModels {
    private static final Set<String> PLAIN = Set.of(
            "",
            "custom",
            "lambdarank",
            "rank_xendcg",
            "regression",
            "regression_l1",
            "huber",
            "fair",
            "quantile",
            "mape");
    private static final Pattern BINARY = Pattern.compile("binary sigmoid:(\\d{1,9}(?:\\.\\d+)?)");

    private LightGbmModels() {}

    static Forest parse(JsonNode definition, FeatureSet features) {
        if (definition.path("num_tree_per_iteration").asInt() > 1) throw ModelJson.unsupported("several outputs");
        if (definition.path("average_output").asBoolean()) throw ModelJson.unsupported("averaged trees");
        IntUnaryOperator places = new Columns(features)
                .ofLightGbm(ModelJson.array(definition, "feature_names")
                        .valueStream()
                        .map(JsonNode::asText)
                        .toList());
        Forest.Builder forest = new Forest.Builder();
        for (JsonNode tree : ModelJson.array(definition, "tree_info"))
            forest.tree(node(tree.path("tree_structure"), places));
        return forest.build(total(definition.path("objective").asText()));
    }

    private static Forest.Total total(String objective) {
        if (PLAIN.contains(objective)) return new Forest.Total(false, 0, false, 1, false);
        java.util.regex.Matcher binary = BINARY.matcher(objective);
        if (!binary.matches()) throw ModelJson.unsupported("the objective [" + objective + "]");
        return new Forest.Total(false, 0, true, Double.parseDouble(binary.group(1)), false);
    }

    private static Forest.Node node(JsonNode node, IntUnaryOperator places) {
        return forest -> {
            if (node.has("leaf_coeff")) throw ModelJson.unsupported("linear leaves");
            if (node.has("leaf_value")) {
                forest.leaf(ModelJson.asDouble(node, "leaf_value"));
                return;
            }
            if (node.path("decision_type").asText().equals("==")) throw ModelJson.unsupported("categorical splits");
            double threshold = ModelJson.asDouble(node, "threshold");
            boolean missingGoesLeft = switch (node.path("missing_type").asText()) {
                case "NaN" -> node.path("default_left").asBoolean();
                // Its training met no missing value there, and it takes one for zero.
                case "None" -> 0 <= threshold;
                default -> throw ModelJson.unsupported("[zero_as_missing]");
            };
            forest.split(
                    places.applyAsInt(ModelJson.asInt(node, "split_feature")),
                    leastAbove(threshold),
                    missingGoesLeft,
                    node(node.path("left_child"), places),
                    node(node.path("right_child"), places));
        };
    }

    /** LightGBM sends a value that equals the threshold left. */
    private static float leastAbove(double threshold) {
        float near = (float) threshold;
        return near > threshold ? near : Math.nextUp(near);
    }
}
