package io.sluice.search.count;

import io.sluice.search.aggregation.Aggregations;
import io.sluice.search.aggregation.SavedBuckets;
import io.sluice.search.aggregation.Scope;
import io.sluice.search.aggregation.TallyBucket;
import io.sluice.search.aggregation.Workspace;
import io.sluice.search.column.Thresholds;
import io.sluice.search.kept.Corrections;
import io.sluice.search.kept.Coverage;
import io.sluice.search.kept.Kept;
import io.sluice.search.kept.Question;
import io.sluice.search.kept.ShardSegment;
import io.sluice.search.kept.Signature;
import io.sluice.search.plan.Technique.Cache;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The buckets of some additive aggregations, as a part of a kept answer. The documents that have changed since are counted as they
 * were and as they are, and the one is taken out and the other added.
 *
 * @param text of the aggregations
 * @param meaning what their filters mean in each shard
 */
public record KeptCount(Coverage coverage, String text, boolean global, Signature meaning, SavedBuckets buckets)
        implements Kept {
    // Work is measured in matches counted.
    private static final int DOCS_SCANNED_PER_MATCH = 128;
    private static final int MATCHES_PER_CORRECTED_DOC = 32;

    /** Whether a count of these aggregations in so many shards can be kept. */
    public static boolean takes(Aggregations aggregations, int shards) {
        return aggregations.isAdditive() && shards <= AggregationPhase.shardsAtOnce(aggregations);
    }

    /**
     * All the question's matches, counted. Null if they must be counted afresh.
     *
     * @param scopes gives that of each of the question's shards
     * @param whole whether no other node adds to the buckets
     */
    public static @Nullable TallyBucket recall(
            Question question,
            Aggregations aggregations,
            boolean global,
            boolean whole,
            IntFunction<Scope> scopes,
            Workspace workspace)
            throws IOException {
        KeptCount kept = find(question, aggregations, global);
        Corrections corrections = kept == null
                ? null
                : question.correctionsOf(kept, aggregations.isEmpty() ? 0 : kept.buckets.documents());
        if (kept == null || corrections == null || !kept.isWorthCorrecting(corrections)) return null;
        List<ShardCount> shards = new ArrayList<>();
        for (Question.Shard shard : question.shards())
            shards.add(new ShardCount(aggregations, global, shard.condition(), scopes.apply(shards.size())));
        if (!kept.meaning.equals(meaningOf(shards))) return null;

        Workspace own = workspace.part();
        TallyBucket bucket = aggregations.newBucket(own);
        if (kept.buckets.restore(bucket) && correct(bucket, corrections, aggregations, shards, workspace)) {
            if (corrections.isWorthKeeping())
                keep(question, corrections.coverage(), aggregations, global, shards, bucket, whole);
            for (ShardSegment segment : corrections.uncovered())
                shards.get(segment.shard()).count(segment.context(), bucket);
            if (bucket.isSure(whole)) {
                question.onUsed(Cache.COUNTS);
                return bucket;
            }
        }
        workspace.release(own);
        return null;
    }

    private static @Nullable KeptCount find(Question question, Aggregations aggregations, boolean global) {
        for (Kept part : question.kept()) {
            if (part instanceof KeptCount count && count.global == global && count.text.equals(aggregations.text()))
                return count;
        }
        return null;
    }

    private boolean isWorthCorrecting(Corrections corrections) {
        long work = buckets.documents() + corrections.coveredDocs() / DOCS_SCANNED_PER_MATCH;
        return corrections.touchedDocs() <= work / MATCHES_PER_CORRECTED_DOC + Thresholds.size(0, 1_000);
    }

    private static @Nullable Signature meaningOf(List<ShardCount> shards) {
        Signature.Builder name = new Signature.Builder();
        for (ShardCount shard : shards) shard.sign(name);
        return name.build();
    }

    /** If it returns false, the bucket is useless. */
    private static boolean correct(
            TallyBucket bucket,
            Corrections corrections,
            Aggregations aggregations,
            List<ShardCount> shards,
            Workspace workspace)
            throws IOException {
        if (corrections.touched().isEmpty()) return true;
        Workspace own = workspace.part();
        TallyBucket were = aggregations.newBucket(own);
        for (Corrections.Touched touched : corrections.touched()) {
            shards.get(touched.shard()).count(touched.are(), bucket);
            shards.get(touched.shard()).count(touched.were(), were);
        }
        boolean corrected = bucket.add(were, -1);
        workspace.release(own);
        return corrected;
    }

    /** The bucket has the matches of the coverage's segments. */
    static void keep(
            Question question,
            Coverage coverage,
            Aggregations aggregations,
            boolean global,
            List<ShardCount> shards,
            TallyBucket bucket,
            boolean whole) {
        Signature meaning = meaningOf(shards);
        if (meaning == null) return;
        SavedBuckets saved = SavedBuckets.of(bucket, whole);
        if (saved != null) question.keep(new KeptCount(coverage, aggregations.text(), global, meaning, saved));
    }

    @Override
    public boolean replaces(Kept older) {
        return older instanceof KeptCount count && count.global == global && count.text.equals(text);
    }

    @Override
    public long bytes() {
        return text.length() + meaning.bytes() + buckets.bytes();
    }
}
