package io.sluice.query.ltr;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.query.limit.QueryScope;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;

/** Reads an {@code sltr} query. */
public final class RankerParser {
    public static final String TYPE = "sltr";

    /** The node that takes a search adds it, so that every shard uses the same version of what the query names. */
    public static final String TAG = "_tag";

    private RankerParser() {}

    public static Query parse(
            JsonOptions options, QueryScope scope, boolean ofWholeDocuments, Function<JsonNode, Query> compiler) {
        if ((options.text("model") == null) == (options.text("featureset") == null))
            throw options.error("needs either [model] or [featureset]");
        options.text("store");
        // This chooses whether OpenSearch keeps feature scores between scoring and logging, and changes no answer.
        options.flag("cache", false);
        JsonNode tag = options.get(TAG);
        Ranker ranker = tag == null ? null : Ranker.loaded().get(tag.asLong());
        if (tag == null || ranker == null)
            throw options.error("can be used only in the body of a search, and not in a [wrapper] or a feature");

        JsonNode params = Objects.requireNonNullElseGet(options.get("params"), Json::object);
        if (!params.isObject()) throw options.invalid("params", "must be an object");
        FeatureSet set = ranker.features();
        BitSet active = new BitSet();
        for (String name : options.texts("active_features")) active.set(set.placeOf(name));
        if (active.isEmpty()) active.set(0, set.size());

        List<Query> features = new ArrayList<>(set.size());
        // With a tag from the parameters, a model could otherwise have itself as a feature.
        return Ranker.among(Map.of(), () -> {
            for (int i = 0; i < set.size(); i++)
                features.add(
                        active.get(i)
                                ? set.compile(i, params, scope, ofWholeDocuments, compiler)
                                : MatchNoDocsQuery.INSTANCE);
            return new RankerQuery(tag.asLong(), ranker, features);
        });
    }
}
