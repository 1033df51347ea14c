package io.sluice.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.POJONode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.Schema;
import io.sluice.mapping.date.BadDateException;
import io.sluice.query.clause.FilterClause;
import io.sluice.query.clause.Queries;
import io.sluice.query.knn.KnnParser;
import io.sluice.query.limit.Automatons;
import io.sluice.query.limit.QueryMemory;
import io.sluice.query.limit.QueryScope;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.ltr.RankerParser;
import io.sluice.query.score.FunctionScoreQuery;
import io.sluice.query.score.ScoreFunction;
import io.sluice.query.score.Scoring;
import io.sluice.query.script.ScriptQuery;
import io.sluice.query.script.SearchScript;
import io.sluice.query.text.MatchType;
import io.sluice.query.text.MinimumShouldMatch;
import io.sluice.script.Purpose;
import io.sluice.script.Script;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.jspecify.annotations.Nullable;

/** Compiles a query's JSON. It builds the queries that hold other queries, and hands the leaves on. */
public final class QueryCompiler {
    static final int MAX_DEPTH = 30;

    private final QueryScope scope;
    private final NestedQueries nested;
    private Map<String, CompiledQuery.Named> named = Map.of();
    private int depth;

    private QueryCompiler(QueryScope scope) {
        this.scope = scope;
        this.nested = new NestedQueries(this, scope.schema());
        scope.trackLevel(nested::level);
    }

    /** Whatever is wrong with the query is a 400. The same JSON and schema give equal queries. */
    public static CompiledQuery compile(Schema schema, JsonNode query, long nowMillis) {
        return compile(schema, List.of(), query, nowMillis);
    }

    /** The same, given the index's name and aliases. Without them a query on {@code _index} is refused. */
    public static CompiledQuery compile(Schema schema, List<String> indexNames, JsonNode query, long nowMillis) {
        return compile(schema, indexNames, query, nowMillis, new QueryMemory());
    }

    /** The same for a request that compiles several queries, or one for several indices. */
    public static CompiledQuery compile(
            Schema schema, List<String> indexNames, JsonNode query, long nowMillis, QueryMemory memory) {
        return compile(schema, indexNames, query, nowMillis, memory, false);
    }

    private static CompiledQuery compile(
            Schema schema,
            List<String> indexNames,
            JsonNode query,
            long nowMillis,
            QueryMemory memory,
            boolean compact) {
        var scope = new QueryScope(schema, indexNames, nowMillis, compact, memory);
        var compiler = new QueryCompiler(scope);
        try {
            Query compiled = Queries.requireFiniteBoosts(
                    scope.meter().sharingTime(() -> Automatons.sharingEffort(() -> compiler.query(query))));
            memory.onCompiled(compiled, scope.lists());
            if (scope.phrases().mostBytes() > 0)
                RequestWork.claim(scope.phrases().bytesFor(compiled));
            return new CompiledQuery(
                    compiled, scope.usedNow(), scope.phrases().mostBytes(), scope.lists(), compiler.named);
        } catch (IndexSearcher.TooManyClauses e) {
            if (scope.hasSpelledOut()) return compile(schema, indexNames, query, nowMillis, memory, true);
            throw new SluiceException(
                    400, "too_many_clauses", "a query may have at most " + e.getMaxClauseCount() + " clauses");
        } catch (BadDateException e) {
            throw new SluiceException(400, "parse_exception", String.valueOf(e.getMessage()));
        } catch (IllegalArgumentException | TooComplexToDeterminizeException e) {
            throw QueryScope.failure(String.valueOf(e.getMessage()));
        }
    }

    static SluiceException tooDeep() {
        return SluiceException.illegalArgument("queries may nest at most " + MAX_DEPTH + " deep");
    }

