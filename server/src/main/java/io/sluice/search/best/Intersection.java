package io.sluice.search.best;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;

/**
 * The documents in all of some postings. Lists of like length are read whole into windows of bits, at about a nanosecond a
 * posting. A list far longer than what is left is only probed.
 */
final class Intersection {
    /** Two of them fit the first-level cache. */
    private static final int WINDOW_DOCS = 1 << 16;

    /** A probe costs about as much as reading this many postings. */
    private static final int POSTINGS_A_PROBE = 24;

    private final FixedBitSet window = new FixedBitSet(WINDOW_DOCS);
    private final FixedBitSet other = new FixedBitSet(WINDOW_DOCS);

    interface Action {
        void accept(int doc) throws IOException;
    }

    /** In ascending order. */
    void forEach(List<DocIdSetIterator> postings, int maxDoc, Runnable pulse, Action action) throws IOException {
        DocIdSetIterator[] lists = postings.stream()
                .sorted(Comparator.comparingLong(DocIdSetIterator::cost))
                .toArray(DocIdSetIterator[]::new);
        int read = 1;
        for (double left = lists[0].cost(); read < lists.length && lists[read].cost() < left * POSTINGS_A_PROBE; read++)
            left *= (double) lists[read].cost() / maxDoc;
        DocIdSetIterator lead = lists[0];
        for (int from = lead.nextDoc(); from != DocIdSetIterator.NO_MORE_DOCS; from = lead.docID()) {
            pulse.run();
            int upTo = (int) Math.min(maxDoc, (long) from + WINDOW_DOCS);
            if (read == 1) {
                for (int doc = from; doc < upTo; doc = lead.nextDoc()) {
                    if (inAll(lists, 1, doc)) action.accept(doc);
                }
                continue;
            }
            fill(window, lead, from, upTo);
            for (int i = 1; i < read; i++) {
                fill(other, lists[i], from, upTo);
                window.and(other);
            }
            long[] words = window.getBits();
            for (int i = 0, end = FixedBitSet.bits2words(upTo - from); i < end; i++) {
                for (long word = words[i]; word != 0; word &= word - 1) {
                    int doc = from + (i << 6) + Long.numberOfTrailingZeros(word);
                    if (inAll(lists, read, doc)) action.accept(doc);
                }
            }
        }
    }

    private static void fill(FixedBitSet bits, DocIdSetIterator list, int from, int upTo) throws IOException {
        bits.clear();
        if (list.docID() < from) list.advance(from);
        list.intoBitSet(upTo, bits, from);
    }

    private static boolean inAll(DocIdSetIterator[] lists, int first, int doc) throws IOException {
        for (int i = first; i < lists.length; i++) {
            if (!has(lists[i], doc)) return false;
        }
        return true;
    }

    static boolean has(DocIdSetIterator list, int doc) throws IOException {
        return (list.docID() < doc ? list.advance(doc) : list.docID()) == doc;
    }
}
