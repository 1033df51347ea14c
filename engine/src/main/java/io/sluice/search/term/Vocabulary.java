package io.sluice.search.term;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The terms of one field of one segment, in memory. It tells at once of most terms that the segment lacks them, and finds the
 * neighbours of a misspelled word with no automaton. Immutable.
 */
final class Vocabulary {
    private static final int BYTES_A_TERM = 14;
    private static final int GUESSED_TEXT_BYTES = 12;

    private final byte[] text;
    /** Of each term in order, and then the end of the last. */
    private final int[] starts;
    /** Each term's {@link Spelling#outline}. */
    private final int[] outlines;
    /** A Bloom filter, in which a term has three bits of one word. */
    private final long[] filter;

    private Vocabulary(byte[] text, int[] starts, int[] outlines, long[] filter) {
        this.text = text;
        this.starts = starts;
        this.outlines = outlines;
        this.filter = filter;
    }

    /** Null if the texts take more than so many bytes. */
    static @Nullable Vocabulary read(TermsEnum dictionary, int count, long maxBytes) throws IOException {
        BytesRefBuilder text = new BytesRefBuilder();
        int[] starts = new int[count + 1];
        int[] outlines = new int[count];
        long[] filter = new long[Integer.highestOneBit(count / 2 + 1)];
        for (int i = 0; i < count; i++) {
            BytesRef term = dictionary.next();
            if (text.length() + term.length > maxBytes) return null;
            text.append(term);
            starts[i + 1] = text.length();
            outlines[i] = Spelling.outline(term);
            long hash = hash(term);
            filter[wordOf(hash, filter)] |= bitsOf(hash);
        }
        return new Vocabulary(Arrays.copyOf(text.bytes(), text.length()), starts, outlines, filter);
    }

    static long guessBytes(long terms) {
        return terms * (BYTES_A_TERM + GUESSED_TEXT_BYTES);
    }

    long bytes() {
        return text.length + (long) BYTES_A_TERM * outlines.length;
    }

    static long hash(BytesRef term) {
        return term.hashCode() * 0x9E3779B97F4A7C15L;
    }

    private static int wordOf(long hash, long[] filter) {
        return (int) (hash >>> 16) & (filter.length - 1);
    }

    private static long bitsOf(long hash) {
        return (1L << (hash >>> 58)) | (1L << (hash >>> 52)) | (1L << (hash >>> 46));
    }

    /** If false, the term with this {@link #hash} is not there. */
    boolean mayHave(long hash) {
        return (bitsOf(hash) & ~filter[wordOf(hash, filter)]) == 0;
    }

    /** Tells of each term that is near enough to the word. The bytes are not to be changed, and last. */
    void findNeighbours(Spelling word, ObjIntConsumer<BytesRef> termAndEdits) {
        int end = firstPast(word.prefix, 0);
        for (int i = firstPast(word.prefix, -1); i < end; i++) {
            if (!word.mayBeNear(outlines[i])) continue;
            BytesRef term = new BytesRef(text, starts[i], starts[i + 1] - starts[i]);
            int edits = word.editsTo(term);
            if (edits <= word.maxEdits) termAndEdits.accept(term, edits);
        }
    }

    /** The first term whose beginning compares with the prefix as more than this. */
    private int firstPast(BytesRef prefix, int order) {
        int low = 0;
        for (int high = outlines.length; low < high; ) {
            int middle = (low + high) >>> 1;
            int end = Math.min(starts[middle + 1], starts[middle] + prefix.length);
            if (Arrays.compareUnsigned(text, starts[middle], end, prefix.bytes, 0, prefix.length) > order)
                high = middle;
            else low = middle + 1;
        }
        return low;
    }
}
