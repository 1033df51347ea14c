package io.sluice.vector.nearest;

import io.sluice.vector.code.SignScanner;
import io.sluice.vector.format.SignLists;
import java.io.IOException;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.LongHeap;

/** Gives a segment's lists, those with the nearest centroids first. The centroids' signs choose a few, and their floats order those. */
final class ListOrder {
    private static final int MEASURED_FOR_EACH = 2;
    private static final int LEAST_MEASURED = 16;

    /** Among later lists, a centroid says so little of what its list holds that the estimate will do. */
    private static final int MOST_IN_EXACT_ORDER = 128;

    private final SignLists lists;
    private final SignFilter sifter;

    /** Not a number for those that have been measured or left out. */
    private final float[] estimates;

    private final LongHeap measured = new LongHeap(LEAST_MEASURED);
    private int taken;

    ListOrder(SignLists lists, SignFilter sifter) throws IOException {
        this.lists = lists;
        this.sifter = sifter;
        this.estimates = sifter.gapsToCentroids(lists);
    }

    void keepOnly(FixedBitSet wanted) {
        for (int list = 0; list < estimates.length; list++) {
            if (!wanted.get(list)) estimates[list] = Float.NaN;
        }
        long[] keys = new long[measured.size()];
        for (int i = 0; i < keys.length; i++) keys[i] = measured.pop();
        for (long key : keys) {
            if (wanted.get((int) key)) measured.push(key);
        }
    }

    /** Says that about so many more will be asked for. */
    void expect(int more) throws IOException {
        int lacking = Math.min(estimates.length, Math.max(LEAST_MEASURED, MEASURED_FOR_EACH * (taken + more)))
                - taken
                - measured.size();
        if (lacking <= 0) return;
        // The keys are inverted, so that the farthest is on top.
        LongHeap nearest = new LongHeap(lacking);
        float bar = Float.POSITIVE_INFINITY;
        int end = estimates.length;
        for (int list = SignScanner.nextWithin(estimates, 0, end, bar);
                list < end;
                list = SignScanner.nextWithin(estimates, list + 1, end, bar)) {
            nearest.insertWithOverflow(~SignFilter.keyOf(estimates[list], list));
            if (nearest.size() == lacking) bar = estimates[(int) ~nearest.top()];
        }
        for (int i = 1; i <= nearest.size(); i++) {
            int list = (int) ~nearest.get(i);
            measured.push(SignFilter.keyOf(taken < MOST_IN_EXACT_ORDER ? gapTo(list) : estimates[list], list));
            estimates[list] = Float.NaN;
        }
    }

    private float gapTo(int list) throws IOException {
        lists.open(list, sifter.centroid);
        return sifter.geometry.gap(sifter.point, sifter.centroid);
    }

    /** Negative if there are no more. */
    int next() throws IOException {
        if (measured.size() == 0) expect(1);
        if (measured.size() == 0) return -1;
        taken++;
        return (int) measured.pop();
    }
}
