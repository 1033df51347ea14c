package io.sluice.search.best;

import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The documents in all of some postings. Lists of like length are read whole into windows of bits, at about a nanosecond a
 * posting. A list far longer than what is left is only probed.
 */
final class Intersection {
    /** Two of them fit the first-level cache. */
    private static final int WINDOW_DOCS = 1 << 16;

    /** A probe costs about as much as reading this many postings. */
    private static final int POSTINGS_A_PROBE = 24;

    /** Asking a window about each posting of a sparser list is less work than going through all its words. */
    private static final int DOCS_A_POSTING_OF_A_DENSE_LIST = 256;

    private static final int LEAST_POSTINGS_FOR_WINDOWS = 32;

    private @Nullable FixedBitSet window;
    private @Nullable FixedBitSet other;

    interface Action {
        void accept(int doc) throws IOException;
    }

    /** In ascending order. */
    void forEach(List<DocIdSetIterator> postings, int maxDoc, Action action) throws IOException {
        DocIdSetIterator[] lists = postings.toArray(DocIdSetIterator[]::new);
        Arrays.sort(lists, Comparator.comparingLong(DocIdSetIterator::cost));
        int read = 1;
        for (double left = lists[0].cost(); read < lists.length && lists[read].cost() < left * POSTINGS_A_PROBE; read++)
            left *= (double) lists[read].cost() / maxDoc;
        DocIdSetIterator lead = lists[0];
        if (lead.cost() < LEAST_POSTINGS_FOR_WINDOWS) read = 1;
        boolean dense = read > 1 && lead.cost() * DOCS_A_POSTING_OF_A_DENSE_LIST > maxDoc;
        for (int from = lead.nextDoc(); from != DocIdSetIterator.NO_MORE_DOCS; from = lead.docID()) {
            RequestWork.checkIn();
            int upTo = (int) Math.min(maxDoc, (long) from + WINDOW_DOCS);
            long[] words = read == 1 ? null : common(lists, dense ? 0 : 1, read, from, upTo);
            if (dense && words != null) {
                for (int i = 0, end = FixedBitSet.bits2words(upTo - from); i < end; i++) {
                    for (long word = words[i]; word != 0; word &= word - 1) {
                        int doc = from + (i << 6) + Long.numberOfTrailingZeros(word);
                        if (inAll(lists, read, doc)) action.accept(doc);
                    }
                }
                continue;
            }
            for (int doc = from; doc < upTo; doc = lead.nextDoc()) {
                boolean inWindow = words == null || (words[(doc - from) >>> 6] & (1L << (doc - from))) != 0;
                if (inWindow && inAll(lists, read, doc)) action.accept(doc);
            }
        }
    }

    /** The bits of the documents that are in each of some lists. */
    private long[] common(DocIdSetIterator[] lists, int first, int end, int from, int upTo) throws IOException {
        if (window == null) window = new FixedBitSet(WINDOW_DOCS);
        fill(window, lists[first], from, upTo);
        for (int i = first + 1; i < end; i++) {
            if (other == null) other = new FixedBitSet(WINDOW_DOCS);
            fill(other, lists[i], from, upTo);
            window.and(other);
        }
        return window.getBits();
    }

    private static void fill(FixedBitSet bits, DocIdSetIterator list, int from, int upTo) throws IOException {
        Arrays.fill(bits.getBits(), 0, FixedBitSet.bits2words(upTo - from), 0);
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
