package io.sluice.index.codec.postings;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** One field's terms in the segments of a merge. It only goes forward, and gives each term's postings once. */
final class MergedTermsEnum extends FilterLeafReader.FilterTermsEnum {
    /** From index 1. Those at the current term stay at its top, and each sinks from where it is once it has moved on. */
    private final MergeInput[] heap;

    /** Those that are at the current term, and their places in the heap, in order. At first all are before theirs. */
    private final MergeInput[] current;

    private final int[] places;
    private final MergedPostings postings;
    private int count;

    MergedTermsEnum(List<MergeInput> inputs, MergeBuffers room, boolean hasFreqs, byte[] norms) {
        super(EMPTY);
        this.current = inputs.toArray(MergeInput[]::new);
        this.count = current.length;
        this.postings = new MergedPostings(current.clone(), room, hasFreqs, norms);
        this.places = IntStream.rangeClosed(1, count).toArray();
        this.heap = new MergeInput[count + 1];
        System.arraycopy(current, 0, heap, 1, count);
    }

    @Override
    public @Nullable BytesRef next() throws IOException {
        if (count == 0) return null;
        postings.finish();
        for (int i = 0; i < count; i++) current[i].nextTerm();
        for (int i = count - 1; i >= 0; i--) sink(places[i]);
        count = 0;
        if (heap[1].hasEnded()) return null;
        take(1);
        for (int i = 0; i < count; i++) {
            int end = Math.min(heap.length, 2 * places[i] + 2);
            for (int child = 2 * places[i]; child < end; child++) {
                if (heap[child].compareTerms(heap[1]) == 0) take(child);
            }
        }
        postings.start(current, count);
        return term();
    }

    private void take(int place) {
        places[count] = place;
        current[count++] = heap[place];
    }

    private void sink(int from) {
        MergeInput input = heap[from];
        int at = from;
        for (int child = 2 * at; child < heap.length; at = child, child *= 2) {
            if (child + 1 < heap.length) child += heap[child + 1].compareTerms(heap[child]) >>> 31;
            if (input.compareTerms(heap[child]) <= 0) break;
            heap[at] = heap[child];
        }
        heap[at] = input;
    }

    @Override
    public BytesRef term() {
        return current[0].term();
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
        return postings;
    }
}
