package io.sluice.search.term;

/** One thread's room for some postings. Nothing stays in it from one call into this package to the next. */
final class PostingsBuffer {
    static final int SIZE = 512;

    private static final ThreadLocal<PostingsBuffer> OF_THREAD = ThreadLocal.withInitial(PostingsBuffer::new);

    final int[] places = new int[SIZE];
    final int[] owners = new int[SIZE];
    final float[] freqs = new float[SIZE];
    final long[] norms = new long[SIZE];
    final byte[] bytes = new byte[SIZE];

    private PostingsBuffer() {}

    static PostingsBuffer ofThisThread() {
        return OF_THREAD.get();
    }
}
