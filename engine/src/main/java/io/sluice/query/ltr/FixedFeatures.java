package io.sluice.query.ltr;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.mapping.Schema;
import io.sluice.query.limit.QueryScope;
import io.sluice.query.score.FunctionScoreQuery;
import java.lang.ref.SoftReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * The compiled queries of the features that are only functions of a document's numbers. They are often half of a set, and compiling
 * them takes longer than scoring a node's share of a window. Any thread may call it.
 */
final class FixedFeatures {
    private record ForSchema(Schema schema, AtomicReferenceArray<@Nullable Query> queries) {}

    private final int size;

    /** It must not keep a schema that the node has let go. */
    private volatile SoftReference<@Nullable ForSchema> last = new SoftReference<>(null);

    FixedFeatures(int size) {
        this.size = size;
    }

    /** For a feature with no parameters, among whole documents. */
    Query compile(int place, JsonNode json, QueryScope scope, Function<JsonNode, Query> compiler) {
        ForSchema known = last.get();
        if (known == null || !known.schema.equals(scope.schema())) {
            known = new ForSchema(scope.schema(), new AtomicReferenceArray<>(size));
            last = new SoftReference<>(known);
        }
        Query query = known.queries.get(place);
        if (query != null) return query;
        query = compiler.apply(json);
        if (!scope.usedNow()
                && query instanceof FunctionScoreQuery functions
                && functions.isOfValuesAlone()
                && json.findValue("_name") == null) known.queries.set(place, query);
        return query;
    }
}
