package io.sluice.search.lucene;

import io.sluice.json.Json;
import io.sluice.json.RawJson;
import io.sluice.query.score.MatchProbe;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;

/** Tells which named queries match the hits of one shard. One thread uses it, for one search. */
final class MatchedNames {
    private final ShardScanner shard;
    private final IdentityHashMap<Query, Weight> weights = new IdentityHashMap<>();

    MatchedNames(ShardScanner shard) {
        this.shard = shard;
    }

    /** A rendered hit, with its {@code matched_queries} if it has any. */
    byte[] added(CompiledRequest plan, byte[] hit, int doc) throws IOException {
        if (plan.named.isEmpty()) return hit;
        boolean scored = plan.namedScores;
        LeafReaderContext segment = shard.segmentOf(doc);
        Map<String, Float> matched = new LinkedHashMap<>();
        for (Map.Entry<String, Query> named : plan.named.entrySet()) {
            shard.cancellation.check();
            MatchProbe probe = MatchProbe.of(weightOf(named.getValue(), scored), segment);
            if (probe.matches(doc - segment.docBase)) matched.put(named.getKey(), scored ? probe.score() : 0);
        }
        if (matched.isEmpty()) return hit;
        Map<String, RawJson> members = RawJson.of(hit).members();
        members.put("matched_queries", RawJson.of(Json.MAPPER.writeValueAsBytes(scored ? matched : matched.keySet())));
        return RawJson.object(members).toBytes();
    }

    private Weight weightOf(Query query, boolean scored) throws IOException {
        Weight weight = weights.get(query);
        if (weight == null) {
            weight = shard.createWeight(
                    shard.rewrite(query), scored ? ScoreMode.COMPLETE : ScoreMode.COMPLETE_NO_SCORES, 1);
            weights.put(query, weight);
        }
        return weight;
    }
}
