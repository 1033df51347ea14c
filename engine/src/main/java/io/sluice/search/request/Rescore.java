package io.sluice.search.request;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.JsonOptions;
import io.sluice.search.syntax.Options;
import org.jspecify.annotations.Nullable;

/**
 * A second query, which changes the scores of the best hits.
 *
 * @param share null if each shard has a window of its own, and not the whole search one
 */
public record Rescore(
        int window,
        JsonNode query,
        float firstWeight,
        float secondWeight,
        Mode mode,
        @Nullable WindowShare share) {
    private static final int MAX_WINDOW = 10_000;

    public enum Mode {
        TOTAL,
        MULTIPLY,
        AVG,
        MAX,
        MIN
    }

    static Rescore parse(JsonNode definition) {
        JsonOptions outer = Options.of("rescore", definition);
        boolean isTotal = outer.get("total_window_size") != null;
        if (isTotal && outer.get("window_size") != null)
            throw outer.error("may have [window_size] or [total_window_size], not both");
        int window = outer.integer(isTotal ? "total_window_size" : "window_size", 10, 0, MAX_WINDOW);
        WindowShare share = isTotal ? WindowShare.parse(outer.get(WindowShare.OPTION)) : null;
        outer.get("query");
        outer.finish();
        JsonOptions options = Options.of("rescore", outer.require("query"));
        var rescore = new Rescore(
                window,
                options.require("rescore_query"),
                (float) options.number("query_weight", 1),
                (float) options.number("rescore_query_weight", 1),
                options.choice("score_mode", Mode.TOTAL),
                share);
        options.finish();
        return rescore;
    }

    /** For a hit that the second query matches. */
    public float combine(float firstScore, float secondScore) {
        float first = firstScore * firstWeight;
        float second = secondScore * secondWeight;
        return switch (mode) {
            case TOTAL -> first + second;
            case MULTIPLY -> first * second;
            case AVG -> (first + second) / 2;
            case MAX -> Math.max(first, second);
            case MIN -> Math.min(first, second);
        };
    }
}
