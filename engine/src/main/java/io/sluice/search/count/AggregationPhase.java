package io.sluice.search.count;

import io.sluice.search.aggregation.Aggregations;
import io.sluice.search.aggregation.Scope;
import io.sluice.search.aggregation.TallyBucket;
import io.sluice.search.aggregation.Workspace;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.Thresholds;
import io.sluice.search.kept.Question;
import io.sluice.search.kept.ShardSegment;
import io.sluice.search.match.Condition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/**
 * Counts one search's matches in some shards into its bucket. Aggregations that are <i>additive</i> can be counted in parts and
 * added up, so they are shared among threads, and {@linkplain KeptCount kept}. Others are counted in one pass.
 */
public final class AggregationPhase {
    /** A chore is short, so that a helper is soon free again. */
    private static final int MATCHES_PER_CHORE = 1 << 18;
    /** And it is long enough to repay starting a scan. */
    private static final int LEAST_DOCS_PER_CHORE = 1 << 21;
    /** Shards wait to be counted side by side only while their bindings take less than this. */
    private static final long MOST_WAITING_BYTES = 4 << 20;

    private record Part(TallyBucket bucket, Workspace workspace) {}

    private final Aggregations aggregations;
    private final boolean global;
    private final Part whole;
    private final IdleThreads idleThreads;
    private final List<ShardCount> waiting = new ArrayList<>();
    /** One for each thread that has been counting at once. */
    private final Deque<Part> parts = new ConcurrentLinkedDeque<>();

    /** @param global whether to count for the global aggregations, or for the others */
    public AggregationPhase(Aggregations aggregations, boolean global, Workspace workspace, IdleThreads idleThreads) {
        // Each thread opens them for itself.
        this.idleThreads = shardsAtOnce(aggregations) > 1 ? idleThreads : IdleThreads.NONE;
        this.aggregations = aggregations;
        this.global = global;
        this.whole = new Part(aggregations.newBucket(workspace), workspace);
    }

    /** What an aggregation phase of so many shards holds at once, apart from its buckets. */
    public static long bindingBytes(Aggregations aggregations, int shards) {
        return Math.min(shards, shardsAtOnce(aggregations)) * aggregations.bindingBytes();
    }

    static long shardsAtOnce(Aggregations aggregations) {
        return Math.max(1, MOST_WAITING_BYTES / aggregations.bindingBytes());
    }

    public TallyBucket bucket() {
        return whole.bucket;
    }

    /** Counts a shard, or leaves that to {@link #finish}. */
    public void add(Scope scope, Condition matches) throws IOException {
        if (waiting.size() >= shardsAtOnce(aggregations)) finish();
        ShardCount shard = new ShardCount(aggregations, global, matches, scope);
        if (aggregations.isAdditive()) {
            waiting.add(shard);
            return;
        }
        for (LeafReaderContext segment : shard.segments()) shard.count(segment, whole.bucket);
    }

    /** Counts the shards that wait. */
    public void finish() throws IOException {
        finish(null, false);
    }

    /**
     * The same, and keeps the count if all the question's shards have waited.
     *
     * @param isWhole whether no other node adds to the buckets
     */
    public void finish(@Nullable Question question, boolean isWhole) throws IOException {
        Set<LeafReaderContext> counted = new HashSet<>();
        List<ParallelTasks.Chore> chores = new ArrayList<>();
        if (question != null && waiting.size() == question.shards().size()) {
            for (ShardSegment large : question.large()) {
                addChores(waiting.get(large.shard()), large.context(), chores);
                counted.add(large.context());
            }
            run(chores);
            KeptCount.keep(question, question.coverage(), aggregations, global, waiting, whole.bucket, isWhole);
        }
        for (ShardCount shard : waiting) {
            for (LeafReaderContext segment : shard.segments()) {
                if (!counted.contains(segment)) addChores(shard, segment, chores);
            }
        }
        run(chores);
        waiting.clear();
    }

    private void addChores(ShardCount shard, LeafReaderContext segment, List<ParallelTasks.Chore> chores)
            throws IOException {
        int maxDoc = segment.reader().maxDoc();
        long matches = Math.min(maxDoc, shard.bound(segment));
        if (matches == 0) return;
        long docs = (long) maxDoc * Thresholds.size(MATCHES_PER_CHORE, 0) / matches;
        long step = (Math.max(docs, Thresholds.size(LEAST_DOCS_PER_CHORE, 4 * Long.SIZE)) + Long.SIZE - 1) & -Long.SIZE;
        for (long start = 0; start < maxDoc; start += step) {
            int from = (int) start;
            int to = (int) Math.min(maxDoc, start + step);
            chores.add(batch -> count(shard, segment, from, to, batch));
        }
    }

    private void count(ShardCount shard, LeafReaderContext segment, int from, int to, MatchBatch batch)
            throws IOException {
        Part part = parts.poll();
        if (part == null) {
            Workspace own = whole.workspace.part();
            part = new Part(aggregations.newBucket(own), own);
        }
        shard.count(segment, from, to, part.bucket, batch);
        parts.push(part);
    }

    private void run(List<ParallelTasks.Chore> chores) throws IOException {
        parts.push(whole);
        ParallelTasks.run(chores, idleThreads);
        chores.clear();
        for (Part part = parts.poll(); part != null; part = parts.poll()) {
            if (part.bucket.equals(whole.bucket)) continue;
            whole.bucket.add(part.bucket, 1);
            whole.workspace.release(part.workspace);
        }
    }
}
