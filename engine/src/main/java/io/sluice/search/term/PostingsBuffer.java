package io.sluice.search.term;

import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;

/** One thread's room for some postings. Nothing stays in it from one call into this package to the next. */
final class PostingsBuffer {
    static final int SIZE = 512;

    private static final ThreadLocal<PostingsBuffer> OF_THREAD = ThreadLocal.withInitial(PostingsBuffer::new);

    final int[] places = new int[SIZE];
    final int[] owners = new int[SIZE];

    final IntsRefBuilder listed = new IntsRefBuilder();
    final float[] freqs = new float[SIZE];
    final long[] norms = new long[SIZE];
    final byte[] bytes = new byte[SIZE];

    private final long[] marks = new long[SIZE];

    private PostingsBuffer() {}

    /** For so many documents. */
    long[] noMarks(int docs) {
        int words = FixedBitSet.bits2words(docs);
        if (words > marks.length) return new long[words];
        Arrays.fill(marks, 0, words, 0);
        return marks;
    }

    static PostingsBuffer ofThisThread() {
        return OF_THREAD.get();
    }
}
