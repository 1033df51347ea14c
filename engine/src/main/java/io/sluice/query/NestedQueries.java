package io.sluice.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.POJONode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.Descent;
import io.sluice.mapping.Schema;
import io.sluice.mapping.field.OptionalLimit;
import io.sluice.query.limit.QueryScope;
import io.sluice.query.nested.NestedQuery;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;

/** Compiles {@code nested} queries, and keeps track of the level whose documents the query at hand is about. */
public final class NestedQueries {
    private record Within(String enclosing, String level, JsonNode query) {}

    /** @param filtered in the filter of a {@code knn} query, the level of its vectors */
    private record Place(String enclosing, String level, String filtered) {}

    private final QueryCompiler compiler;
    private final Schema schema;
    private Place place = new Place("", "", "");
    private int depth;

    NestedQueries(QueryCompiler compiler, Schema schema) {
        this.compiler = compiler;
        this.schema = schema;
    }

    /** A query about the documents of a nested level, as the filter of a sort or of an aggregation may be. No request can spell it. */
    public static JsonNode within(String level, JsonNode query) {
        return new POJONode(new Within("", level, query));
    }

    /** Whether the path is that of a nested object. It is a 400 if it is that of another object. */
    public static boolean isMapped(String path, Schema schema) {
        if (schema.isObject(path) && !schema.isNested(path))
            throw QueryScope.failure("[nested] nested object under path [" + path + "] is not of nested type");
        return schema.isNested(path);
    }

    public static SluiceException unmapped(String path) {
        return QueryScope.failure("[nested] failed to find nested object under path [" + path + "]");
    }

    /** That of the documents which the clause being compiled is about. */
    String level() {
        return place.level();
    }

    /** That of the documents which the {@code nested} query around the clause matches. */
    String enclosing() {
        return place.enclosing();
    }

    /** As {@link #level}, but in the filter of a nested vector, a clause that names its object's fields is about that object. */
    String levelNaming(Supplier<List<String>> fields) {
        String filtered = place.filtered();
        return !filtered.isEmpty() && fields.get().stream().map(schema::levelOf).anyMatch(filtered::equals)
                ? filtered
                : level();
    }

    Query filterOfVectors(String field, JsonNode filter) {
        return at(new Within("", "", filter), schema.levelOf(field));
    }

    /** For what {@link #within} made. */
    Query within(POJONode json) {
        return at((Within) json.getPojo(), "");
    }

    private Query at(Within within, String filtered) {
        Place outer = place;
        place = new Place(within.enclosing(), within.level(), filtered);
        Query compiled = compiler.query(within.query());
        place = outer;
        return compiled;
    }

    Query nested(JsonOptions options) {
        String path = options.requireText("path");
        JsonNode query = options.require("query");
        NestedQuery.Fold fold = fold(options.text("score_mode", "avg"));
        JsonNode shown = options.get("inner_hits");
        boolean optional = options.flag("ignore_unmapped", false);
        if (!isMapped(path, schema)) {
            if (optional) return MatchNoDocsQuery.INSTANCE;
            throw unmapped(path);
        }
        String level = level();
        if (!Descent.isInside(path, level))
            throw QueryScope.failure(
                    "[nested] path [" + path + "] is not inside [" + level + "], whose objects the query is about");
        var children = new Within(level, path, query);
        schema.rules().require(OptionalLimit.NESTED_QUERY_DEPTH, ++depth);
        Query matching = at(children, "");
        depth--;
        return new NestedQuery(
                level,
                path,
                matching,
                fold,
                shown == null ? null : new NestedQuery.Shown(shown, new POJONode(children)));
    }

    private static NestedQuery.Fold fold(String mode) {
        for (NestedQuery.Fold fold : NestedQuery.Fold.values()) {
            if (fold.name().toLowerCase(Locale.ROOT).equals(mode)) return fold;
        }
        throw SluiceException.illegalArgument("No score mode for child query [" + mode + "] found");
    }
}
