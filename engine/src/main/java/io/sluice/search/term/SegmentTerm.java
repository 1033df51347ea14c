package io.sluice.search.term;

import org.apache.lucene.index.TermState;
import org.jspecify.annotations.Nullable;

/** What one segment's dictionary says of a term. Threads that race to fill in a field write the same value. */
final class SegmentTerm {
    static final SegmentTerm ABSENT = new SegmentTerm(null, 0, 0);

    final @Nullable TermState state;
    final int docFreq;
    final long totalTermFreq;

    /** Zero until it is asked for. */
    int leastNorm;

    /** One more than its ordinal among the field's doc values, or zero until it is asked for. */
    int rank;

    SegmentTerm(@Nullable TermState state, int docFreq, long totalTermFreq) {
        this.state = state;
        this.docFreq = docFreq;
        this.totalTermFreq = totalTermFreq;
    }
}
