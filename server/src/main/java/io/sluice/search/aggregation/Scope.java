package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.mapping.Schema;
import io.sluice.search.request.SearchRequest;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;

/**
 * One shard as aggregations see it.
 *
 * @param queries compiles a filter for this shard's index
 * @param pulse throws if the search is to stop
 */
public record Scope(
        String indexName,
        Schema schema,
        IndexSearcher searcher,
        Function<JsonNode, Query> queries,
        LongSupplier nowMillis,
        SegmentTerms terms,
        SegmentColumns columns,
        Workspace workspace,
        Runnable pulse,
        Function<SearchRequest, HitPicker> pickers) {}
