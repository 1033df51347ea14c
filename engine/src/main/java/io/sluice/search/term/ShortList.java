package io.sluice.search.term;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * The few documents of a rare term, in an array. Most terms that are searched are such: the spellings of fuzzy words, and nearly all
 * in a small segment. A {@link PostingList}'s directory would be longer than they are, and what frees it would take as much heap.
 */
final class ShortList {
    private ShortList() {}

    /** The iterator has just so many. */
    static int[] read(DocIdSetIterator docs, int size) throws IOException {
        int[] own = new int[size];
        for (int place = 0; place < size; place++) own[place] = docs.nextDoc();
        return own;
    }

    /** That of this document, or of the first after it. */
    private static int placeOf(int[] own, int doc) {
        if (doc <= own[0]) return 0;
        if (doc > own[own.length - 1]) return own.length;
        int place = Arrays.binarySearch(own, doc);
        return place < 0 ? ~place : place;
    }

    /** As {@link PostingList#intersect}. */
    static int intersect(int[] own, int[] docs, int from, int to, PostingsBuffer found) {
        if (from == to) return 0;
        return found.intersect(own, placeOf(own, docs[from]), placeOf(own, docs[to - 1] + 1), docs, from, to);
    }

    /** As {@link HeldDocs#list}. */
    static void list(int[] own, int from, int to, IntsRefBuilder out) {
        int first = placeOf(own, from);
        int count = placeOf(own, to) - first;
        out.grow(out.length() + count);
        System.arraycopy(own, first, out.ints(), out.length(), count);
        out.setLength(out.length() + count);
    }

    /** As {@link HeldDocs#addTo}. */
    static int addTo(int[] own, FixedBitSet window, int from, int to) {
        int place = placeOf(own, from);
        for (; place < own.length && own[place] < to; place++) window.set(own[place] - from);
        return place < own.length ? own[place] : DocIdSetIterator.NO_MORE_DOCS;
    }
}
