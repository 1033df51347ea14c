package io.sluice.query.limit;

/**
 * How many documents to go through before the next check. One may take a nanosecond or a millisecond, and only the clock knows which.
 * The strides start short and grow while they are quick. One thread uses it.
 */
public final class Strides {
    private static final int LEAST_DOCS = 64;
    private static final int MOST_DOCS = 1 << 20;

    /** Documents times clauses, since cheap documents may be followed by costly ones. */
    private static final int MOST_STEPS = 1 << 22;

    private static final int GROWTH = 4;
    private static final int FIRST_IS_SHORTER_BY = 256;
    private static final long QUICK_NANOS = 1_000_000;

    private final int mostDocs;
    private int docs;
    private long beganNanos;

    public Strides(int clauses) {
        this.mostDocs = Math.clamp(MOST_STEPS / Math.max(1, clauses), LEAST_DOCS, MOST_DOCS);
        this.docs = Math.max(LEAST_DOCS, mostDocs / FIRST_IS_SHORTER_BY);
    }

    /** Checks in, and returns where the stride from that document ends. */
    public int begin(int from, int maxDoc) {
        RequestWork.checkIn();
        beganNanos = System.nanoTime();
        return (int) Math.min(maxDoc, (long) from + docs);
    }

    /** Not for a stride that the segment's end has cut short. */
    public void end() {
        long nanos = System.nanoTime() - beganNanos;
        if (nanos < QUICK_NANOS) docs = Math.min(mostDocs, docs * GROWTH);
        else if (nanos > 2 * GROWTH * QUICK_NANOS) docs = Math.max(LEAST_DOCS, docs / GROWTH);
    }
}
