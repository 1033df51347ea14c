package io.sluice.search.count;

import io.sluice.index.reader.Changes;
import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.Mark;
import io.sluice.search.aggregation.Aggregations;
import io.sluice.search.aggregation.TallyBucket;
import io.sluice.search.aggregation.Workspace;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.Thresholds;
import io.sluice.search.plan.Technique.Cache;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/**
 * One search of a shard's segments of about one size. They share one kept count, since a count for each would take that many times
 * the memory and the adding. A merge then costs a new count of its tier, and merges are rare where that is costly.
 */
final class SegmentTier {
    /** A chore is short, so that a helper is soon free again. */
    private static final int DOCS_PER_CHORE = 1 << 21;

    // Work is measured in matches counted.
    private static final int DOCS_SCANNED_PER_MATCH = 128;
    private static final int MATCHES_PER_CORRECTED_DOC = 32;
    private static final int MATCHES_PER_CORRECTED_SEGMENT = 2_000;

    private record Part(TallyBucket bucket, Workspace workspace) {}

    final List<LeafReaderContext> segments = new ArrayList<>();
    private final ShardCount shard;
    private final CountCache.Key key;
    private final CountCache kept;
    private final Aggregations aggregations;
    private final TallyBucket root;
    private final Workspace workspace;

    /** One for each thread that has been counting at once. */
    private final Deque<Part> parts = new ConcurrentLinkedDeque<>();

    private final AtomicInteger choresLeft = new AtomicInteger();
    private boolean corrected;

    SegmentTier(
            ShardCount shard,
            CountCache.Key key,
            CountCache kept,
            Aggregations aggregations,
            TallyBucket root,
            Workspace workspace) {
        this.root = root;
        this.shard = shard;
        this.key = key;
        this.kept = kept;
        this.aggregations = aggregations;
        this.workspace = workspace;
    }

    /** Adds the kept count to the search's bucket, if there is one and it can be brought up to date. */
    void addKept(MatchBatch batch) throws IOException {
        CachedCount count = shard.plan().allows(Cache.COUNTS) ? kept.get(key) : null;
        if (count == null) return;
        synchronized (count) {
            if (count.spoiled || !correct(count, batch)) return;
            addToRoot(count.bucket);
            kept.put(key, count);
        }
        corrected = true;
        shard.plan().onUsed(Cache.COUNTS);
    }

    private void addToRoot(TallyBucket counted) {
        synchronized (root) {
            root.add(counted, 1);
        }
    }

    private boolean correct(CachedCount count, MatchBatch batch) throws IOException {
        Map<LeafReaderContext, Changes> changed = changesSince(count);
        if (changed == null) return false;
        if (changed.isEmpty()) return true;
        Workspace forWere = workspace.part();
        Workspace forAre = workspace.part();
        TallyBucket were = aggregations.newBucket(forWere);
        TallyBucket are = aggregations.newBucket(forAre);
        for (Map.Entry<LeafReaderContext, Changes> segment : changed.entrySet())
            shard.countChanges(segment.getKey(), segment.getValue(), were, are, batch);
        count.spoiled = true;
        try {
            count.spoiled = !(count.bucket.add(are, 1) && count.bucket.add(were, -1));
        } finally {
            if (count.spoiled) kept.drop(key, count);
        }
        workspace.release(forWere);
        workspace.release(forAre);
        count.marks.putAll(marks());
        return !count.spoiled;
    }

    /** Null if it is of other segments, or counting afresh is less work. */
    private @Nullable Map<LeafReaderContext, Changes> changesSince(CachedCount count) {
        if (count.marks.size() != segments.size()) return null;
        long affordable = work(count.bucket) / MATCHES_PER_CORRECTED_DOC + Thresholds.size(0, 1_000);
        Map<LeafReaderContext, Changes> changed = new HashMap<>();
        for (LeafReaderContext segment : segments) {
            LiveSegment view = LiveSegment.of(segment.reader());
            Mark mark = count.marks.get(view.coreKey().getKey());
            if (mark == null) return null;
            if (mark.equals(view.mark())) continue;
            Changes changes = view.changesSince(mark);
            if (changes == null || changes.size() > affordable) return null;
            affordable -= changes.size();
            changed.put(segment, changes);
        }
        return changed;
    }

    private long work(TallyBucket counted) {
        return counted.count() + docs(segments) / DOCS_SCANNED_PER_MATCH;
    }

    static long docs(List<LeafReaderContext> some) {
        long docs = 0;
        for (LeafReaderContext segment : some) docs += segment.reader().maxDoc();
        return docs;
    }

    private Map<IndexReader.CacheKey, Mark> marks() {
        Map<IndexReader.CacheKey, Mark> marks = new HashMap<>();
        for (LeafReaderContext segment : segments) {
            LiveSegment view = LiveSegment.of(segment.reader());
            // A count whose changes are forgotten still serves its own checkpoint.
            boolean _ = view.followChanges();
            marks.put(view.coreKey().getKey(), view.mark());
        }
        return marks;
    }

    /** What it takes to count afresh, if that is needed. */
    void addChores(List<ParallelTasks.Chore> chores) {
        if (corrected) return;
        int step = Thresholds.size(DOCS_PER_CHORE, 4 * Long.SIZE);
        for (LeafReaderContext segment : segments) {
            int maxDoc = segment.reader().maxDoc();
            for (long start = 0; start < maxDoc; start += step) {
                int from = (int) start;
                int to = (int) Math.min(maxDoc, start + step);
                choresLeft.incrementAndGet();
                chores.add(batch -> count(segment, from, to, batch));
            }
        }
    }

    private void count(LeafReaderContext segment, int from, int to, MatchBatch batch) throws IOException {
        Part part = parts.poll();
        if (part == null) {
            Workspace own = workspace.part();
            part = new Part(aggregations.newBucket(own), own);
        }
        shard.count(segment, from, to, part.bucket(), batch);
        parts.push(part);
        // At once, so that a search of many shards does not hold the buckets of each.
        if (choresLeft.decrementAndGet() == 0) finish();
    }

    private void finish() {
        Part whole = parts.pop();
        for (Part part = parts.poll(); part != null; part = parts.poll()) {
            whole.bucket().add(part.bucket(), 1);
            workspace.release(part.workspace());
        }
        addToRoot(whole.bucket());
        if (isWorthKeeping(whole)) {
            Workspace own = workspace.forKeeping();
            TallyBucket copy = aggregations.newBucket(own);
            copy.add(whole.bucket(), 1);
            kept.put(key, new CachedCount(copy, own, marks(), key.question().bytes()));
        }
        workspace.release(whole.workspace());
    }

    private boolean isWorthKeeping(Part whole) {
        return shard.plan().allows(Cache.COUNTS)
                && work(whole.bucket()) >= (long) Thresholds.size(MATCHES_PER_CORRECTED_SEGMENT, 0) * segments.size()
                && kept.hasRoomFor(whole.workspace().usedBytes())
                && segments.stream().allMatch(shard::lasts);
    }
}
