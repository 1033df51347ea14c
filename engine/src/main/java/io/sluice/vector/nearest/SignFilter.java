package io.sluice.vector.nearest;

import io.sluice.vector.code.Geometry;
import io.sluice.vector.code.SignBlock;
import io.sluice.vector.code.SignScanner;
import io.sluice.vector.format.SignLists;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.NumericUtils;

/** Reads signs for one search, and hands the documents that may be near enough to its {@link VectorRescorer}. */
final class SignFilter {
    private static final int SKETCHES_AT_ONCE = 8;
    private static final int ELIGIBLE_IN_A_SAMPLE = 4;

    final Geometry geometry;
    final float[] point;
    final float[] centroid;
    private final VectorRescorer rescorer;
    private final float deviations;
    private final Runnable checkCancelled;
    private final SignScanner scanner;
    private final SignBlock block;
    private final long[] passed = new long[SignBlock.MOST_MEMBERS];
    private final int[] asked = new int[SignBlock.MOST_MEMBERS];
    private final int[] docs = new int[SKETCHES_AT_ONCE];

    /** @param deviations by how many standard deviations an estimate may be too large */
    SignFilter(Geometry geometry, float[] point, VectorRescorer rescorer, float deviations, Runnable checkCancelled) {
        this.geometry = geometry;
        this.point = point;
        this.rescorer = rescorer;
        this.deviations = deviations;
        this.checkCancelled = checkCancelled;
        this.centroid = new float[point.length];
        this.scanner = new SignScanner(geometry, point);
        this.block = new SignBlock(point.length);
    }

    static long heapBytes(int width) {
        return (long) Integer.BYTES * (SignBlock.MOST_MEMBERS * SignBlock.wordsFor(width) + SKETCHES_AT_ONCE * width);
    }

    /** A gap and a number that is not negative, in one value that sorts by the gap. */
    static long keyOf(float gap, int number) {
        return ((long) NumericUtils.floatToSortableInt(gap) << Integer.SIZE) | number;
    }

    /** The estimated gap to each list's centroid. */
    float[] gapsToCentroids(SignLists lists) throws IOException {
        float[] gaps = new float[lists.count()];
        if (gaps.length == 1) return gaps;
        lists.openIndex(centroid);
        scanner.aimAt(centroid);
        while (lists.next(block)) System.arraycopy(scanner.gaps(block, 0), 0, gaps, block.id(0), block.size());
        return gaps;
    }

    /** @param promising whether any member may be near enough, eligible or not */
    record Sifted(boolean promising, float eligibleShare) {}

    /**
     * Goes through the open list, whose {@link #centroid} has been read.
     *
     * @param share about how large an eligible share must be told from none
     */
    Sifted sift(Eligible segment, SignLists lists, float depth, float share) throws IOException {
        scanner.aimAt(centroid);
        boolean promising = false;
        int stride = 1 + (int) (share * SignBlock.MOST_MEMBERS / ELIGIBLE_IN_A_SAMPLE);
        int sampled = 0;
        int eligible = 0;
        while (lists.next(block)) {
            checkCancelled.run();
            float[] gaps = scanner.gaps(block, deviations);
            float bar = rescorer.bar();
            int size = block.size();
            int count = 0;
            for (int i = SignScanner.nextWithin(gaps, 0, size, bar);
                    i < size;
                    i = SignScanner.nextWithin(gaps, i + 1, size, bar)) {
                passed[count] = keyOf(gaps[i], block.id(i));
                asked[count++] = block.id(i);
            }
            promising |= count > 0;
            refine(segment, keepEligible(segment, count), depth);
            int samples = Math.ceilDiv(size, stride);
            for (int i = 0; i < samples; i++) asked[i] = block.id(i * stride);
            sampled += samples;
            eligible += segment.keep(asked, samples);
        }
        return new Sifted(promising, (float) eligible / Math.max(1, sampled));
    }

    private int keepEligible(Eligible segment, int count) throws IOException {
        int eligible = segment.keep(asked, count);
        for (int kept = 0, i = 0; kept < eligible; i++) {
            if ((int) passed[i] == asked[kept]) passed[kept++] = passed[i];
        }
        return eligible;
    }

    /** The likeliest go first, since each may lower the bar for the rest. */
    private void refine(Eligible segment, int count, float depth) throws IOException {
        Arrays.sort(passed, 0, count);
        for (int next = 0, size = docs.length; size == docs.length; ) {
            long bar = keyOf(rescorer.bar(), Integer.MAX_VALUE);
            for (size = 0; size < docs.length && next < count && passed[next] <= bar; )
                docs[size++] = (int) passed[next++];
            rescorer.add(segment, docs, size, depth);
        }
    }

    /** Hands over every eligible document, without a look at its signs. */
    void takeAll(Eligible segment) throws IOException {
        segment.listed();
        DocIdSetIterator each = segment.iterator();
        int taken = 0;
        while (each.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            docs[taken++ % SKETCHES_AT_ONCE] = each.docID();
            if (taken % SKETCHES_AT_ONCE == 0) rescorer.add(segment, docs, SKETCHES_AT_ONCE, 0);
            if (taken % SignBlock.MOST_MEMBERS == 0) checkCancelled.run();
        }
        rescorer.add(segment, docs, taken % SKETCHES_AT_ONCE, 0);
    }
}
