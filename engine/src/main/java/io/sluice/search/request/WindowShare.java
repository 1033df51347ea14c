package io.sluice.search.request;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.search.syntax.Options;
import org.jspecify.annotations.Nullable;

/**
 * How many hits each node offers to a {@code total_window_size}. The gatherer adds it to the body, and widens it if they were too few.
 *
 * @param shards how many the search has
 * @param round how often it has been widened
 * @param floor the first score of the last hit that is needed, as far as the round before knew, or NaN. Only one later hit is wanted
 * @param floorRank that hit's shard, which decides between equal scores
 */
public record WindowShare(int shards, int round, float floor, int floorRank) {
    public static final String OPTION = "_window_share";

    /** That of a search whose shards all offer a whole window. */
    public static final WindowShare WHOLE = first(1);

    private static final int GROWTH = 8;

    /** From this one on it cannot be short, whatever has changed between rounds. */
    private static final int LAST_ROUND = 4;

    public static WindowShare first(int shards) {
        return new WindowShare(shards, 0, Float.NaN, 0);
    }

    static WindowShare parse(@Nullable JsonNode json) {
        if (json == null) return WHOLE;
        JsonOptions options = Options.of(OPTION, json);
        return new WindowShare(
                options.integer("shards", 1, 1, Integer.MAX_VALUE),
                options.integer("round", 0, 0, LAST_ROUND),
                (float) options.number("floor", Double.NaN),
                options.integer("rank", 0, 0, Integer.MAX_VALUE));
    }

    public ObjectNode toJson() {
        ObjectNode json = Json.object().put("shards", shards).put("round", round);
        return Float.isFinite(floor) ? json.put("floor", (double) floor).put("rank", floorRank) : json;
    }

    public WindowShare widened(float nextFloor, int nextRank) {
        return round + 1 == LAST_ROUND ? WHOLE : new WindowShare(shards, round + 1, nextFloor, nextRank);
    }

    /** For a call of so many of the shards. One that has them all ranks the window by itself. */
    public WindowShare forCall(int ownShards) {
        return ownShards >= shards ? WHOLE : this;
    }

    /** What so many of the shards offer. If hits fall at random, one search in thousands needs a second round. */
    int of(int ownShards, int needed) {
        double even = (double) needed * ownShards / shards;
        return (int) Math.min(needed, (1.25 * even + 4 * Math.sqrt(even) + 8) * Math.pow(GROWTH, round));
    }

    public boolean isBelowFloor(float score, int rank) {
        return score < floor || (score == floor && rank > floorRank);
    }
}
