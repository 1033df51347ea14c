package io.sluice.index.codec.postings;

import io.sluice.index.draft.RadixSort;

/** What all the fields of a merge use in turn. */
final class MergeBuffers {
    /** With the rest that a merge touches, that stays in a core's own cache. */
    private static final int INTS_IN_ALL_SLICES = 1 << 15;

    private static final int LONGEST_SLICE = 1 << 11;

    final int sliceLength;

    /** One for each {@link MergeInput}. A posting takes at least one int. */
    final int[] slices;

    /** For the input that is decoding. */
    final int[] places;

    /** See {@link MergedPostings}. */
    final long[] round;

    final RadixSort sort = new RadixSort();

    MergeBuffers(int inputs) {
        sliceLength = Math.clamp(INTS_IN_ALL_SLICES / Math.max(1, inputs), MergeInput.LEAST_SLICE, LONGEST_SLICE);
        slices = new int[inputs * sliceLength];
        places = new int[sliceLength];
        round = new long[slices.length];
    }
}
