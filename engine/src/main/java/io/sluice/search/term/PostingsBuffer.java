package io.sluice.search.term;

import io.sluice.search.column.DocLanes;
import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;

/** One thread's room for some postings. Nothing stays in it from one call into this package to the next. */
final class PostingsBuffer {
    static final int SIZE = 512;

    private static final ThreadLocal<PostingsBuffer> OF_THREAD = ThreadLocal.withInitial(PostingsBuffer::new);

    final int[] places = new int[SIZE];
    final int[] owners = new int[SIZE];
    /** Where the bucket of each document that is sought begins, and above that where it ends. */
    final long[] buckets = new long[SIZE];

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

    /** As {@link PostingList#intersect}, for a part of a term's documents that are listed. Their places are those in that array. */
    int intersect(int[] own, int first, int end, int[] docs, int from, int to) {
        if (first == end) return 0;
        if (Math.max(end - first, to - from) < 2 * DocLanes.LANES) return merge(own, first, end, docs, from, to);
        if (end - first <= to - from) {
            DocLanes.find(own, first, end - first, docs, from, to, owners);
            return DocLanes.keepFound(owners, end - first, first, places);
        }
        DocLanes.find(docs, from, to - from, own, first, end, places);
        return DocLanes.keepFound(places, to - from, from, owners);
    }

    private int merge(int[] own, int first, int end, int[] docs, int from, int to) {
        int count = 0;
        for (int place = first, i = from; place < end && i < to; ) {
            int mine = own[place];
            int doc = docs[i];
            if (mine == doc) {
                places[count] = place;
                owners[count++] = i;
            }
            place += (mine - doc - 1) >>> 31;
            i += (doc - mine - 1) >>> 31;
        }
        return count;
    }

    static PostingsBuffer ofThisThread() {
        return OF_THREAD.get();
    }
}
