package io.sluice.index.writer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.lucene.index.FilterMergePolicy;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfos;
import org.jspecify.annotations.Nullable;

/**
 * Merges what a bulk load flushes in one pass. Every merged segment is uploaded, and other schedules would upload each
 * document three or four times. So while a load lasts its flushes pile up, and the segments that piles become are left
 * alone until there are many. Everything else goes by the other policy.
 *
 * <p>A pile grows with its load. A short load then slows searches little and has little left to merge at its end, and a
 * long one ends with few segments.
 *
 * <p>Piles of short documents are <i>joined</i> in one more merge. That costs each document few bytes, and spares every search a
 * visit to each pile.
 */
final class LoadMergePolicy extends FilterMergePolicy {
    /** Just under where {@link MergeLanes} would allow fewer at once. */
    private static final long LARGEST_PILE_BYTES = 960L << 20;

    /** The smallest is uploaded in one request. Larger merges are spaced out for minutes once a load has met the store's cap. */
    private static final int LARGEST_OVER_SMALLEST_PILE = 16;
    /** Each segment costs every search some microseconds, and every copy a mapping. */
    private static final int WIDEST = 500;
    /** A thin load would take many minutes to fill a pile, and its flushes would slow searches all that time. */
    private static final int WIDEST_IF_THIN = 32;
    /** More small segments than the other policy leaves, so these are what remains of a load. */
    private static final int LEFT_OVER = 30;
    /** About as many as the tiers would allow a shard of their total size. */
    private static final int MOST_LEFT_ALONE = 24;

    private static final double MOST_DELETED = 0.1;

    /** The load will probably replace the rest too. */
    private static final double MOST_DELETED_IN_A_LOAD = 0.6;

    /** A little over half, since a flush deletes what it replaces before it adds its segments. */
    private static final double MOST_DELETED_OF_A_SHARD = 0.55;

    /** So the log, the flush and both merges together stay within the 3 KB that an update may upload. */
    private static final int MOST_BYTES_OF_A_SHORT_DOC = 768;

    private final long maxSegmentBytes;
    private final long largestPile;
    private final Supplier<Load> load;
    /** Lucene plans one merge at a time. Negative unless a load lasts. */
    private long settledBeforeLoad = -1;

    LoadMergePolicy(MergePolicy otherwise, long maxSegmentBytes, Supplier<Load> load) {
        super(otherwise);
        this.maxSegmentBytes = maxSegmentBytes;
        this.largestPile = Math.min(LARGEST_PILE_BYTES, maxSegmentBytes);
        this.load = load;
    }

    @Override
    public @Nullable MergeSpecification findMerges(MergeTrigger trigger, SegmentInfos segments, MergeContext context)
            throws IOException {
        long smallestPile = largestPile / LARGEST_OVER_SMALLEST_PILE;
        List<SegmentCommitInfo> small = new ArrayList<>();
        List<SegmentCommitInfo> joinable = new ArrayList<>();
        Set<SegmentCommitInfo> leftAlone = new HashSet<>();
        Load now = load.get();
        long smallMergedBytes = now == Load.THIN ? 0 : smallestPile / 2;
        boolean keepsDeleted = now == Load.FULL && isMostlyLive(segments, context);
        double mostDeleted = keepsDeleted ? 1 : now == Load.NONE ? MOST_DELETED : MOST_DELETED_IN_A_LOAD;
        List<SegmentCommitInfo> beingReplaced = new ArrayList<>();
        long settledBytes = 0;
        long leastLeftAlone = Math.clamp(bytesOf(segments) / 8, smallestPile / 2, largestPile / 6);
        for (SegmentCommitInfo segment : segments) {
            boolean free = !context.getMergingSegments().contains(segment);
            if (free && segment.sizeInBytes() < (isFlush(segment) ? largestPile : smallMergedBytes)) {
                small.add(segment);
                continue;
            }
            settledBytes += segment.sizeInBytes();
            if (free && isOfOnePass(segment, leastLeftAlone, mostDeleted, context)) leftAlone.add(segment);
            boolean isReplaced = keepsDeleted && !hasFewerDeleted(segment, MOST_DELETED, context);
            if (isReplaced && segment.sizeInBytes() > largestPile) beingReplaced.add(segment);
            if (free && !isReplaced && isJoinable(segment)) joinable.add(segment);
        }
        if (leftAlone.size() > MOST_LEFT_ALONE) leftAlone.clear();
        leftAlone.addAll(beingReplaced);
        boolean goesOn = now != Load.NONE;
        long loadedBytes = settledBeforeLoad < 0 ? 0 : bytesOf(segments) - settledBeforeLoad;
        if (!goesOn || settledBeforeLoad < 0) settledBeforeLoad = goesOn ? settledBytes : -1;
        MergeSpecification merges = new MergeSpecification();
        // A load's first piles are small, and go into its last.
        List<SegmentCommitInfo> first = smallest(joinable, goesOn ? 0 : Math.min(loadedBytes / 3, largestPile / 2));
        small.addAll(0, first);
        if (loadedBytes > maxSegmentBytes / 2) leftAlone.addAll(addJoin(joinable, first, merges));
        if (goesOn || small.size() > LEFT_OVER || !first.isEmpty()) {
            long twiceTheLoad = 2 * (settledBytes - settledBeforeLoad);
            long pile = twiceTheLoad < 5 * smallestPile ? smallestPile : Math.min(twiceTheLoad, largestPile);
            addPiles(small, goesOn ? pile : largestPile, now == Load.THIN ? WIDEST_IF_THIN : WIDEST, merges);
            int piled = merges.merges.stream()
                    .mapToInt(merge -> merge.segments.size())
                    .sum();
            if (!goesOn && small.size() - piled > 1) merges.add(new OneMerge(small.subList(piled, small.size())));
            leftAlone.addAll(small);
        }
        SegmentInfos others = new SegmentInfos(segments.getIndexCreatedVersionMajor());
        for (SegmentCommitInfo segment : segments) {
            if (!leftAlone.contains(segment)) others.add(segment);
        }
        MergeSpecification rest = super.findMerges(trigger, others, context);
        if (rest != null) rest.merges.forEach(merges::add);
        return merges.merges.isEmpty() ? null : merges;
    }

