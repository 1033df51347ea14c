package io.sluice.index.writer;

/**
 * When small segments are worth merging. Searches pay <i>rent</i> for each segment while it lives, and a segment has lived
 * for about as long as it took to write those smaller than it. A merge costs its bytes. So the smallest segments are merged
 * once the rent that they have paid together comes to their size. journal/small-segments.md compares other schedules.
 */
final class MergeSchedule {
    /** More keeps more segments and merges less. At 1, three equal segments would be merged. */
    private static final double LEAST_RENT_FOR_A_BYTE = 1.05;
    /** In a larger shard a segment is less of a search's cost, and a document has more merges ahead of it. */
    private static final double DOCS_OF_A_SMALL_SHARD = 100_000;

    private static final double MORE_RENT_FOR_TEN_TIMES_THE_DOCS = 0.45;
    /** Larger ones often come from a load, and have paid nothing. */
    private static final long LARGEST_INPUT_BYTES = 128 << 20;
    // A result between these is too small to be worth requests of its own, and would delay the refresh that carried it.
    private static final long LIGHT_BYTES = 2 << 20;
    private static final long WORTH_A_REQUEST_BYTES = 6 << 20;

    private MergeSchedule() {}

    /** How many of the segments, whose sizes ascend, to merge into one now: none, or at least two. */
    static int smallestToMerge(long[] bytes, long shardDocs, long maxSegmentBytes) {
        double rentForAByte = LEAST_RENT_FOR_A_BYTE
                + MORE_RENT_FOR_TEN_TIMES_THE_DOCS * Math.log10(Math.max(1, shardDocs / DOCS_OF_A_SMALL_SHARD));
        int due = 0;
        long total = 0;
        long rent = 0;
        for (int i = 0; i < bytes.length && bytes[i] <= LARGEST_INPUT_BYTES; i++) {
            rent += total;
            total += bytes[i];
            if (total > maxSegmentBytes) break;
            boolean awkward = total > LIGHT_BYTES && total < WORTH_A_REQUEST_BYTES;
            if (i > 0 && rent >= rentForAByte * total && !awkward) due = i + 1;
        }
        return due;
    }
}
