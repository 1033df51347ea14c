package io.sluice.query.ltr;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.query.limit.QueryScope;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.lucene.search.Query;

/** Named templates of queries, in order. Any thread may use it. */
public final class FeatureSet {
    private static final int MAX_FEATURES = 500;
    private static final int MAX_CHARACTERS = 1 << 20;

    /** A tree of small JSON values takes about this many times its text. */
    private static final int MEMORY_PER_CHARACTER = 32;

    private final String json;
    private final List<String> names = new ArrayList<>();
    private final Map<String, Integer> places = new HashMap<>();
    private final List<FeatureTemplate> templates = new ArrayList<>();
    private final BitSet withParameters = new BitSet();
    private final FixedFeatures fixed;

    /** Whatever is wrong with them is a 400, except in their queries, which need a mapping and parameters. */
    public FeatureSet(String name, List<JsonNode> features) {
        if (features.size() > MAX_FEATURES)
            throw SluiceException.illegalArgument("a feature set may have at most " + MAX_FEATURES + " features");
        ObjectNode whole = Json.object().put("name", name);
        ArrayNode shown = whole.putArray("features");
        for (JsonNode feature : features)
            shown.add(add(new JsonOptions(feature, "a feature", SluiceException::illegalArgument)));
        this.json = whole.toString();
        this.fixed = new FixedFeatures(features.size());
        if (json.length() > MAX_CHARACTERS)
            throw SluiceException.illegalArgument("a feature set may have at most " + MAX_CHARACTERS + " characters");
    }

    /** From its {@link #json}. */
    public static FeatureSet parse(String json) {
        JsonNode whole = Json.parse(json.getBytes(StandardCharsets.UTF_8));
        return new FeatureSet(whole.path("name").asText(), JsonOptions.oneOrMany(whole.get("features")));
    }

    private ObjectNode add(JsonOptions feature) {
        String name = feature.requireText("name");
        ObjectNode shown = Json.object().put("name", name);
        feature.texts("params").forEach(shown.putArray("params")::add);
        feature.onlyDefault("template_language", "mustache");
        shown.put("template_language", "mustache").set("template", feature.require("template"));
        feature.finish();
        if (places.put(name, names.size()) != null)
            throw SluiceException.illegalArgument("a feature set has two features named [" + name + "]");
        withParameters.set(names.size(), FeatureTemplate.hasTags(shown.get("template")));
        names.add(name);
        templates.add(FeatureTemplate.parse(shown.get("template")));
        return shown;
    }

    /** Its name and its features, as users are shown them. */
    public String json() {
        return json;
    }

    public int size() {
        return names.size();
    }

    public String nameAt(int place) {
        return names.get(place);
    }

    public int placeOf(String name) {
        Integer place = places.get(name);
        if (place == null) throw SluiceException.illegalArgument("the feature set has no feature [" + name + "]");
        return place;
    }

    boolean has(String name) {
        return places.containsKey(name);
    }

    public JsonNode query(int place, JsonNode params) {
        return templates.get(place).render(params);
    }

    /** @param ofWholeDocuments false inside a {@code nested} query */
    Query compile(
            int place,
            JsonNode params,
            QueryScope scope,
            boolean ofWholeDocuments,
            Function<JsonNode, Query> compiler) {
        JsonNode query = query(place, params);
        return ofWholeDocuments && !withParameters.get(place)
                ? fixed.compile(place, query, scope, compiler)
                : compiler.apply(query);
    }

    long heapBytes() {
        return heapBytesOf(json.length());
    }

    /** What a set with a {@link #json} of that length takes. */
    public static long heapBytesOf(int characters) {
        return (long) MEMORY_PER_CHARACTER * Math.min(characters, MAX_CHARACTERS);
    }
}
