package io.sluice.query.clause;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermStates;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.IndexSearcher;
import org.jspecify.annotations.Nullable;

/** A searcher that remembers where terms are. */
public interface KnownTerms {
    /** A term that a fuzzy word stands for. */
    record Neighbour(Term term, float boost, TermStates states) {}

    /** The nearest terms in their order, as Lucene chooses and boosts them. Null if Lucene must find them. */
    @Nullable
    List<Neighbour> neighboursOf(FuzzyQuery word, int most) throws IOException;

    /** With their statistics. */
    TermStates statesOf(Term term) throws IOException;

    static TermStates statesOf(Term term, IndexSearcher searcher) throws IOException {
        return searcher instanceof KnownTerms known ? known.statesOf(term) : TermStates.build(searcher, term, true);
    }
}
