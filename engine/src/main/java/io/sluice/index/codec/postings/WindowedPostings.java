package io.sluice.index.codec.postings;

import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * As {@link MergedPostings}, for a term that many segments have. A heap would turn to another segment for every posting. This reads all
 * that each has in a window of merged doc ids, and a set of bits puts them in order. It has no offsets or payloads.
 */
final class WindowedPostings extends PostingsEnum {
    private static final int WINDOW = 1 << 16;
    private static final int WORD_SHIFT = 6;

    private final MergeInput[] inputs;

    /** Each input's first document that is in no window yet. */
    private final int[] ahead;

    private final long[] docs;

    /** A bit for each word of {@link #docs} that has any. */
    private final long[] words;

    /** For each document of the window, where {@link #details} has its frequency and then its positions. */
    private final int[] places;

    private int[] details = {};
    private int count;
    private boolean hasFreqs;
    private boolean hasPositions;
    private int nextBase;
    private int base;
    private int group;
    private int doc;
    private int freq;
    private int place;

    WindowedPostings(MergeInput[] inputs, int maxDoc) {
        this.inputs = inputs;
        this.ahead = new int[inputs.length];
        this.places = new int[Math.min(WINDOW, maxDoc)];
        this.docs = new long[Math.ceilDiv(places.length, Long.SIZE)];
        this.words = new long[Math.ceilDiv(docs.length, Long.SIZE)];
        this.group = words.length;
    }

    /** Starts on the term that the first so many inputs are at. The one before must have been read to its end. */
    WindowedPostings open(int having, int flags) throws IOException {
        count = having;
        hasFreqs = featureRequested(flags, FREQS);
        hasPositions = featureRequested(flags, POSITIONS);
        nextBase = NO_MORE_DOCS;
        for (int i = 0; i < count; i++) {
            inputs[i].openPostings(flags);
            ahead[i] = inputs[i].nextDoc();
            nextBase = Math.min(nextBase, ahead[i]);
        }
        doc = -1;
        freq = 1;
        return this;
    }

    @Override
    public int nextDoc() throws IOException {
        while (group < words.length && words[group] == 0) group++;
        if (group == words.length && !fill()) {
            doc = NO_MORE_DOCS;
            return doc;
        }
        int word = (group << WORD_SHIFT) + Long.numberOfTrailingZeros(words[group]);
        long bits = docs[word];
        int offset = (word << WORD_SHIFT) + Long.numberOfTrailingZeros(bits);
        docs[word] = bits & (bits - 1);
        words[group] ^= (docs[word] == 0 ? 1L : 0L) << word;
        if (hasFreqs) {
            place = places[offset];
            freq = details[place++];
        }
        doc = base + offset;
        return doc;
    }

    /** The window begins at the next document, if there is one. */
    private boolean fill() throws IOException {
        if (nextBase == NO_MORE_DOCS) return false;
        base = nextBase;
        int end = (int) Math.min(NO_MORE_DOCS, (long) base + places.length);
        int least = NO_MORE_DOCS;
        place = 0;
        for (int i = 0; i < count; i++) {
            if (ahead[i] < end) ahead[i] = take(inputs[i], ahead[i], end);
            least = Math.min(least, ahead[i]);
        }
        nextBase = least;
        group = 0;
        return true;
    }

    /** Returns the input's first document past the window. */
    private int take(MergeInput input, int first, int end) throws IOException {
        PostingsEnum postings = input.postings();
        int next = first;
        for (; next < end; next = input.nextDoc()) {
            int offset = next - base;
            docs[offset >>> WORD_SHIFT] |= 1L << offset;
            words[offset >>> (2 * WORD_SHIFT)] |= 1L << (offset >>> WORD_SHIFT);
            if (!hasFreqs) continue;
            int times = postings.freq();
            int positions = hasPositions ? times : 0;
            if (place + positions >= details.length) details = ArrayUtil.grow(details, 2 * place + positions + 1);
            places[offset] = place;
            details[place++] = times;
            for (int i = 0; i < positions; i++) details[place++] = postings.nextPosition();
        }
        return next;
    }

    @Override
    public int docID() {
        return doc;
    }

    @Override
    public int freq() {
        return freq;
    }

    @Override
    public int nextPosition() {
        return details[place++];
    }

    @Override
    public int advance(int target) throws IOException {
        return slowAdvance(target);
    }

    @Override
    public long cost() {
        long sum = 0;
        for (int i = 0; i < count; i++) sum += inputs[i].postings().cost();
        return sum;
    }

    @Override
    public int startOffset() {
        return -1;
    }

    @Override
    public int endOffset() {
        return -1;
    }

    @Override
    public @Nullable BytesRef getPayload() {
        return null;
    }
}
