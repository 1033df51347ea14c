package io.sluice.index.codec.postings;

import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** One term's postings in the segments of a merge, in the order of the merged segment. */
final class MergedPostings extends PostingsEnum {
    private static final long ENDED = Long.MAX_VALUE;

    private final MergeInput[] inputs;
    /** A heap from index 1, of each input's next document above its number. What follows it is never less. */
    private final long[] heap;

    private int size;
    private int doc;
    private PostingsEnum current = this;

    MergedPostings(MergeInput[] inputs) {
        this.inputs = inputs;
        this.heap = new long[inputs.length + 2];
    }

    /** Starts on the term that the first so many inputs are at. */
    MergedPostings open(int count, int flags) throws IOException {
        size = count;
        heap[size + 1] = ENDED;
        for (int i = count - 1; i >= 0; i--) {
            inputs[i].openPostings(flags);
            sink(i + 1, nextOf(i));
        }
        doc = -1;
        return this;
    }

    private long nextOf(int input) throws IOException {
        return ((long) inputs[input].nextDoc() << Integer.SIZE) | input;
    }

    private void sink(int from, long value) {
        int at = from;
        for (int child = 2 * at; child <= size; at = child, child *= 2) {
            child += (int) ((heap[child + 1] - heap[child]) >>> 63);
            if (value < heap[child]) break;
            heap[at] = heap[child];
        }
        heap[at] = value;
    }

    @Override
    public int nextDoc() throws IOException {
        if (doc == NO_MORE_DOCS) return doc;
        if (doc >= 0) sink(1, nextOf((int) heap[1]));
        doc = (int) (heap[1] >>> Integer.SIZE);
        current = inputs[(int) heap[1]].postings();
        return doc;
    }

    @Override
    public int docID() {
        return doc;
    }

    @Override
    public int advance(int target) throws IOException {
        return slowAdvance(target);
    }

    @Override
    public long cost() {
        long sum = 0;
        for (int i = 0; i < size; i++) sum += inputs[i].postings().cost();
        return sum;
    }

    @Override
    public int freq() throws IOException {
        return current.freq();
    }

    @Override
    public int nextPosition() throws IOException {
        return current.nextPosition();
    }

    @Override
    public int startOffset() throws IOException {
        return current.startOffset();
    }

    @Override
    public int endOffset() throws IOException {
        return current.endOffset();
    }

    @Override
    public @Nullable BytesRef getPayload() throws IOException {
        return current.getPayload();
    }
}