    /** Only the writer that made a segment knows. */
    private static boolean isFlush(SegmentCommitInfo segment) {
        String source = segment.info.getDiagnostics().get(IndexWriter.SOURCE);
        return IndexWriter.SOURCE_FLUSH.equals(source) || IndexWriter.SOURCE_ADDINDEXES_READERS.equals(source);
    }

    private static long bytesOf(Iterable<SegmentCommitInfo> segments) throws IOException {
        long bytes = 0;
        for (SegmentCommitInfo segment : segments) bytes += segment.sizeInBytes();
        return bytes;
    }

    private boolean isOfOnePass(SegmentCommitInfo segment, long leastBytes, double mostDeleted, MergeContext context)
            throws IOException {
        return segment.sizeInBytes() > leastBytes
                && segment.sizeInBytes() <= largestPile
                && hasFewerDeleted(segment, mostDeleted, context);
    }

    private static boolean hasFewerDeleted(SegmentCommitInfo segment, double share, MergeContext context)
            throws IOException {
        return context.numDeletesToMerge(segment) < share * segment.info.maxDoc();
    }

    /**
     * A feed that replaces every document once stays so until its end, when the old segments go for nothing. To rewrite them on
     * the way would copy about as many documents as it brings.
     */
    private static boolean isMostlyLive(SegmentInfos segments, MergeContext context) throws IOException {
        long deleted = 0;
        for (SegmentCommitInfo segment : segments) deleted += context.numDeletesToMerge(segment);
        return deleted <= MOST_DELETED_OF_A_SHARD * segments.totalMaxDoc();
    }

    private boolean isJoinable(SegmentCommitInfo segment) throws IOException {
        return segment.sizeInBytes() <= Math.min(largestPile, maxSegmentBytes / 2)
                && segment.sizeInBytes() <= (long) MOST_BYTES_OF_A_SHORT_DOC * segment.info.maxDoc();
    }

    /** Returns the piles that it joins. It waits until they make a segment that is too large for the tiers to merge again. */
    private List<SegmentCommitInfo> addJoin(
            List<SegmentCommitInfo> piles, List<SegmentCommitInfo> taken, MergeSpecification merges)
            throws IOException {
        List<SegmentCommitInfo> joined = smallest(piles, maxSegmentBytes);
        joined.removeAll(taken);
        if (bytesOf(joined) <= maxSegmentBytes / 2) return List.of();
        merges.add(new OneMerge(joined));
        return joined;
    }

    /** As many as fit in so many bytes. */
    private static List<SegmentCommitInfo> smallest(List<SegmentCommitInfo> piles, long bytes) throws IOException {
        List<SegmentCommitInfo> chosen = new ArrayList<>(piles);
        chosen.sort(Comparator.comparingInt(pile -> pile.info.maxDoc()));
        for (long excess = bytesOf(chosen) - bytes; excess > 0 && !chosen.isEmpty(); )
            excess -= chosen.removeLast().sizeInBytes();
        return chosen;
    }

    /** Adds the full piles, from the start of the list. */
    private static void addPiles(List<SegmentCommitInfo> small, long pileBytes, int widest, MergeSpecification merges)
            throws IOException {
        int from = 0;
        long bytes = 0;
        for (int next = 0; next < small.size(); next++) {
            if (next - from == widest
                    || (next - from > 1 && bytes + small.get(next).sizeInBytes() > pileBytes)) {
                merges.add(new OneMerge(small.subList(from, next)));
                from = next;
                bytes = 0;
            }
            bytes += small.get(next).sizeInBytes();
        }
    }
}
