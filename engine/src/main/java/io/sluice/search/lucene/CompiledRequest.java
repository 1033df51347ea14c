package io.sluice.search.lucene;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.mapping.field.MappedField;
import io.sluice.query.CompiledQuery;
import io.sluice.query.QueryCompiler;
import io.sluice.query.clause.FilterClause;
import io.sluice.query.clause.Queries;
import io.sluice.query.knn.KnnCandidates;
import io.sluice.query.limit.QueryMemory;
import io.sluice.query.ltr.Ranker;
import io.sluice.query.ltr.RankerQuery;
import io.sluice.search.message.IndexRef;
import io.sluice.search.request.FeatureLog;
import io.sluice.search.request.Rescore;
import io.sluice.search.request.SearchRequest;
import io.sluice.search.request.SortKey;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.queries.function.FunctionMatchQuery;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DoubleValuesSource;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** One search's request, compiled for one version of one index. Its shards and the threads that help with it share it. */
final class CompiledRequest {
    final SearchRequest request;
    final IndexRef index;
    final Schema schema;

    /** What aggregations count. */
    final Conjunction query;

    /** That and the post filter. */
    final Conjunction hitQuery;

    /** What global aggregations count: all that the alias shows. */
    final Conjunction everything;

    private final @Nullable Query aliasFilter;
    final List<SortColumn> sort;
    final @Nullable MappedField collapse;
    final HitRenderer renderer;

    /** The queries that have a {@code _name}. */
    final Map<String, Query> named;

    /** Those in {@code rescore} and {@code post_filter}, which inner hits list beside their own query's. */
    private final Map<String, CompiledQuery.Named> namedLater = new HashMap<>();

    /** Whether they show their scores. The search says so for its inner hits and buckets too. */
    final boolean namedScores;

    /** One for each of the request's {@code rescore}s. */
    final List<Query> rescorers;

    /** One for each of its {@code ltr_log}'s specs. */
    final List<RankerQuery> logged = new ArrayList<>(0);

    /** Null if the search has none, and for inner hits themselves, which are compiled before this is set. */
    final @Nullable InnerHits innerHits;

    /** For a hybrid query, the request that finds each of its queries' candidates. */
    final List<CompiledRequest> candidates = new ArrayList<>(0);

    private final long nowMillis;
    private final QueryMemory memory;

    /** Some queries are compiled later, and on a thread that helps. */
    private final Map<Long, Ranker> rankers;

    private final Map<JsonNode, CompiledQuery> filters = new ConcurrentHashMap<>();

    private volatile boolean usesClock;

    CompiledRequest(SearchRequest request, IndexRef index, Schema schema, long nowMillis, QueryMemory memory) {
        this.memory = memory;
        this.request = request.beforeRescoring();
        this.rankers = Ranker.loaded();
        this.index = index;
        this.schema = schema;
        this.nowMillis = nowMillis;
        JsonNode aliasJson =
                index.filter() == null ? null : Json.parse(index.filter().getBytes(StandardCharsets.UTF_8));
        this.aliasFilter = aliasJson == null ? null : compile(aliasJson);
        this.everything = new Conjunction(
                aliasFilter == null ? MatchAllDocsQuery.INSTANCE : new ConstantScoreQuery(aliasFilter), false, null);
        this.named = new HashMap<>();
        this.namedScores = request.refinements().namedScores();
        Query boosted = Queries.boost(
                compile(request.query(), named), request.refinements().boostOf(index.name()));
        Query counted = scoringAtLeast(request.minScore(), aliasFilter == null ? boosted : both(boosted, aliasFilter));
        this.rescorers = new ArrayList<>(0);
        for (Rescore rescore : request.refinements().rescores()) rescorers.add(compileLater(rescore.query()));
        this.sort = columns(request);
        Query postFilter = request.postFilter() == null ? null : compileLater(request.postFilter());
        namedLater.forEach((name, part) -> named.put(name, part.query()));
        for (FeatureLog log : request.refinements().logs()) logged.add(FeatureLogs.queryOf(log, named, rescorers));
        this.query = new Conjunction(counted, postFilter == null && needsScores(), null);
        this.hitQuery = postFilter == null
                ? query
                : new Conjunction(
                        both(counted, postFilter), needsScores(), new Conjunction.Narrowing(query, postFilter));
        this.collapse = request.collapse() == null ? null : collapseField(request.collapse(), schema);
        this.renderer = new HitRenderer(index, request, schema, collapse, this::compile, this::now);
        InnerHits inner = new InnerHits(hitQuery.whole, this);
        this.innerHits = inner.isEmpty() ? null : inner;
        for (SearchRequest each : request.candidateSearches())
            candidates.add(new CompiledRequest(each, index, schema, nowMillis, memory));
    }

