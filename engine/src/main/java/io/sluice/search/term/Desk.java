package io.sluice.search.term;

/** One thread's room for some postings. Nothing stays in it from one call into this package to the next. */
final class Desk {
    static final int SIZE = 512;

    private static final ThreadLocal<Desk> OF_THREAD = ThreadLocal.withInitial(Desk::new);

    final int[] places = new int[SIZE];
    final int[] owners = new int[SIZE];
    final float[] freqs = new float[SIZE];
    final long[] norms = new long[SIZE];

    private Desk() {}

    static Desk ofThisThread() {
        return OF_THREAD.get();
    }
}
