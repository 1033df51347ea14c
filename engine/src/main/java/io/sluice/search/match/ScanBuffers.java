package io.sluice.search.match;

import org.apache.lucene.util.IntsRefBuilder;

/** One thread's room for a step of a {@link Scan}, which stays in the processor's cache from one segment and search to the next. */
final class ScanBuffers {
    static final int WORDS = 64;
    static final long[] NO_BITS = new long[WORDS];

    /** Nothing counts what a thread keeps, so a longer list is made anew. */
    private static final int MOST_KEPT = 1 << 15;

    private static final ThreadLocal<ScanBuffers> OF_THREAD = ThreadLocal.withInitial(ScanBuffers::new);

    // A bit for each of some postings of a NotedLead.
    final long[] left = new long[WORDS];
    final long[] marks = new long[WORDS];
    final long[] changed = new long[WORDS];
    final long[] doubts = new long[WORDS];

    /** Some documents of those postings. */
    final IntsRefBuilder sifted = new IntsRefBuilder();

    private IntsRefBuilder found = new IntsRefBuilder();
    private IntsRefBuilder listed = new IntsRefBuilder();
    private int[] spare = {};

    private ScanBuffers() {}

    static ScanBuffers ofThisThread() {
        return OF_THREAD.get();
    }

    /** An empty list for a step's matches. */
    IntsRefBuilder found() {
        if (found.ints().length > MOST_KEPT) found = new IntsRefBuilder();
        found.clear();
        return found;
    }

    /** Room for a segment's part of a {@link MatchList}. */
    IntsRefBuilder listed() {
        if (listed.ints().length > 4 * MOST_KEPT) listed = new IntsRefBuilder();
        return listed;
    }

    int[] spare(int length) {
        if (length > MOST_KEPT) return new int[length];
        if (spare.length < length) spare = new int[Math.min(MOST_KEPT, 2 * length)];
        return spare;
    }
}
