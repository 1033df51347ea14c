package io.sluice.search.aggregation;

import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.column.TermIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The buckets of a {@code terms} aggregation. Keywords are counted by their ids where they can be, and
 * only those that may be shown get a bucket in the end. Until then a term's documents are the sum of both counts.
 */
class TermBuckets {
    /** What ids stand for, and which of those terms count. */
    private record Ids(TermIds dictionary, KeywordColumn column, Predicate<Object> wanted, IdCounts counts) {}

    final Workspace workspace;
    final Map<Object, TallyBucket> buckets = new HashMap<>();
    final List<Postponed> postponed = new ArrayList<>(0);
    private final Aggregations children;
    private @Nullable Ids ids;

    TermBuckets(Aggregations children, Workspace workspace) {
        this.children = children;
        this.workspace = workspace;
    }

    final @Nullable TallyBucket bucketIf(Predicate<Object> wanted, Object key) {
        TallyBucket bucket = buckets.get(key);
        return bucket != null || !wanted.test(key) ? bucket : bucket(key);
    }

    final TallyBucket bucket(Object key) {
        return buckets.computeIfAbsent(key, _ -> {
            if (key instanceof String text) workspace.charge(text.length());
            return children.newBucket(workspace);
        });
    }

    /** For a key whose text the workspace has been charged for. */
    final void bucketOfChargedKey(Object key) {
        buckets.computeIfAbsent(key, _ -> children.newBucket(workspace));
    }

    final void count(SegmentColumns.Terms packed, MatchBatch batch, KeywordColumn column, Predicate<Object> wanted) {
        countsFor(packed.dictionary(), column, wanted, batch.size()).count(packed.column(), batch);
    }

    private IdCounts countsFor(TermIds dictionary, KeywordColumn column, Predicate<Object> wanted, long documents) {
        if (ids != null
                && (!ids.dictionary().equals(dictionary) || ids.counts().documents() + documents > Integer.MAX_VALUE))
            settle(Integer.MAX_VALUE, false);
        if (ids == null) {
            workspace.noteUseOf(dictionary);
            ids = new Ids(dictionary, column, wanted, new IdCounts(workspace));
        }
        return ids.counts();
    }

    /** Without sub-aggregations only. */
    final void addAll(TermBuckets other, int sign) {
        other.buckets.forEach((key, theirs) -> bucket(key).count += sign * theirs.count);
        Ids more = other.ids;
        if (more != null)
            countsFor(
                            more.dictionary(),
                            more.column(),
                            more.wanted(),
                            more.counts().documents())
                    .add(more.counts(), sign);
    }

    /**
     * Turns ids into buckets, all but those that cannot be among so many with the most documents. Returns the documents of those.
     *
     * @param lowerKeyWins whether nothing else decides between equal counts
     */
    final long settle(int size, boolean lowerKeyWins) {
        long rest = 0;
        Ids counted = ids;
        ids = null;
        if (counted != null) {
            IdCounts counts = counted.counts();
            counts.unkeep();
            int lacking = counts.take(TermIds.NONE);
            String missing = counted.column().missing();
            if (missing != null && lacking != 0) count(counted, missing, lacking);
            buckets.forEach((key, bucket) -> {
                if (key instanceof String term)
                    bucket.count += counts.take(counted.dictionary().find(term));
            });
            rest = counts.forEachOfTop(
                    size,
                    lowerKeyWins ? counted.dictionary()::beginning : _ -> 0,
                    (id, count) -> count(counted, counted.dictionary().term(id), count));
        }
        buckets.values().removeIf(bucket -> bucket.count == 0);
        return rest;
    }

    private void count(Ids counted, String term, int documents) {
        TallyBucket bucket = bucketIf(counted.wanted(), term);
        if (bucket != null) bucket.count += documents;
    }
}
