package io.sluice.search.term;

import io.sluice.query.clause.TermList;
import io.sluice.query.clause.TermListQuery;
import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.DocIdSetBuilder;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/**
 * All terms of a short field in one segment, each with its documents, deleted ones included. The documents of a prefix are one stretch
 * of one array. Immutable.
 */
final class InvertedField implements Accountable {
    static final int POSTINGS_A_TERM_READ = 8;

    private static final int GUESSED_BYTES_A_TERM = 32;
    private static final int AT_ONCE = 256;

    /** A longer text has far more postings than its prefixes will ever read, unless the segment is tiny. */
    private static final int MOST_POSTINGS_A_DOC = 24;

    /** Seeking one of its terms in a list costs as much as asking its filter about so many. */
    private static final int PROBES_A_SEARCH = 24;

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
            long textBytes = maxBytes - (long) Integer.BYTES * (3L * starts.length + docs.length);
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

    private final TermList terms;
    private final TermFilter filter;

    /** A hash table of the terms' places, each plus one. */
    private final int[] table;

    /** Of each term's documents, and then the end of the last. */
    private final int[] starts;

    private final int[] docs;

    private InvertedField(TermList terms, TermFilter filter, int[] starts, int[] docs) {
        this.terms = terms;
        this.filter = filter;
        this.starts = starts;
        this.docs = docs;
        this.table = new int[2 * terms.size() + 1];
        for (int place = 0; place < terms.size(); place++) {
            int slot = slotOf(TermFilter.hash(terms.term(place)));
            while (table[slot] != 0) slot = after(slot);
            table[slot] = place + 1;
        }
    }

    private int slotOf(long hash) {
        return (int) (((hash >>> Integer.SIZE) * table.length) >>> Integer.SIZE);
    }

    private int after(int slot) {
        return slot + 1 == table.length ? 0 : slot + 1;
    }

    /** Adds the documents of the list's terms. */
    void addDocsOf(TermListQuery list, DocIdSetBuilder found) {
        if ((long) terms.size() * PROBES_A_SEARCH < list.terms().size()) addOwnAmong(list.terms(), found);
        else addListed(list, found);
    }

    private void addOwnAmong(TermList wanted, DocIdSetBuilder found) {
        BytesRef own = new BytesRef();
        for (int place = 0, from = 0; place < terms.size(); place++) {
            int at = wanted.find(terms.term(place, own), from);
            if (at >= 0) addDocsAt(place, found);
            from = at < 0 ? ~at : at + 1;
        }
    }

    private void addDocsAt(int place, DocIdSetBuilder found) {
        IntsRef postings = docsOf(place, place + 1);
        found.grow(postings.length).add(postings);
    }

    /** Each step is a loop of its own, so that its waits for memory overlap. */
    private void addListed(TermListQuery list, DocIdSetBuilder found) {
        int[] likely = new int[AT_ONCE];
        int[] guesses = new int[AT_ONCE];
        BytesRef own = new BytesRef();
        BytesRef wanted = new BytesRef();
        for (int next = 0, size = list.terms().size(); next < size; ) {
            int count = 0;
            for (; next < size && count < AT_ONCE; next++) {
                likely[count] = next;
                count += filter.mayHave(TermFilter.spread(list.hashOf(next))) ? 1 : 0;
            }
            for (int i = 0; i < count; i++) guesses[i] = table[slotOf(TermFilter.spread(list.hashOf(likely[i])))] - 1;
            for (int i = 0; i < count; i++) {
                list.terms().term(likely[i], wanted);
                if (guesses[i] >= 0 && !terms.term(guesses[i], own).bytesEquals(wanted)) guesses[i] = find(wanted, own);
            }
            for (int i = 0; i < count; i++) {
                if (guesses[i] >= 0) addDocsAt(guesses[i], found);
            }
        }
    }

    /** Its place, or -1. */
    private int find(BytesRef term, BytesRef spare) {
        int slot = slotOf(TermFilter.hash(term));
        while (table[slot] != 0 && !terms.term(table[slot] - 1, spare).bytesEquals(term)) slot = after(slot);
        return table[slot] - 1;
    }

    /** Those of each term from one place up to another, in turn. They must not be changed. */
    private IntsRef docsOf(int from, int to) {
        return new IntsRef(docs, starts[from], starts[to] - starts[from]);
    }

    /** They must not be changed. */
    IntsRef docsOf(BytesRef prefix) {
        return docsOf(terms.startOf(prefix), terms.endOf(prefix));
    }

    @Override
    public long ramBytesUsed() {
        return terms.ramBytesUsed()
                + filter.ramBytesUsed()
                + (long) Integer.BYTES * (table.length + starts.length + docs.length);
    }
}
