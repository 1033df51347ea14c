package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.mapping.Schema;
import io.sluice.query.CompiledQuery;
import io.sluice.query.NestedQueries;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.request.SearchRequest;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;

/**
 * One shard as aggregations see it.
 *
 * @param query what is counted, which gives scripts their scores
 * @param candidates at most how many documents of a segment they will be shown
 * @param queries compiles a filter for this shard's index
 * @param onFilter hears what each filter means there
 * @param level the path of the nested objects that are counted, or empty for whole documents
 */
public record Scope(
        String indexName,
        Schema schema,
        Query query,
        Conditions conditions,
        long candidates,
        Function<JsonNode, CompiledQuery> queries,
        Consumer<Condition> onFilter,
        LongSupplier nowMillis,
        SegmentTerms terms,
        Workspace workspace,
        Function<SearchRequest, HitPicker> pickers,
        String level) {
    public IndexSearcher searcher() {
        return conditions.searcher();
    }

    /** One that holds {@code now} reads this scope's clock, which is how a count is known not to last. */
    Condition filter(JsonNode query) throws IOException {
        CompiledQuery compiled = queries.apply(query);
        if (compiled.usesNow()) {
            long _ = nowMillis.getAsLong();
        }
        Condition condition = conditions.of(compiled.query());
        onFilter.accept(condition);
        return condition;
    }

    SegmentColumns columns() {
        return conditions.columns();
    }

    /** For aggregations about the documents of a level of nesting. */
    Scope within(String inner) {
        return new Scope(
                indexName,
                schema,
                query,
                conditions,
                candidates,
                json -> queries.apply(NestedQueries.within(inner, json)),
                onFilter,
                nowMillis,
                terms,
                workspace,
                pickers,
                inner);
    }

    Scope withBlankConditions() {
        return with(conditions.blank(), candidates);
    }

    public Scope with(Conditions other, long fewer) {
        return with(other, fewer, onFilter, nowMillis);
    }

    /** One that tells of all that decides the buckets, beside the mapping and the documents. */
    public Scope watched(Runnable onClock, Consumer<Condition> filters) {
        return with(conditions, candidates, filters, () -> {
            onClock.run();
            return nowMillis.getAsLong();
        });
    }

    private Scope with(Conditions other, long fewer, Consumer<Condition> filters, LongSupplier clock) {
        return new Scope(
                indexName, schema, query, other, fewer, queries, filters, clock, terms, workspace, pickers, level);
    }
}
