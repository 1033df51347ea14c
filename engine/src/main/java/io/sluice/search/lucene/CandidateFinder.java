package io.sluice.search.lucene;

import io.sluice.search.hit.Candidates;
import io.sluice.search.hit.Hit;
import io.sluice.search.hit.Matches;
import io.sluice.search.request.Hybrid;
import io.sluice.search.request.SearchRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Runs each query of a hybrid as a search of its own, on the same open shards, and counts what matches any. */
final class CandidateFinder {
    private CandidateFinder() {}

    static Matches find(CompiledRequest plan, List<ShardScanner> shards, int countLimit) throws IOException {
        Hybrid hybrid = Objects.requireNonNull(plan.request.fusing());
        List<Matches> found = new ArrayList<>();
        long total = 0;
        for (ShardScanner shard : shards) {
            for (int query = 0; query < plan.candidates.size(); query++)
                found.add(Candidates.of(query, best(plan.candidates.get(query), shard, hybrid.depth())));
            if (total <= countLimit) total += shard.count(plan.hitQuery, countLimit - total);
        }
        found.add(new Matches(total, total > countLimit, Float.NaN, List.of()));
        return Matches.merge(found, plan.request);
    }

    private static Matches best(CompiledRequest plan, ShardScanner shard, int depth) throws IOException {
        // Each is copied when it is marked.
        shard.cancellation.hold(2
                * Hit.memoryBytes(1)
                * Math.min(plan.request.window(), shard.getIndexReader().maxDoc()));
        try (ShardGroup group = new ShardGroup(List.of(shard))) {
            Matches first = new HitFinder(plan, group, null, false).find(SearchRequest.COUNT_NONE);
            return RescorePhase.of(first, plan, shard, depth);
        }
    }
}
