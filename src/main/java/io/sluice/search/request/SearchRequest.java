package io.sluice.search.request;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.common.Json;
import io.sluice.common.SluiceException;
import io.sluice.search.aggregation.Aggregations;
import io.sluice.search.syntax.Options;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A search body. Immutable.
 *
 * @param minScore NaN if there is none
 * @param sort empty to sort by score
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
        @Nullable Integer countUpTo,
        boolean trackScores,
        HitContents contents,
        Aggregations aggregations,
        @Nullable String timeout,
        @Nullable PointInTime pointInTime) {
    public static final int COUNT_NONE = -1;
    public static final int COUNT_ALL = Integer.MAX_VALUE;
    private static final int DEFAULT_COUNT = 10_000;

    public record PointInTime(String id, @Nullable String keepAlive) {}

    public SearchRequest {
        if (from < 0)
            throw SluiceException.illegalArgument("[from] parameter cannot be negative, found [" + from + "]");
        if (size < 0)
            throw SluiceException.illegalArgument("[size] parameter cannot be negative, found [" + size + "]");
        if (!searchAfter.isEmpty()) {
            if (sort.isEmpty()) throw SluiceException.illegalArgument("Sort must contain at least one field.");
            if (searchAfter.size() != sort.size()) {
                throw SluiceException.illegalArgument(
                        "search_after has " + searchAfter.size() + " value(s) but sort has " + sort.size() + ".");
            }
            if (from > 0)
                throw SluiceException.illegalArgument("`from` parameter must be set to 0 when `search_after` is used.");
            if (collapse != null)
                throw SluiceException.illegalArgument("cannot use `collapse` in conjunction with `search_after`");
        }
    }

    public static SearchRequest parse(JsonNode json) {
        Options body = new Options("search", json.isMissingNode() ? Json.object() : json);
        for (String key : List.of("explain", "profile")) {
            if (body.flag(key, false)) throw SluiceException.parsing("[search] does not support [" + key + "]");
        }
        SearchRequest request = new SearchRequest(
                body.take("query"),
                body.take("post_filter"),
                (float) body.number("min_score", Double.NaN),
                body.integer("from", 0),
                body.integer("size", 10),
                SortKey.parseAll(body.take("sort")),
                searchAfter(body.take("search_after")),
                collapse(body.take("collapse")),
                countUpTo(body),
                body.flag("track_scores", false),
                HitContents.parse(body),
                Aggregations.parse(body),
                body.text("timeout"),
                pointInTime(body.take("pit")));
        body.finish();
        return request;
    }

    private static List<JsonNode> searchAfter(@Nullable JsonNode values) {
        if (values == null) return List.of();
        if (!values.isArray() || values.isEmpty() || values.valueStream().anyMatch(JsonNode::isContainerNode)) {
            throw SluiceException.parsing("[search_after] must be an array of at least one value");
        }
        return Options.oneOrMany(values);
    }

    private static @Nullable String collapse(@Nullable JsonNode definition) {
        if (definition == null) return null;
        Options options = new Options("collapse", definition);
        String field = options.requiredText("field");
        options.finish();
        return field;
    }

    private static @Nullable Integer countUpTo(Options body) {
        String text = body.text("track_total_hits");
        if (text == null) return null;
        if (text.equals("true")) return COUNT_ALL;
        if (text.equals("false")) return COUNT_NONE;
        int limit = body.integer("track_total_hits", 0);
        if (limit >= COUNT_NONE) return limit;
        throw SluiceException.illegalArgument(
                "[track_total_hits] parameter must be positive or equals to -1, got " + limit);
    }

    private static @Nullable PointInTime pointInTime(@Nullable JsonNode definition) {
        if (definition == null) return null;
        Options options = new Options("pit", definition);
        PointInTime pointInTime = new PointInTime(options.requiredText("id"), options.text("keep_alive"));
        options.finish();
        return pointInTime;
    }

    /** How many of the best hits decide the page. */
    public int window() {
        return size == 0 ? 0 : (int) Math.min(Integer.MAX_VALUE, (long) from + size);
    }

    public int countLimit() {
        return countUpTo == null ? DEFAULT_COUNT : countUpTo;
    }
}
