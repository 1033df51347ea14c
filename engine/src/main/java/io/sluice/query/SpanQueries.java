package io.sluice.query;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedTerms;
import io.sluice.query.limit.QueryScope;
import org.apache.lucene.index.Term;
import org.apache.lucene.queries.spans.SpanFirstQuery;
import org.apache.lucene.queries.spans.SpanNearQuery;
import org.apache.lucene.queries.spans.SpanOrQuery;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.queries.spans.SpanTermQuery;
import org.apache.lucene.search.Query;

/** Reads the queries that ask where in a text its terms are. */
record SpanQueries(QueryCompiler compiler, QueryScope scope) {
    Query term(String name, JsonOptions options) {
        scope.countClause();
        MappedField field = scope.field(name);
        if (field != null && !(field instanceof MappedTerms terms && terms.indexed() && terms.hasPositions()))
            throw QueryScope.failure(field + " was indexed without position data; cannot run a span query");
        return new SpanTermQuery(new Term(name, options.requireText("value")));
    }

    Query near(JsonOptions options) {
        SpanQuery[] clauses = clauses(options);
        int slop = options.integer("slop", 0, 0, Integer.MAX_VALUE);
        boolean inOrder = options.flag("in_order", true);
        return clauses.length == 1 ? clauses[0] : new SpanNearQuery(clauses, slop, inOrder);
    }

    Query any(JsonOptions options) {
        return new SpanOrQuery(clauses(options));
    }

    Query first(JsonOptions options) {
        options.require("end");
        return new SpanFirstQuery(
                span(options.require("match"), options), options.integer("end", 0, 0, Integer.MAX_VALUE));
    }

    private SpanQuery[] clauses(JsonOptions options) {
        if (options.list("clauses").isEmpty()) throw options.error("needs [clauses]");
        return options.list("clauses").stream()
                .map(clause -> span(clause, options))
                .toArray(SpanQuery[]::new);
    }

    private SpanQuery span(JsonNode clause, JsonOptions outer) {
        String type =
                clause.isObject() && !clause.isEmpty() ? clause.fieldNames().next() : "";
        if (type.startsWith("span_") && compiler.query(clause) instanceof SpanQuery span) return span;
        throw outer.error("may hold only span queries, without a [boost]");
    }
}