    /** For the hits of a search's buckets. The request says only how to sort and show them. That of inner hits also has their query. */
    CompiledRequest(SearchRequest request, CompiledRequest search) {
        boolean rescored = !search.rescorers.isEmpty()
                && request.query() == null
                && request.sort().isEmpty()
                && search.request.refinements().hybrid() == null
                && search.request.totalRescore() == null;
        this.request = rescored ? request.refinedAs(search.request).beforeRescoring() : request;
        this.index = search.index;
        this.memory = search.memory;
        this.rankers = search.rankers;
        this.schema = search.schema;
        this.nowMillis = search.nowMillis;
        this.aliasFilter = search.aliasFilter;
        this.everything = search.everything;
        this.query = search.query;
        this.hitQuery = search.query;
        this.sort = search.columns(request);
        this.collapse = null;
        this.rescorers = rescored ? search.rescorers : List.of();
        this.named = request.query() == null ? search.named : new HashMap<>();
        if (request.query() != null) search.compile(request.query(), named);
        this.namedScores = search.namedScores;
        this.innerHits = search.innerHits;
        this.renderer = new HitRenderer(
                index,
                request,
                schema,
                null,
                json -> search.compile(json != null ? json : search.request.query()),
                search::now);
    }

    /** Queries about other levels are left out: an object would match them by chance, or fail their scripts. */
    CompiledRequest ofInnerHits(SearchRequest wanted, String path) {
        var inner = new CompiledRequest(wanted, this);
        namedLater.forEach((name, part) -> {
            if (part.level().equals(path)) inner.named.put(name, part.query());
        });
        return inner;
    }

    private List<SortColumn> columns(SearchRequest sorted) {
        List<SortColumn> columns = new ArrayList<>(sorted.sort().size());
        for (SortKey key : sorted.sort()) columns.add(SortColumn.of(key, schema, this::now, this::compile));
        return columns;
    }

    boolean needsScores() {
        boolean wanted = request.sort().isEmpty() || request.trackScores();
        for (SortColumn column : sort) wanted |= column.field().needsScores();
        return wanted && request.window() > 0;
    }

    Query compile(@Nullable JsonNode json) {
        return json == null ? MatchAllDocsQuery.INSTANCE : compiled(json).query();
    }

    private Query compile(@Nullable JsonNode json, Map<String, Query> names) {
        if (json == null) return MatchAllDocsQuery.INSTANCE;
        CompiledQuery compiled = compiled(json);
        compiled.named().forEach((name, part) -> names.put(name, part.query()));
        return compiled.query();
    }

    private Query compileLater(JsonNode json) {
        CompiledQuery compiled = compiled(json);
        namedLater.putAll(compiled.named());
        return compiled.query();
    }

    private CompiledQuery compiled(JsonNode json) {
        CompiledQuery compiled = KnnCandidates.among(
                aliasFilter,
                () -> Ranker.among(
                        rankers,
                        () -> QueryCompiler.compile(
                                schema, request.refinements().namesOf(index.name()), json, nowMillis, memory)));
        if (compiled.usesNow()) usesClock = true;
        return compiled;
    }

    private static Query scoringAtLeast(float minScore, Query base) {
        if (Float.isNaN(minScore)) return base;
        return both(
                base, new FunctionMatchQuery(DoubleValuesSource.fromQuery(base), score -> (float) score >= minScore));
    }

    private static Query both(Query scored, Query filter) {
        return new BooleanQuery.Builder()
                .add(scored, Occur.MUST)
                .add(FilterClause.of(filter))
                .build();
    }

    private static MappedField collapseField(String name, Schema schema) {
        MappedField field = schema.field(name);
        if (field == null)
            throw SluiceException.illegalArgument("no mapping found for `" + name + "` in order to collapse on");
        field.requireDocValues();
        return field;
    }

    /** The query of a filter aggregation. */
    CompiledQuery filter(JsonNode json) {
        return filters.computeIfAbsent(json, this::compiled);
    }

    long now() {
        usesClock = true;
        return nowMillis;
    }

    /** Whether the same request may mean something else later. It is known once the search has run. */
    boolean usesClock() {
        return usesClock;
    }
}