    public Query query(JsonNode json) {
        if (json instanceof POJONode within) return nested.within(within);
        if (!json.isObject() || json.size() != 1) {
            throw SluiceException.parsing("query malformed: expected an object with one key, the query's type");
        }
        if (++depth > MAX_DEPTH) throw tooDeep();
        String type = json.fieldNames().next();
        JsonNode body = json.get(type);
        Query query = switch (type) {
            case "bool" -> boosted(type, body, this::bool);
            case "constant_score" ->
                boosted(type, body, options -> new ConstantScoreQuery(query(options.require("filter"))));
            case "nested" -> boosted(type, body, nested::nested);
            case "dis_max" -> boosted(type, body, this::disMax);
            case "boosting" -> boosted(type, body, this::boosting);
            case "function_score" -> boosted(type, body, new ScoreFunctionParser(this, scope, nested)::functionScore);
            case "script_score" ->
                named(QueryScope.options(body, type), new ScoreFunctionParser(this, scope, nested)::scriptScore);
            case "script" -> boosted(type, body, this::script);
            case RankerParser.TYPE ->
                boosted(
                        type,
                        body,
                        options -> leaf(RankerParser.parse(
                                options, scope, nested.level().isEmpty(), this::query)));
            case "rank_feature" -> boosted(type, body, new FeatureQueries(scope)::rankFeature);
            case "more_like_this" -> boosted(type, body, options -> new LikenessParser(scope, options).query());
            case "match_all" -> boosted(type, body, _ -> leaf(MatchAllDocsQuery.INSTANCE));
            case "match_none" -> boosted(type, body, _ -> leaf(MatchNoDocsQuery.INSTANCE));
            case "ids" -> boosted(type, body, new TermQueries(scope)::ids);
            case "exists" ->
                boosted(type, body, options -> new TermQueries(scope).exists(options.requireText("field")));
            case "terms" -> boosted(type, body, options -> new TermQueries(scope).terms(body, options));
            case "geo_distance" -> boosted(type, body, options -> new GeoQueries(scope).distance(body, options));
            case "geo_bounding_box" -> boosted(type, body, options -> new GeoQueries(scope).boundingBox(body, options));
            case "geo_polygon" -> boosted(type, body, options -> new GeoQueries(scope).polygon(body, options));
            case "geo_shape" -> boosted(type, body, options -> new GeoQueries(scope).shape(body, options));
            case "distance_feature" ->
                named(QueryScope.options(body, type), new ScoreFunctionParser(this, scope, nested)::distanceFeature);
            case "terms_set" -> onField(type, body, null, new TermsSetParser(scope, nested)::parse);
            case "term" -> onField(type, body, "value", new TermQueries(scope)::term);
            case "knn" -> onField(type, body, null, this::knn);
            case "range" -> onField(type, body, null, new TermQueries(scope)::range);
            case "prefix" -> onField(type, body, "value", new TermQueries(scope)::prefix);
            case "wildcard" -> onField(type, body, "value", new TermQueries(scope)::wildcard);
            case "regexp" -> onField(type, body, "value", new TermQueries(scope)::regexp);
            case "span_term" -> onField(type, body, "value", new SpanQueries(this, scope)::term);
            case "span_near" -> boosted(type, body, new SpanQueries(this, scope)::near);
            case "span_or" -> boosted(type, body, new SpanQueries(this, scope)::any);
            case "span_first" -> boosted(type, body, new SpanQueries(this, scope)::first);
            case "wrapper" -> boosted(type, body, this::wrapper);
            case "fuzzy" -> onField(type, body, "value", new TermQueries(scope)::fuzzy);
            case "match" -> match(type, body, MatchType.BEST_FIELDS);
            case "match_phrase" -> match(type, body, MatchType.PHRASE);
            case "match_phrase_prefix" -> match(type, body, MatchType.PHRASE_PREFIX);
            case "match_bool_prefix" -> match(type, body, MatchType.BOOL_PREFIX);
            case "multi_match" -> boosted(type, body, options -> MatchQueries.multiMatch(scope, options));
            case "combined_fields" -> boosted(type, body, options -> MatchQueries.combinedFields(scope, options));
            case "simple_query_string" -> boosted(type, body, options -> SimpleQueryString.compile(scope, options));
            case "query_string" -> boosted(type, body, options -> QueryString.compile(scope, options));
            case "hybrid" ->
                throw SluiceException.illegalArgument(
                        "a [hybrid] query must be the whole query of a search, and not inside another");
            default -> throw SluiceException.parsing("unknown query [" + type + "]: it is not supported");
        };
        depth--;
        return query;
    }

    private Query match(String type, JsonNode body, MatchType kind) {
        return onField(type, body, "query", (field, options) -> MatchQueries.match(scope, kind, field, options));
    }

    private Query leaf(Query query) {
        scope.countClause();
        return query;
    }

