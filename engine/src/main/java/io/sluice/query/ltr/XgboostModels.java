package io.sluice.query.ltr;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import java.util.BitSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Reads XGBoost's two forms of JSON. It compares and adds in floats, from a base score. */
final class XgboostModels {
    private static final Set<String> PLAIN = Set.of(
            "rank:pairwise",
            "rank:ndcg",
            "rank:map",
            "reg:linear",
            "reg:squarederror",
            "reg:absoluteerror",
            "reg:pseudohubererror",
            "binary:logitraw");
    private static final Set<String> LOGISTIC = Set.of("binary:logistic", "reg:logistic");

    private XgboostModels() {}

    /** What {@code get_dump} gives, alone or under {@code splits} with what it leaves out. */
    static Forest parseDump(JsonNode definition, FeatureSet features) {
        JsonNode whole = definition.isArray() ? Json.object().set("splits", definition) : definition;
        JsonOptions options = new JsonOptions(whole, "an XGBoost dump", SluiceException::illegalArgument);
        options.require("splits");
        Forest.Total total = total(
                options.text("objective", "rank:pairwise"),
                options.get("base_score") == null ? null : ModelJson.asFloat(whole, "base_score"),
                options.flag("missing_as_zero", false));
        options.finish();
        Forest.Builder forest = new Forest.Builder();
        JsonNode trees = ModelJson.array(whole, "splits");
        Set<String> used = new TreeSet<>();
        addNamesIn(trees, used);
        ToIntFunction<String> places = new Columns(features).ofDump(used);
        for (JsonNode tree : trees) forest.tree(dumped(tree, places));
        return forest.build(total);
    }

    private static void addNamesIn(JsonNode nodes, Set<String> names) {
        for (JsonNode node : nodes) {
            if (!node.has("leaf")) names.add(node.path("split").asText());
            addNamesIn(node.path("children"), names);
        }
    }

    private static Forest.Total total(String objective, @Nullable Float baseScore, boolean missingAsZero) {
        boolean logistic = LOGISTIC.contains(objective);
        if (!logistic && !PLAIN.contains(objective)) throw ModelJson.unsupported("the objective [" + objective + "]");
        float start = baseScore == null ? 0 : logistic ? (float) -Math.log(1 / baseScore - 1) : baseScore;
        if (!Float.isFinite(start)) throw ModelJson.malformed("its [base_score] is out of range");
        return new Forest.Total(true, start, logistic, 1, missingAsZero);
    }

    private static Forest.Node dumped(JsonNode node, ToIntFunction<String> places) {
        return forest -> {
            if (node.has("leaf")) {
                forest.leaf(ModelJson.asFloat(node, "leaf"));
                return;
            }
            if (node.path("split_condition").isArray()) throw ModelJson.unsupported("categorical splits");
            if (!node.has("split_condition"))
                throw ModelJson.malformed(
                        "a dump leaves out the threshold of an indicator's split. Send what save_model writes");
            int yes = ModelJson.asInt(node, "yes");
            if (yes == ModelJson.asInt(node, "no")) throw reachedTwice();
            forest.split(
                    places.applyAsInt(node.path("split").asText()),
                    ModelJson.asFloat(node, "split_condition"),
                    !node.has("missing") || ModelJson.asInt(node, "missing") == yes,
                    dumped(child(node, yes), places),
                    dumped(child(node, ModelJson.asInt(node, "no")), places));
        };
    }

    private static JsonNode child(JsonNode node, int id) {
        for (JsonNode child : ModelJson.array(node, "children")) {
            if (ModelJson.asInt(child, "nodeid") == id) return child;
        }
        throw ModelJson.malformed("a split lacks its child [" + id + "]");
    }

    /** What {@code save_model} writes. */
    static Forest parseSaved(JsonNode definition, FeatureSet features) {
        JsonNode learner = definition.path("learner");
        JsonNode booster = learner.path("gradient_booster");
        JsonNode parameters = learner.path("learner_model_param");
        if (!booster.isObject()) throw ModelJson.malformed("it lacks [learner.gradient_booster]");
        if (!booster.path("name").asText().equals("gbtree")
                || booster.has("weight_drop")
                || booster.path("model").has("weight_drop"))
            throw ModelJson.unsupported("dropout, or a booster other than [gbtree],");
        if (parameters.path("num_class").asInt() > 1
                || parameters.path("num_target").asInt() > 1) throw ModelJson.unsupported("several outputs");

        JsonNode names = learner.path("feature_names");
        IntUnaryOperator places = names.isEmpty()
                ? new Columns(features)::at
                : column -> features.placeOf(names.path(column).asText());
        requireNoRoundAfterTheBest(learner.path("attributes").path("best_iteration"), booster.path("model"));
        Forest.Builder forest = new Forest.Builder();
        for (JsonNode tree : ModelJson.array(booster.path("model"), "trees"))
            forest.tree(saved(tree, 0, places, new BitSet()));
        return forest.build(total(learner.path("objective").path("name").asText(), baseScore(parameters), false));
    }

    /** After early stopping, the scikit-learn classes predict with the rounds up to the best, and a bare booster with all. */
    private static void requireNoRoundAfterTheBest(JsonNode best, JsonNode model) {
        int treesARound =
                Math.max(1, model.at("/gbtree_model_param/num_parallel_tree").asInt());
        int kept = best.asInt(-1) + 1;
        if (kept > 0 && kept < model.path("trees").size() / treesARound)
            throw ModelJson.malformed(
                    "it has trees after its [best_iteration], which only some of XGBoost's predictions use. Save booster[:"
                            + kept
                            + "] to leave them out, or first call booster.set_attr(best_iteration=None) to use them");
    }

    /** A few hundred bytes could otherwise stand for a million leaves. */
    private static SluiceException reachedTwice() {
        return ModelJson.malformed("two branches lead to the same node");
    }

    /** It is a string, and from release 3.1 on in brackets. */
    private static float baseScore(JsonNode parameters) {
        try {
            return Float.parseFloat(parameters.path("base_score").asText().replaceAll("[\\[\\]]", ""));
        } catch (NumberFormatException _) {
            throw ModelJson.malformed("[base_score] must be one number");
        }
    }

    private static Forest.Node saved(JsonNode tree, int node, IntUnaryOperator places, BitSet finished) {
        return forest -> {
            int left = element(tree, "left_children", node);
            float value = ModelJson.asFloat(
                    "split_conditions", tree.path("split_conditions").path(node));
            if (finished.get(node)) throw reachedTwice();
            if (left < 0) {
                forest.leaf(value);
                return;
            }
            if (tree.path("split_type").path(node).asInt() != 0) throw ModelJson.unsupported("categorical splits");
            forest.split(
                    places.applyAsInt(element(tree, "split_indices", node)),
                    value,
                    tree.path("default_left").path(node).asBoolean(),
                    saved(tree, left, places, finished),
                    saved(tree, element(tree, "right_children", node), places, finished));
            finished.set(node);
        };
    }

    private static int element(JsonNode tree, String array, int node) {
        return ModelJson.asInt(array, tree.path(array).path(node));
    }
}
