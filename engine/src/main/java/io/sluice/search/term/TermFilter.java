package io.sluice.search.term;

import java.io.IOException;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** A Bloom filter of a field's terms in one segment, in which a term has three bits of one word. It takes 2 to 4 bytes a term. */
final class TermFilter implements Accountable {
    /** It rules nothing out. */
    static final TermFilter OPEN = new TermFilter(new long[] {-1});

    static final TermStructure<TermFilter> STRUCTURE = new TermStructure<>() {
        @Override
        public long guessBytes(Terms terms) throws IOException {
            return (long) Long.BYTES * wordsFor(terms.size());
        }

        @Override
        public @Nullable TermFilter read(Terms terms, long maxBytes) throws IOException {
            if (guessBytes(terms) > maxBytes) return null;
            TermFilter filter = new TermFilter(terms.size());
            TermsEnum dictionary = terms.iterator();
            for (BytesRef term = dictionary.next(); term != null; term = dictionary.next()) filter.add(term);
            return filter;
        }
    };

    private final long[] words;

    TermFilter(long terms) {
        this(new long[wordsFor(terms)]);
    }

    private TermFilter(long[] words) {
        this.words = words;
    }

    private static int wordsFor(long terms) {
        return Integer.highestOneBit(Math.clamp(terms / 2 + 1, 1, 1 << 28));
    }

    static long hash(BytesRef term) {
        return spread(term.hashCode());
    }

    /** The same from the term's hash code. */
    static long spread(int hashCode) {
        return hashCode * 0x9E3779B97F4A7C15L;
    }

    private int wordOf(long hash) {
        return (int) (hash >>> 16) & (words.length - 1);
    }

    private static long bitsOf(long hash) {
        return (1L << (hash >>> 58)) | (1L << (hash >>> 52)) | (1L << (hash >>> 46));
    }

    /** Only while it is being made. */
    void add(BytesRef term) {
        long hash = hash(term);
        words[wordOf(hash)] |= bitsOf(hash);
    }

    /** If false, the term with this {@link #hash} is not there. */
    boolean mayHave(long hash) {
        return (bitsOf(hash) & ~words[wordOf(hash)]) == 0;
    }

    @Override
    public long ramBytesUsed() {
        return (long) Long.BYTES * words.length;
    }
}
