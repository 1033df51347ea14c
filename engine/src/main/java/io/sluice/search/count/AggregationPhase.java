package io.sluice.search.count;

import io.sluice.search.aggregation.Aggregations;
import io.sluice.search.aggregation.Scope;
import io.sluice.search.aggregation.TallyBucket;
import io.sluice.search.aggregation.Workspace;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.MathUtil;

/**
 * Counts one search's matches in some shards into its bucket. Aggregations that are <i>additive</i> can be counted in parts and
 * added up, so for large segments they are kept, corrected and shared among threads. Others are counted in one pass.
 */
public final class AggregationPhase {
    /** A smaller segment is counted as quickly as it is corrected. */
    private static final int LEAST_DOCS = 4_096;

    /** The segments of a tier differ in size by up to this factor. */
    private static final int TIER_FACTOR = 16;

    private static final int NO_TIER = -1;

    /** A smaller part of a shard would take as much of the cache as the largest, and save next to nothing. */
    private static final int MAX_SHARD_PER_TIER = 64;

    /** Shards wait to be counted side by side only while their bindings take less than this. */
    private static final long MOST_WAITING_BYTES = 4 << 20;

    private final Aggregations aggregations;
    private final TallyBucket root;
    private final Workspace workspace;
    private final CountCache kept;
    private final List<SegmentTier> tiers = new ArrayList<>();
    private final IdleThreads idleThreads;
    private int waitingShards;

    public AggregationPhase(
            Aggregations aggregations,
            TallyBucket root,
            Workspace workspace,
            CountCache kept,
            IdleThreads idleThreads) {
        // Each thread opens them for itself.
        this.idleThreads = shardsAtOnce(aggregations) > 1 ? idleThreads : IdleThreads.NONE;
        this.aggregations = aggregations;
        this.root = root;
        this.workspace = workspace;
        this.kept = kept;
    }

    /** What an aggregation phase of so many shards holds at once, apart from its buckets. */
    public static long bindingBytes(Aggregations aggregations, int shards) {
        return Math.min(shards, shardsAtOnce(aggregations)) * aggregations.bindingBytes();
    }

    private static long shardsAtOnce(Aggregations aggregations) {
        return Math.max(1, MOST_WAITING_BYTES / aggregations.bindingBytes());
    }

    /**
     * Counts a shard, or leaves that to {@link #finish}.
     *
     * @param identity equal only for the same copy of a shard under the same mapping
     * @param global whether to count for the global aggregations, or for the others
     */
    public void add(Object identity, Scope scope, Query query, boolean global) throws IOException {
        ShardCount shard = new ShardCount(aggregations, global, query, scope);
        int shardDocs = scope.searcher().getIndexReader().maxDoc();
        for (Map.Entry<Integer, List<LeafReaderContext>> alike :
                bySize(shard.segments()).entrySet()) {
            List<LeafReaderContext> segments = alike.getValue();
            if (alike.getKey() == NO_TIER || SegmentTier.docs(segments) * MAX_SHARD_PER_TIER < shardDocs) {
                for (LeafReaderContext segment : segments)
                    shard.count(segment, 0, segment.reader().maxDoc(), root, MatchBatch.ofThisThread());
                continue;
            }
            SegmentTier tier = new SegmentTier(
                    shard,
                    new CountCache.Key(shard.question(identity), alike.getKey()),
                    kept,
                    aggregations,
                    root,
                    workspace);
            tier.segments.addAll(segments);
            tiers.add(tier);
        }
        if (++waitingShards >= shardsAtOnce(aggregations)) finish();
    }

    /** Tiers are numbered from the largest segment down, so that the first has most of the shard. */
    private Map<Integer, List<LeafReaderContext>> bySize(List<LeafReaderContext> segments) {
        int leastDocs = aggregations.isAdditive() ? Thresholds.size(LEAST_DOCS, 2) : Integer.MAX_VALUE;
        int largest = 0;
        for (LeafReaderContext segment : segments)
            largest = Math.max(largest, segment.reader().maxDoc());
        Map<Integer, List<LeafReaderContext>> alike = new TreeMap<>();
        for (LeafReaderContext segment : segments) {
            int docs = segment.reader().maxDoc();
            int tier = docs < leastDocs ? NO_TIER : MathUtil.log(largest / docs, TIER_FACTOR);
            alike.computeIfAbsent(tier, _ -> new ArrayList<>()).add(segment);
        }
        return alike;
    }

    public void finish() throws IOException {
        ParallelTasks.run(
                tiers.stream()
                        .<ParallelTasks.Chore>map(tier -> own -> tier.addKept(own))
                        .toList(),
                idleThreads);
        List<ParallelTasks.Chore> chores = new ArrayList<>();
        for (SegmentTier tier : tiers) tier.addChores(chores);
        ParallelTasks.run(chores, idleThreads);
        tiers.clear();
        waitingShards = 0;
    }
}
