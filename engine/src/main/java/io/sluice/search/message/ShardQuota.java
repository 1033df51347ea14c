package io.sluice.search.message;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.query.knn.KnnParser;
import io.sluice.search.hit.Hit;
import io.sluice.search.hit.Matches;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Spares each of many shards the search for all {@code k} neighbours, when the page has room for only a few of each. A shard finds its
 * quota, and only counts the rest. That gives the same page and total unless a shard's whole quota is on the page.
 *
 * @param body the search with the quota in it
 */
public record ShardQuota(SearchBody body, int quota) {
    /** A search tracks so many anyway. */
    private static final int LEAST = 10;

    /** If neighbours are spread at random, a shard has more than its share and so many deviations once in 100,000 times, or less. */
    private static final int DEVIATIONS = 5;

    /** With any other, documents beyond the page would change the answer. */
    private static final Set<String> HARMLESS = Set.of(
            "query",
            "from",
            "size",
            "track_total_hits",
            "timeout",
            "_source",
            "stored_fields",
            "fields",
            "docvalue_fields",
            "version",
            "seq_no_primary_term");

    /** Null unless it is a lone {@code knn} query that a quota would at least halve. */
    public static @Nullable ShardQuota of(SearchBody body, List<ShardRef> shards) {
        JsonNode query = body.request().query();
        if (shards.size() < 2 || query == null || query.path("knn").size() != 1) return null;
        double share = (double) body.request().window() / shards.size();
        int quota = Math.max(LEAST, (int) Math.ceil(share + DEVIATIONS * (Math.sqrt(share) + 1)));
        if (query.path("knn").elements().next().path("k").asInt() < 2 * quota
                || shards.stream().anyMatch(shard -> shard.index().filter() != null)) return null;
        JsonNode json = Json.parse(body.bytes());
        if (!json.propertyStream().allMatch(option -> HARMLESS.contains(option.getKey()))) return null;
        ((ObjectNode) json.at("/query/knn").elements().next()).put(KnnParser.QUOTA, quota);
        return new ShardQuota(new SearchBody(Json.toBytes(json)), quota);
    }

    /** If not, the search must be made again as it was asked. */
    public boolean sufficed(List<Matches> found) {
        Map<Integer, Integer> byShard = new HashMap<>();
        for (Hit hit : Matches.merge(found, body.request()).hits()) {
            // Those that were only counted have no score.
            if (hit.score() == 0 || byShard.merge(hit.rank(), 1, Integer::sum) == quota) return false;
        }
        return true;
    }
}
