package io.sluice.search.best;

import io.sluice.search.column.Thresholds;
import io.sluice.search.plan.Technique.Cache;
import io.sluice.search.term.ShardTerm;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.IndexReader.CacheKey;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** One shard's part in a sort: a walk for each segment, which may begin with what was kept of an earlier one. */
final class ShardWalks {
    /** A smaller segment is soon merged away, and is walked in one step. */
    private static final int LEAST_DOCS_TO_KEEP = 512;

    private final List<ValueWalk> walks = new ArrayList<>();
    private final List<LeafReaderContext> segments;
    private final SortWalkCache.@Nullable Key key;

    private ShardWalks(ValueOrder order, CompetingShard shard) {
        this.segments = shard.segments();
        ShardTerm among = shard.accessFilter().narrowingTerm();
        // Each later page begins at a key of its own.
        this.key = order.shown() != null || !shard.termStates().plan().allows(Cache.WALKS)
                ? null
                : new SortWalkCache.Key(
                        shard.termStates().identity(),
                        order.field(),
                        order.descending(),
                        order.first(),
                        among == null ? null : among.term());
    }

    /** Offers what was kept. Null if a segment cannot be walked. */
    static @Nullable ShardWalks recall(BestValues best, CompetingShard shard, SortWalkCache kept) throws IOException {
        ShardWalks all = new ShardWalks(best.order, shard);
        Map<CacheKey, SortWalkCache.Start> starts = all.key == null ? Map.of() : kept.get(all.key);
        if (!starts.isEmpty()) shard.termStates().plan().onUsed(Cache.WALKS);
        for (LeafReaderContext segment : all.segments) {
            ValueWalk walk = ValueWalk.of(best, shard, segment);
            if (walk == null) return null;
            walk.recall(starts.get(walk.key()));
            all.walks.add(walk);
        }
        return all;
    }

    /** Returns false if it was given up. */
    @SuppressWarnings("ReferenceEquality")
    boolean run(SortWalkCache kept) throws IOException {
        int leastDocs = Thresholds.size(LEAST_DOCS_TO_KEEP, 1);
        Map<CacheKey, SortWalkCache.Start> starts = new HashMap<>();
        boolean changed = false;
        for (LeafReaderContext segment : segments) {
            ValueWalk walk = walks.get(segment.ord);
            SortWalkCache.Start before = walk.start();
            if (!walk.run()) return false;
            SortWalkCache.Start start = walk.start();
            if (start == null || segment.reader().maxDoc() < leastDocs) continue;
            starts.put(walk.key(), start);
            changed |= start != before;
        }
        if (key != null && changed) kept.put(key, starts);
        return true;
    }

    boolean coverEveryDoc() {
        for (ValueWalk walk : walks) {
            if (!walk.coversEveryDoc()) return false;
        }
        return true;
    }
}
