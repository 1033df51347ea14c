package io.sluice.search.aggregation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The arrays of counts that a thread has done with. New ones were a quarter of all that searches allocated, and never in the processor's cache. */
final class CountArrays {
    /** Nothing counts what a thread keeps. */
    private static final int MOST_SLOTS = 1 << 17;
    /** Segments differ a little in their highest ids, and share an array. A shorter one is not worth keeping. */
    private static final int SLOTS_A_STEP = 1 << 10;

    private static final ThreadLocal<CountArrays> OF_THREAD = ThreadLocal.withInitial(CountArrays::new);

    /** The oldest first. */
    private final List<int[]> idle = new ArrayList<>();

    private int slots;

    private CountArrays() {}

    /** That of the array which {@link #zeros} gives. */
    static int lengthFor(int wanted) {
        return wanted < SLOTS_A_STEP || wanted > MOST_SLOTS ? wanted : (wanted + SLOTS_A_STEP - 1) & -SLOTS_A_STEP;
    }

    static int[] zeros(int length) {
        if (length < SLOTS_A_STEP) return new int[length];
        CountArrays own = OF_THREAD.get();
        for (int i = 0; i < own.idle.size(); i++) {
            if (own.idle.get(i).length != length) continue;
            int[] counts = own.idle.remove(i);
            own.slots -= length;
            Arrays.fill(counts, 0);
            return counts;
        }
        return new int[length];
    }

    /** Nothing else may hold it. */
    static void giveBack(int[] counts) {
        if (counts.length < SLOTS_A_STEP || counts.length > MOST_SLOTS) return;
        CountArrays own = OF_THREAD.get();
        own.idle.add(counts);
        own.slots += counts.length;
        while (own.slots > MOST_SLOTS) own.slots -= own.idle.removeFirst().length;
    }
}
