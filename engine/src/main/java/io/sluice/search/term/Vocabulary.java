package io.sluice.search.term;

import io.sluice.query.clause.TermList;
import io.sluice.search.column.DocLanes;
import java.io.IOException;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The terms of one field of one segment, in memory. It tells at once of most terms that the segment lacks them, and finds the
 * neighbours of a misspelled word with no automaton. Immutable.
 *
 * <p>Most terms of a large catalog are <i>codes</i> with many digits, which are too far from any word to be its neighbours. So a
 * vocabulary has either those or the others.
 */
final class Vocabulary implements Accountable {
    /** An edit adds one at most. */
    static final int LEAST_DIGITS_OF_A_CODE = 3;

    /** A dictionary with more has most of the terms that are searched for. */
    private static final int MOST_TERMS_FILTERED = 1 << 19;

    private static final int GUESSED_BYTES_A_TERM = 26;

    enum Part implements TermStructure<Vocabulary> {
        WORDS,
        CODES;

        /** Either part may be a small one, which only reading it tells. */
        @Override
        public long guessBytes(Terms terms) throws IOException {
            return terms.size() * GUESSED_BYTES_A_TERM;
        }

        @Override
        public @Nullable Vocabulary read(Terms terms, long maxBytes) throws IOException {
            TermList.Builder own = new TermList.Builder();
            TermFilter filter = terms.size() <= MOST_TERMS_FILTERED ? new TermFilter(terms.size()) : null;
            TermsEnum dictionary = terms.iterator();
            long outlineBytes = 0;
            for (BytesRef term = dictionary.next(); term != null; term = dictionary.next()) {
                if (filter != null) filter.add(term);
                if ((digitsOf(term) >= LEAST_DIGITS_OF_A_CODE) != (this == CODES)) continue;
                own.add(term);
                outlineBytes += Integer.BYTES;
                if (own.bytes() + outlineBytes > maxBytes) return null;
            }
            return new Vocabulary(own.build(), filter == null ? TermFilter.OPEN : filter);
        }
    }

    /** Others name it by this, so that they do not keep it alive. */
    final Object identity = new Object();

    private final TermList terms;
    /** Each term's {@link FuzzyWord#outline}. */
    private final int[] outlines;
    /** Of words and codes alike. */
    private final TermFilter filter;

    private Vocabulary(TermList terms, TermFilter filter) {
        this.terms = terms;
        this.filter = filter;
        this.outlines = new int[terms.size() + OutlineLanes.PADDING];
        for (int i = 0; i < terms.size(); i++) outlines[i] = FuzzyWord.outline(terms.term(i));
    }

    static int digitsOf(BytesRef term) {
        int digits = 0;
        for (int i = term.offset; i < term.offset + term.length; i++)
            digits += term.bytes[i] >= '0' && term.bytes[i] <= '9' ? 1 : 0;
        return digits;
    }

    @Override
    public long ramBytesUsed() {
        return terms.ramBytesUsed() + (long) Integer.BYTES * outlines.length + filter.ramBytesUsed();
    }

    static long hash(BytesRef term) {
        return TermFilter.hash(term);
    }

    /** If false, the term with this {@link #hash} is not there. */
    boolean mayHave(long hash) {
        return filter.mayHave(hash);
    }

    /** Those of its terms that the other lacks. It filters nothing. */
    Vocabulary without(Vocabulary other) {
        TermList.Builder rest = new TermList.Builder();
        for (int i = 0, from = 0; i < size(); i++) {
            int place = other.terms.find(terms.term(i), from);
            if (place < 0) rest.add(terms.term(i));
            from = place < 0 ? ~place : place + 1;
        }
        return new Vocabulary(rest.build(), TermFilter.OPEN);
    }

    int size() {
        return terms.size();
    }

    /** Tells of each term that is near enough to the word. The bytes are not to be changed, and last. */
    void findNeighbours(FuzzyWord word, ObjIntConsumer<BytesRef> termAndEdits) {
        int end = terms.endOf(word.prefix);
        int[] places = word.candidates;
        for (int from = terms.startOf(word.prefix); from < end; ) {
            int count = 0;
            for (; from < end && count <= places.length - Long.SIZE; from += Long.SIZE) {
                long near = OutlineLanes.near(outlines, from, word.outline, word.maxEdits);
                if (end - from < Long.SIZE) near &= (1L << (end - from)) - 1;
                for (; near != 0; near &= near - 1) places[count++] = from + Long.numberOfTrailingZeros(near);
            }
            compare(word, places, count, termAndEdits);
        }
    }

    /** They are fetched first, so that their cache misses overlap. */
    private void compare(FuzzyWord word, int[] places, int count, ObjIntConsumer<BytesRef> termAndEdits) {
        DocLanes.use(terms.sumOfInitials(places, count));
        BytesRef term = new BytesRef();
        for (int i = 0; i < count; i++) {
            int edits = word.editsTo(terms.term(places[i], term));
            if (edits <= word.maxEdits) termAndEdits.accept(terms.term(places[i]), edits);
        }
    }
}
