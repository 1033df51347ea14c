package io.sluice.search.term;

import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/**
 * All terms of a short field in one segment, each with its documents, deleted ones included. The documents of a prefix are one stretch
 * of one array. Immutable.
 */
final class InvertedField implements Accountable {
    static final int POSTINGS_A_TERM_READ = 8;

    private static final int GUESSED_BYTES_A_TERM = 24;

    /** A longer text has far more postings than its prefixes will ever read, unless the segment is tiny. */
    private static final int MOST_POSTINGS_A_DOC = 24;

    private static final int FEW_POSTINGS = 1 << 18;

    static final TermStructure<InvertedField> STRUCTURE = new TermStructure<>() {
        @Override
        public long guessBytes(Terms terms) throws IOException {
            return GUESSED_BYTES_A_TERM * terms.size() + Integer.BYTES * terms.getSumDocFreq();
        }

        @Override
        public long work(Terms terms) throws IOException {
            boolean wanted = terms.getSumDocFreq() <= FEW_POSTINGS + (long) MOST_POSTINGS_A_DOC * terms.getDocCount();
            return wanted ? terms.size() + terms.getSumDocFreq() / POSTINGS_A_TERM_READ : Long.MAX_VALUE;
        }

        @Override
        public @Nullable InvertedField read(Terms terms, long maxBytes) throws IOException {
            if (guessBytes(terms) > maxBytes || work(terms) == Long.MAX_VALUE) return null;
            TermList.Builder list = new TermList.Builder();
            TermFilter filter = new TermFilter(terms.size());
            int[] starts = new int[(int) terms.size() + 1];
            int[] docs = new int[(int) terms.getSumDocFreq()];
            long textBytes = maxBytes - (long) Integer.BYTES * (starts.length + docs.length);
            TermsEnum dictionary = terms.iterator();
            PostingsEnum postings = null;
            for (int place = 0, end = 0; dictionary.next() != null; starts[++place] = end) {
                list.add(dictionary.term());
                if (list.bytes() > textBytes) return null;
                filter.add(dictionary.term());
                postings = dictionary.postings(postings, PostingsEnum.NONE);
                while (postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) docs[end++] = postings.docID();
            }
            return new InvertedField(list.build(), filter, starts, docs);
        }
    };

    final TermList terms;
    final TermFilter filter;

    /** Of each term's documents, and then the end of the last. */
    private final int[] starts;

    private final int[] docs;

    private InvertedField(TermList terms, TermFilter filter, int[] starts, int[] docs) {
        this.terms = terms;
        this.filter = filter;
        this.starts = starts;
        this.docs = docs;
    }

    /** Those of each term from one place up to another, in turn. They must not be changed. */
    IntsRef docsOf(int from, int to) {
        return new IntsRef(docs, starts[from], starts[to] - starts[from]);
    }

    IntsRef docsOf(BytesRef prefix) {
        return docsOf(terms.startOf(prefix), terms.endOf(prefix));
    }

    @Override
    public long ramBytesUsed() {
        return terms.ramBytesUsed() + filter.ramBytesUsed() + (long) Integer.BYTES * (starts.length + docs.length);
    }
}
