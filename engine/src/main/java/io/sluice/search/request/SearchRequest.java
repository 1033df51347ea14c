package io.sluice.search.request;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.search.syntax.Options;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A search body, less its aggregations. Immutable.
 *
 * @param minScore NaN if there is none
 * @param sort empty to sort by score
 * @param groupHits what each collapsed hit shows of its group
 * @param countUpTo how many matches to count exactly: {@link #COUNT_NONE}, {@link #COUNT_ALL} or a number; null if the
 *     body does not say
 */
public record SearchRequest(
        @Nullable JsonNode query,
        @Nullable JsonNode postFilter,
        float minScore,
        int from,
        int size,
        List<SortKey> sort,
        List<JsonNode> searchAfter,
        @Nullable String collapse,
        List<InnerRequest> groupHits,
        @Nullable Integer countUpTo,
        boolean trackScores,
        HitContents contents,
        @Nullable String timeout,
        @Nullable PointInTime pointInTime,
        Refinements refinements) {
    public static final int COUNT_NONE = -1;
    public static final int COUNT_ALL = Integer.MAX_VALUE;
    static final int DEFAULT_SIZE = 10;
    private static final int DEFAULT_COUNT = 10_000;

    public record PointInTime(String id, @Nullable String keepAlive) {}

    public SearchRequest {
        if (from < 0)
            throw SluiceException.illegalArgument("[from] parameter cannot be negative, found [" + from + "]");
        if (size < 0)
            throw SluiceException.illegalArgument("[size] parameter cannot be negative, found [" + size + "]");
        if (!refinements.rescores().isEmpty()) {
            if (!sort.isEmpty())
                throw SluiceException.illegalArgument("Cannot use [sort] option in conjunction with [rescore].");
            boolean hasTotal = refinements.rescores().stream().anyMatch(rescore -> rescore.share() != null);
            if (hasTotal && (refinements.rescores().size() > 1 || refinements.hybrid() != null))
                throw SluiceException.illegalArgument(
                        "cannot use [total_window_size] in conjunction with another [rescore] or a [hybrid] query");
            if (!hasTotal && (collapse != null || contents.explain()))
                throw SluiceException.illegalArgument(
                        "cannot use [collapse] or [explain] in conjunction with [rescore], unless it has a [total_window_size]");
        }
        Hybrid hybrid = refinements.hybrid();
        if (hybrid != null) {
            if (contents.explain()) throw Hybrid.cannotHave("[explain]");
            if (sort.isEmpty() && collapse != null)
                throw Hybrid.cannotHave("[collapse], unless it is sorted by fields");
            boolean scored = trackScores
                    || !Float.isNaN(hybrid.minScore())
                    || sort.stream().anyMatch(key -> key.field().equals(SortKey.SCORE));
            if (!sort.isEmpty() && scored)
                throw Hybrid.cannotHave("a [sort] together with [_score], [track_scores] or [min_score]");
        }
        if (!searchAfter.isEmpty()) {
            if (sort.isEmpty()) throw SluiceException.illegalArgument("Sort must contain at least one field.");
            if (searchAfter.size() != sort.size()) {
                throw SluiceException.illegalArgument(
                        "search_after has " + searchAfter.size() + " value(s) but sort has " + sort.size() + ".");
            }
            if (from > 0)
                throw SluiceException.illegalArgument("`from` parameter must be set to 0 when `search_after` is used.");
            // Under any other order, a group that has been shown could come again with a later document.
            if (collapse != null && (sort.size() > 1 || !sort.getFirst().field().equals(collapse)))
                throw SluiceException.illegalArgument(
                        "collapse field and sort field must be the same when use `collapse` in conjunction with `search_after`");
            // The group of documents without a value would tie with that value's group, and one of them be skipped.
            if (collapse != null && sort.getFirst().missing() != null)
                throw SluiceException.illegalArgument(
                        "[missing] must be [_first] or [_last] when [collapse] is used with [search_after]");
        }
    }

    /** The caller reads what else the body may have, and finishes it. */
    public static SearchRequest parse(JsonOptions body) {

        body.onlyDefault("terminate_after", "0");
        body.onlyDefault("verbose_pipeline", "false");
        Refinements refinements = Refinements.parse(body);
        JsonNode query = body.get("query");
        // As in OpenSearch, a body that asks only for suggestions has no hits.
        if (query == null
                && body.get("suggest") != null
                && body.get("aggs") == null
                && body.get("aggregations") == null) query = Json.object().set("match_none", Json.object());
        Hybrid hybrid = refinements.hybrid();
        return new SearchRequest(
                hybrid == null ? query : hybrid.any(),
                body.get("post_filter"),
                hybrid != null ? Float.NaN : (float) body.number("min_score", Double.NaN),
                body.integer("from", 0, Integer.MIN_VALUE, Integer.MAX_VALUE),
                body.integer("size", DEFAULT_SIZE, Integer.MIN_VALUE, Integer.MAX_VALUE),
                SortKey.parseAll(body.get("sort")),
                searchAfter(body.get("search_after")),
                collapse(body.get("collapse")),
                groupHits(body.get("collapse")),
                countUpTo(body),
                body.flag("track_scores", false),
                HitContents.parse(body),
                body.text("timeout"),
                pointInTime(body.get("pit")),
                refinements);
    }

    private static List<JsonNode> searchAfter(@Nullable JsonNode values) {
        if (values == null) return List.of();
        if (!values.isArray() || values.isEmpty() || values.valueStream().anyMatch(JsonNode::isContainerNode)) {
            throw SluiceException.parsing("[search_after] must be an array of at least one value");
        }
        return JsonOptions.oneOrMany(values);
    }

    private static @Nullable String collapse(@Nullable JsonNode definition) {
        if (definition == null) return null;
        JsonOptions options = Options.of("collapse", definition);
        String field = options.requireText("field");
        options.get("inner_hits");
        options.integer("max_concurrent_group_searches", 1, 1, Integer.MAX_VALUE);
        options.finish();
        return field;
    }

    private static List<InnerRequest> groupHits(@Nullable JsonNode collapse) {
        if (collapse == null || !collapse.hasNonNull("inner_hits")) return List.of();
        Map<String, InnerRequest> byName = new LinkedHashMap<>();
        for (JsonNode entry : JsonOptions.oneOrMany(collapse.get("inner_hits"))) {
            InnerRequest inner = InnerRequest.ofGroup(entry);
            if (inner.name() == null)
                throw SluiceException.illegalArgument("the [inner_hits] of [collapse] need a [name]");
            if (byName.put(inner.name(), inner) != null) throw InnerRequest.namedTwice(inner.name());
        }
        return List.copyOf(byName.values());
    }

    private static @Nullable Integer countUpTo(JsonOptions body) {
        String text = body.text("track_total_hits");
        if (text == null) return null;
        if (text.equals("true")) return COUNT_ALL;
        if (text.equals("false")) return COUNT_NONE;
        int limit = body.integer("track_total_hits", 0, Integer.MIN_VALUE, Integer.MAX_VALUE);
        if (limit >= COUNT_NONE) return limit;
        throw SluiceException.illegalArgument(
                "[track_total_hits] parameter must be positive or equals to -1, got " + limit);
    }

    private static @Nullable PointInTime pointInTime(@Nullable JsonNode definition) {
        if (definition == null) return null;
        JsonOptions options = Options.of("pit", definition);
        PointInTime pointInTime = new PointInTime(options.requireText("id"), options.text("keep_alive"));
        options.finish();
        return pointInTime;
    }

    /** How many of the best hits decide the page. */
    public int window() {
        return size == 0 ? 0 : (int) Math.min(Integer.MAX_VALUE, (long) from + size);
    }

    /** Its rescore, if that has one window for the whole search. */
    public @Nullable Rescore totalRescore() {
        List<Rescore> rescores = refinements.rescores();
        return rescores.isEmpty() || rescores.getFirst().share() == null ? null : rescores.getFirst();
    }

    /** How many of the first hits the page and the windows need. */
    public int neededForRescoring() {
        return refinements.rescores().stream().mapToInt(Rescore::window).reduce(window(), Math::max);
    }

    /** What a shard must find first, so that it has enough hits to rescore. Under a {@link #totalRescore}, {@link #offeredBy} says that. */
    public SearchRequest beforeRescoring() {
        if (refinements.rescores().isEmpty() || size == 0 || totalRescore() != null) return this;
        return changed(query, 0, neededForRescoring(), refinements);
    }

    /** What one call's shards must find together for a {@link #totalRescore}. Any other request stays as it is. */
    public SearchRequest offeredBy(int shards) {
        Rescore rescore = totalRescore();
        if (rescore == null || size == 0) return this;
        return changed(query, 0, Objects.requireNonNull(rescore.share()).of(shards, neededForRescoring()), refinements);
    }

    public SearchRequest refinedAs(SearchRequest other) {
        return changed(query, from, size, other.refinements);
    }

    /** Its hybrid query, unless a sort by fields leaves nothing to fuse. */
    public @Nullable Hybrid fusing() {
        return sort.isEmpty() ? refinements.hybrid() : null;
    }

    /** The searches that find the candidates of {@link #fusing}, one for each of its queries. */
    public List<SearchRequest> candidateSearches() {
        Hybrid hybrid = fusing();
        if (hybrid == null || (size == 0 && Float.isNaN(hybrid.minScore()))) return List.of();
        return hybrid.queries().stream()
                .map(each -> changed(each, 0, hybrid.depth(), refinements.withoutHybrid()))
                .toList();
    }

    private SearchRequest changed(@Nullable JsonNode matching, int skipped, int wanted, Refinements refined) {
        return new SearchRequest(
                matching,
                postFilter,
                minScore,
                skipped,
                wanted,
                sort,
                searchAfter,
                collapse,
                groupHits,
                countUpTo,
                trackScores,
                contents,
                timeout,
                pointInTime,
                refined);
    }

    /** Neither query is a hybrid one. */
    public SearchRequest withQuery(JsonNode other) {
        return changed(other, from, size, refinements);
    }

    public int countLimit() {
        return countUpTo == null ? DEFAULT_COUNT : countUpTo;
    }
}
