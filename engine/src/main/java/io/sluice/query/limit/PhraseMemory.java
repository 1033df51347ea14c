package io.sluice.query.limit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;

/** What one query's long phrases take while it runs. A phrase has Lucene's buffers for each of its terms at once. */
public final class PhraseMemory {
    private static final int BYTES_FOR_A_TERM = 6 << 10;

    /** The limit on clauses bounds these, and most fields of a wide index never open them. */
    private static final int FREE_TERMS = 6;

    private static final ScopedValue<List<? extends IndexReader>> READERS = ScopedValue.newInstance();

    private long bytes;
    private int freeTerms;

    /** The paths through a graph share its tokens, so they have more terms than were counted. */
    private boolean hasGraph;

    public PhraseMemory() {}

    /** Does work whose queries run on these readers alone, and so need nothing for a phrase with a term that they lack. */
    public static <T, E extends Exception> T searching(
            List<? extends IndexReader> readers, ScopedValue.CallableOp<T, E> work) throws E {
        return ScopedValue.where(READERS, readers).call(work);
    }

    /** Counts a token, given its number in its phrase, from 1. */
    public void onToken(int number, int fields, int positions) {
        if (number > FREE_TERMS) bytes += (long) fields * BYTES_FOR_A_TERM;
        else if (number > 1) freeTerms += fields;
        hasGraph |= positions > 1;
    }

    /** For terms that the limit on clauses does not bound. */
    void onFurtherTerms(int count) {
        bytes += (long) count * BYTES_FOR_A_TERM;
    }

    /** Those that are in no count of bytes, and are not the first of their clause. */
    int freeTerms() {
        return freeTerms;
    }

    /** On any index. */
    public long mostBytes() {
        return bytes;
    }

    /** On the readers that are being searched. */
    public long bytesFor(Query query) {
        if (bytes == 0 || hasGraph || !READERS.isBound()) return bytes;
        long spared = 0;
        int mostOpenedInVain = 0;
        for (PhraseQuery phrase : longPhrases(query)) {
            int opened = leadingTermsFound(phrase.getTerms());
            if (opened == phrase.getTerms().length) continue;
            spared += phrase.getTerms().length - FREE_TERMS;
            // Lucene opens the terms before the missing one, and lets them go before the next phrase.
            mostOpenedInVain = Math.max(mostOpenedInVain, opened - FREE_TERMS);
        }
        return Math.max(0, bytes - (spared - mostOpenedInVain) * BYTES_FOR_A_TERM);
    }

    private static Set<PhraseQuery> longPhrases(Query query) {
        Set<PhraseQuery> phrases = Collections.newSetFromMap(new IdentityHashMap<>());
        query.visit(new QueryVisitor() {
            @Override
            public void consumeTerms(Query leaf, Term... terms) {
                if (leaf instanceof PhraseQuery phrase && terms.length > FREE_TERMS) phrases.add(phrase);
            }

            @Override
            public QueryVisitor getSubVisitor(Occur occur, Query parent) {
                return this;
            }
        });
        return phrases;
    }

    /** In the reader that has the most. */
    private static int leadingTermsFound(Term[] terms) {
        int most = 0;
        try {
            for (IndexReader reader : READERS.get()) {
                int found = 0;
                for (; found < terms.length && reader.docFreq(terms[found]) > 0; found++) RequestWork.checkIn();
                if (found == terms.length) return found;
                most = Math.max(most, found);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return most;
    }
}
