package io.sluice.search.aggregation;

import java.io.IOException;
import org.apache.lucene.search.DocIdStream;
import org.apache.lucene.util.ArrayUtil;

/** Some matches of one segment, in order. Each aggregation takes them in one tight loop. A search reuses one batch. */
final class Batch {
    /** A {@code terms} aggregation looks each term up once for a batch, so it must be well above the number of terms. */
    private static final int FULL = 16_384;

    private static final int STREAMED_AT_ONCE = 512;

    int[] docs = new int[64];
    int size;
    private int[] streamed = {};
    private double[] numbers = {};

    boolean isFull() {
        return size >= FULL;
    }

    void add(int doc) {
        if (size == docs.length) docs = ArrayUtil.growExact(docs, 4 * size);
        docs[size++] = doc;
    }

    /** Returns false if the stream had no more. */
    boolean addSome(DocIdStream stream) throws IOException {
        if (streamed.length == 0) streamed = new int[STREAMED_AT_ONCE];
        int count = stream.intoArray(streamed);
        if (size + count > docs.length) docs = ArrayUtil.growExact(docs, 2 * (size + count));
        System.arraycopy(streamed, 0, docs, size, count);
        size += count;
        return count > 0;
    }

    /** Room for a number for each document, which the next aggregation overwrites. */
    double[] numbers() {
        if (numbers.length < size) numbers = new double[docs.length];
        return numbers;
    }
}
