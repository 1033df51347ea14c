package io.sluice.search.term;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The terms of one field of one segment, in memory. It tells at once of most terms that the segment lacks them, and finds the
 * neighbours of a misspelled word with no automaton. Immutable.
 *
 * <p>Most terms of a large catalog are <i>codes</i> with many digits, which are too far from any word to be its neighbours. So a
 * vocabulary has either those or the others.
 */
final class Vocabulary {
    /** An edit adds one at most. */
    static final int LEAST_DIGITS_OF_A_CODE = 3;

    /** A dictionary with more has most of the terms that are searched for. */
    private static final int MOST_TERMS_FILTERED = 1 << 19;

    private static final int BYTES_A_TERM = 2 * Integer.BYTES;
    private static final int GUESSED_TEXT_BYTES = 18;

    /** Others name it by this, so that they do not keep it alive. */
    final Object identity = new Object();

    private final byte[] text;
    /** Of each term in order, and then the end of the last. */
    private final int[] starts;
    /** Each term's {@link FuzzyWord#outline}. */
    private final int[] outlines;
    /** A Bloom filter of words and codes alike, in which a term has three bits of one word. */
    private final long[] filter;

    private Vocabulary(byte[] text, int[] starts, int[] outlines, long[] filter) {
        this.text = text;
        this.starts = starts;
        this.outlines = outlines;
        this.filter = filter;
    }

    /** Null if it takes more than so many bytes. */
    static @Nullable Vocabulary read(Terms terms, boolean ofCodes, long maxBytes) throws IOException {
        Builder all = new Builder();
        boolean filtered = terms.size() <= MOST_TERMS_FILTERED;
        long[] filter = filtered ? new long[Integer.highestOneBit((int) terms.size() / 2 + 1)] : new long[] {-1};
        TermsEnum dictionary = terms.iterator();

        for (BytesRef term = dictionary.next(); term != null; term = dictionary.next()) {
            long hash = filtered ? hash(term) : 0;
            filter[wordOf(hash, filter)] |= bitsOf(hash);
            if ((digitsOf(term) >= LEAST_DIGITS_OF_A_CODE) != ofCodes) continue;
            all.add(term);
            if (all.text.length() + (long) BYTES_A_TERM * all.starts.length() > maxBytes) return null;
        }
        return all.build(filter);
    }

    private static final class Builder {
        private final BytesRefBuilder text = new BytesRefBuilder();
        private final IntsRefBuilder starts = new IntsRefBuilder();
        private final IntsRefBuilder outlines = new IntsRefBuilder();

        void add(BytesRef term) {
            starts.append(text.length());
            text.append(term);
            outlines.append(FuzzyWord.outline(term));
        }

        Vocabulary build(long[] filter) {
            starts.append(text.length());
            return new Vocabulary(
                    Arrays.copyOf(text.bytes(), text.length()),
                    starts.toIntsRef().ints,
                    outlines.toIntsRef().ints,
                    filter);
        }
    }

    static int digitsOf(BytesRef term) {
        int digits = 0;
        for (int i = term.offset; i < term.offset + term.length; i++)
            digits += term.bytes[i] >= '0' && term.bytes[i] <= '9' ? 1 : 0;
        return digits;
    }

    static long guessBytes(long terms) {
        return terms * (BYTES_A_TERM + GUESSED_TEXT_BYTES);
    }

    long bytes() {
        return text.length + (long) BYTES_A_TERM * outlines.length + (long) Long.BYTES * filter.length;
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

    /** Those of its terms that the other lacks. It filters nothing. */
    Vocabulary without(Vocabulary other) {
        Builder rest = new Builder();
        for (int i = 0, next = 0; i < outlines.length; i++) {
            BytesRef term = term(i);
            while (next < other.outlines.length && other.term(next).compareTo(term) < 0) next++;
            if (next == other.outlines.length || !other.term(next).bytesEquals(term)) rest.add(term);
        }
        return rest.build(new long[] {-1});
    }

    int size() {
        return outlines.length;
    }

    private BytesRef term(int place) {
        return new BytesRef(text, starts[place], starts[place + 1] - starts[place]);
    }

    /** Tells of each term that is near enough to the word. The bytes are not to be changed, and last. */
    void findNeighbours(FuzzyWord word, ObjIntConsumer<BytesRef> termAndEdits) {
        int end = firstPast(word.prefix, 0);
        for (int i = firstPast(word.prefix, -1); i < end; i++) {
            if (!word.mayBeNear(outlines[i])) continue;
            BytesRef term = term(i);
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
