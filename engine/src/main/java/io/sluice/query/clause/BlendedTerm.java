package io.sluice.query.clause;

import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermStates;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/**
 * A term that is scored by statistics other than its own. Lucene takes two queries for the same term as equal whatever their
 * statistics, and joins them under those of one. Which one can depend on a hash seed that each JVM draws, so two copies of a
 * checkpoint would rank its documents differently.
 */
public final class BlendedTerm extends TermQuery {
    public BlendedTerm(Term term, TermStates statistics) {
        super(term, statistics);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof BlendedTerm that
                && super.equals(that)
                && getTermStates().docFreq() == that.getTermStates().docFreq();
    }

    @Override
    public int hashCode() {
        return 31 * super.hashCode() + getTermStates().docFreq();
    }
}