    private Query bool(JsonOptions options) {
        var builder = new BooleanQuery.Builder();
        List<JsonNode> required = options.list("must");
        List<JsonNode> optional = options.list("should");
        for (JsonNode clause : required) builder.add(query(clause), Occur.MUST);
        for (JsonNode clause : options.list("filter")) {
            if (required.isEmpty() && optional.isEmpty()) builder.add(query(clause), Occur.FILTER);
            else builder.add(FilterClause.of(query(clause)));
        }
        String minimum = options.text("minimum_should_match");
        boolean onlyScore = !optional.isEmpty()
                && minimum == null
                && !(required.isEmpty() && options.list("filter").isEmpty());
        var bonus = new NearnessBonus();
        for (JsonNode clause : optional) {
            Query compiled = query(clause);
            if (!onlyScore || !bonus.takes(clause, compiled)) builder.add(compiled, Occur.SHOULD);
        }
        for (JsonNode clause : options.list("must_not")) builder.add(query(clause), Occur.MUST_NOT);
        BooleanQuery all = builder.build();
        Query query = MinimumShouldMatch.apply(all, minimum);
        boolean adjust = options.flag("adjust_pure_negative", true);
        if (all.clauses().isEmpty()) return leaf(MatchAllDocsQuery.INSTANCE);
        return bonus.addedTo(adjust ? Queries.allowingOnlyNegatives(query) : query);
    }

    private Query script(JsonOptions options) {
        var script = new SearchScript(
                Script.parseFilter(options.require("script")), Purpose.FILTER, scope.schema(), scope::now);
        return leaf(new ScriptQuery(script, nested.levelNaming(script::namedFields)));
    }

    private Query knn(String field, JsonOptions options) {
        return KnnParser.parse(
                scope,
                field,
                options,
                nested.levelNaming(() -> List.of(field)),
                nested.enclosing(),
                filter -> nested.filterOfVectors(field, filter));
    }

    private Query wrapper(JsonOptions options) {
        return query(WrappedQuery.unwrap(options.requireText("query")));
    }

    private Query disMax(JsonOptions options) {
        options.require("queries");
        List<Query> queries = options.list("queries").stream().map(this::query).toList();
        float tieBreaker = (float) options.number("tie_breaker", 0);
        return queries.isEmpty() ? leaf(MatchNoDocsQuery.INSTANCE) : new DisjunctionMaxQuery(queries, tieBreaker);
    }

    private Query boosting(JsonOptions options) {
        options.require("negative_boost");
        if (options.require("negative").findValue("inner_hits") != null)
            throw options.error("does not support [inner_hits] in [negative]");
        var demotion = new Scoring.Part(
                query(options.require("negative")),
                new ScoreFunction.Constant(1),
                Queries.factor(options, "negative_boost", 1));
        var scoring = new Scoring(List.of(demotion), Scoring.Fold.FIRST, Scoring.Blend.MULTIPLY, Float.MAX_VALUE);
        return new FunctionScoreQuery(FunctionScoreQuery.boostedLast(query(options.require("positive"))), scoring, 0);
    }

    /** A query of the shape {field: {options}}, or {field: value} if one option may stand alone. */
    private Query onField(
            String type, JsonNode body, @Nullable String mainOption, BiFunction<String, JsonOptions, Query> compiler) {
        if (!body.isObject() || body.size() != 1)
            throw SluiceException.parsing("[" + type + "] query must name exactly one field");
        String field = body.fieldNames().next();
        if (field.isEmpty()) throw SluiceException.illegalArgument("[" + type + "] query has an empty field name");
        JsonNode given = body.get(field);
        JsonNode full =
                given.isObject() || mainOption == null ? given : Json.object().set(mainOption, given);
        return boosted(type, full, options -> compiler.apply(field, options));
    }

    private Query boosted(String type, JsonNode body, Function<JsonOptions, Query> compiler) {
        return named(
                QueryScope.options(body, type),
                options -> Queries.boost(compiler.apply(options), Queries.factor(options, "boost", 1)));
    }

    private Query named(JsonOptions options, Function<JsonOptions, Query> compiler) {
        String name = options.text("_name");
        Query query = compiler.apply(options);
        options.finish();
        if (name == null) return query;
        if (named.isEmpty()) named = new HashMap<>();
        named.put(name, new CompiledQuery.Named(query, nested.level()));
        return query;
    }
}
