package io.sluice.search.match;

import io.sluice.search.column.Thresholds;
import io.sluice.search.term.ShardTerm;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** A term. Asked about a few documents of a common keyword, it reads a value for each and not a block of postings. */
final class TermMatcher extends Matcher {
    private static final int LEAST_DOCS_OF_A_COMMON_TERM = 2_048;

    /** Reading a value costs about as much as decoding this many postings. */
    private static final int POSTINGS_A_VALUE = 16;

    private final ShardTerm term;
    private final LeafReaderContext segment;
    private long candidates = Long.MAX_VALUE;
    private boolean chosen;
    private ShardTerm.@Nullable Keyword keyword;
    private @Nullable DocIdSetIterator docs;

    TermMatcher(ShardTerm term, LeafReaderContext segment) {
        this.term = term;
        this.segment = segment;
    }

    @Override
    long cost() throws IOException {
        return term.docFreq(segment);
    }

    @Override
    void expect(long candidates) {
        this.candidates = candidates;
    }

    @Override
    boolean checksOneByOne() {
        return false;
    }

    private DocIdSetIterator docs() throws IOException {
        if (docs == null) docs = cost() == 0 ? DocIdSetIterator.empty() : term.postings(segment, PostingsEnum.NONE);
        return docs;
    }

    @Override
    public boolean matches(int doc) throws IOException {
        if (!chosen) choose();
        if (keyword != null) return has(keyword.values(), doc, keyword.ordinal());
        DocIdSetIterator each = docs();
        return (each.docID() < doc ? each.advance(doc) : each.docID()) == doc;
    }

    private void choose() throws IOException {
        chosen = true;
        if (cost() >= Thresholds.size(LEAST_DOCS_OF_A_COMMON_TERM, 1)
                && candidates < cost() / Thresholds.size(POSTINGS_A_VALUE, 1)) keyword = term.asKeyword(segment);
    }

    private static boolean has(SortedSetDocValues values, int doc, int ordinal) throws IOException {
        for (int left = values.advanceExact(doc) ? values.docValueCount() : 0; left > 0; left--) {
            if (values.nextOrd() == ordinal) return true;
        }
        return false;
    }

    @Override
    int addTo(FixedBitSet window, int from, int to) throws IOException {
        DocIdSetIterator each = docs();
        if (each.docID() < from) each.advance(from);
        if (each.docID() < to) each.intoBitSet(to, window, from);
        return each.docID();
    }
}
