package io.sluice.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.field.Bounds;
import io.sluice.mapping.field.MappedField;
import io.sluice.query.clause.FilterClause;
import io.sluice.query.clause.Queries;
import io.sluice.query.limit.QueryScope;
import io.sluice.query.script.SearchScript;
import io.sluice.query.text.MinimumShouldMatch;
import io.sluice.script.Purpose;
import io.sluice.script.Script;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.sandbox.search.CoveringQuery;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;

/** Reads a {@code terms_set} query, in which each document says how many of the terms it needs. */
record TermsSetParser(QueryScope scope, NestedQueries nested) {
    /** Up to so many terms, searches check each number of them that a document may need in memory. */
    private static final int MOST_SPELLED_OUT = 6;

    Query parse(String name, JsonOptions options) {
        options.require("terms");
        List<String> terms = options.texts("terms");
        String counted = options.text("minimum_should_match_field");
        JsonNode script = options.get("minimum_should_match_script");
        if ((counted == null) == (script == null))
            throw options.error("needs either [minimum_should_match_field] or [minimum_should_match_script]");
        scope.countClause();
        MappedField field = scope.field(name);
        if (field == null || terms.isEmpty()) return MatchNoDocsQuery.INSTANCE;
        List<Query> each = new ArrayList<>();
        for (String term : terms) {
            scope.countClause();
            each.add(field.termQuery(term, scope::now));
        }
        if (script != null) return new CoveringQuery(each, byScript(Script.parse(script), terms.size()));
        MappedField needed = scope.field(Objects.requireNonNull(counted));
        if (needed == null || !needed.isNumeric())
            throw QueryScope.failure(
                    "[minimum_should_match_field] must be a numeric field, and [" + counted + "] is none");
        needed.requireDocValues();
        boolean isWhole = needed.type().matches("byte|short|integer|long");
        return isWhole && each.size() <= MOST_SPELLED_OUT
                ? spelledOut(each, needed)
                : new CoveringQuery(each, NeededMatches.ofField(needed));
    }

    /** A document matches if for some number it has at least so many terms, and needs at most so many. */
    private Query spelledOut(List<Query> terms, MappedField needed) {
        List<Query> ways = new ArrayList<>();
        for (int count = 1; count <= terms.size(); count++) {
            for (int i = 0; i <= terms.size(); i++) scope.countClause();
            Query few = needed.rangeQuery(new Bounds(null, true, String.valueOf(count), true, null, null), scope::now);
            Query enough = MinimumShouldMatch.apply(Queries.any(terms), String.valueOf(count));
            ways.add(new BooleanQuery.Builder()
                    .add(enough, Occur.FILTER)
                    .add(few, Occur.FILTER)
                    .build());
        }
        return new BooleanQuery.Builder()
                .add(Queries.any(terms), Occur.MUST)
                .add(FilterClause.of(Queries.any(ways)))
                .build();
    }

    private NeededMatches byScript(Script given, int terms) {
        ObjectNode params = (ObjectNode) Json.parse(given.params().getBytes(StandardCharsets.UTF_8));
        var script = new SearchScript(
                new Script(given.source(), params.put("num_terms", terms).toString()),
                Purpose.NUMBER,
                scope.schema(),
                scope::now);
        return NeededMatches.ofScript(script, nested.levelNaming(script::namedFields));
    }
}
