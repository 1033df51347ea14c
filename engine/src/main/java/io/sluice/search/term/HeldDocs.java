package io.sluice.search.term;

import io.sluice.search.column.Thresholds;
import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;
import org.apache.lucene.util.VectorUtil;
import org.jspecify.annotations.Nullable;

/**
 * A term's documents in one segment, decoded into memory, deleted ones included. A common term is a bit for each document, and any
 * other a list. Immutable.
 */
public final class HeldDocs {
    /** From here bits take at most twice the list's memory, and answer in a third of its time. */
    private static final int DOCS_A_POSTING_OF_BITS = 64;

    private static final int LONG_STEP = 256;
    private static final int OVERHEAD_BYTES = 48;
    private static final int[] NO_LIST = {};

    /** It ends with {@link DocIdSetIterator#NO_MORE_DOCS}. Empty if there are bits. */
    private final int[] list;

    private final @Nullable FixedBitSet bits;

    private HeldDocs(int[] list, @Nullable FixedBitSet bits) {
        this.list = list;
        this.bits = bits;
    }

    static HeldDocs of(FixedBitSet bits) {
        return new HeldDocs(NO_LIST, bits);
    }

    static HeldDocs read(PostingsEnum postings, int docFreq, int maxDoc) throws IOException {
        if (isCommon(docFreq, maxDoc)) {
            FixedBitSet bits = new FixedBitSet(maxDoc);
            bits.or(postings);
            return of(bits);
        }
        int[] list = new int[docFreq + 1];
        for (int i = 0; i < docFreq; i++) list[i] = postings.nextDoc();
        list[docFreq] = DocIdSetIterator.NO_MORE_DOCS;
        return new HeldDocs(list, null);
    }

    private static boolean isCommon(int docFreq, int maxDoc) {
        return docFreq >= maxDoc / Thresholds.size(DOCS_A_POSTING_OF_BITS, 8);
    }

    static long bytesFor(int docFreq, int maxDoc) {
        return OVERHEAD_BYTES + (isCommon(docFreq, maxDoc) ? maxDoc / Byte.SIZE : (long) Integer.BYTES * docFreq);
    }

    /** Null if it is a list. They must not be changed. */
    public @Nullable FixedBitSet bits() {
        return bits;
    }

    public Cursor cursor() {
        return new Cursor();
    }

    /** Each call must be about documents that are not before those of the last. */
    public final class Cursor {
        private int at;

        private Cursor() {}

        /** The place in the list of this document, or of the first after it. */
        int placeOf(int doc) {
            at = seek(list, at, doc);
            return at;
        }

        int docAt(int place) {
            return list[place];
        }

        public boolean has(int doc) {
            return bits != null ? bits.get(doc) : list[placeOf(doc)] == doc;
        }

        /** Keeps the ascending documents that have the term, or those that lack it, and returns how many they are. */
        public int sift(int[] docs, int size, boolean wanted) {
            return bits != null ? siftByBits(bits.getBits(), docs, size, wanted) : siftByList(docs, size, wanted);
        }

        private int siftByList(int[] docs, int size, boolean wanted) {
            int[] own = list;
            int place = at;
            int kept = 0;
            for (int i = 0; i < size; i++) {
                int doc = docs[i];
                place = seek(own, place, doc);
                docs[kept] = doc;
                kept += (own[place] == doc) == wanted ? 1 : 0;
            }
            at = place;
            return kept;
        }

        /** Appends those from one document up to another. */
        public void list(int from, int to, IntsRefBuilder out) {
            if (bits != null) {
                listBits(bits.getBits(), from, to, out);
                return;
            }
            int first = placeOf(from);
            int count = placeOf(to) - first;
            out.grow(out.length() + count);
            System.arraycopy(list, first, out.ints(), out.length(), count);
            out.setLength(out.length() + count);
        }

        /** Adds them to a window that begins at {@code from}. Returns a document that is not after the next. */
        public int addTo(FixedBitSet window, int from, int to) {
            if (bits != null) {
                FixedBitSet.orRange(bits, from, window, 0, to - from);
                return to;
            }
            int place = placeOf(from);
            for (; list[place] < to; place++) window.set(list[place] - from);
            at = place;
            return list[place];
        }
    }

    private static int seek(int[] list, int from, int doc) {
        if (list[from] >= doc) return from;
        int place = from;
        while (place + LONG_STEP < list.length && list[place + LONG_STEP] < doc) place += LONG_STEP;
        return VectorUtil.findNextGEQ(list, doc, place, list.length);
    }

    /** No branch depends on a bit, so the cache misses overlap. */
    private static int siftByBits(long[] words, int[] docs, int size, boolean wanted) {
        int flip = wanted ? 0 : 1;
        int kept = 0;
        for (int i = 0; i < size; i++) {
            int doc = docs[i];
            docs[kept] = doc;
            kept += ((int) (words[doc >>> 6] >>> doc) & 1) ^ flip;
        }
        return kept;
    }

    private static void listBits(long[] words, int from, int to, IntsRefBuilder out) {
        int first = from >>> 6;
        int last = (to - 1) >>> 6;
        int most = 0;
        for (int i = first; i <= last; i++) most += Long.bitCount(words[i]);
        int end = out.length();
        out.grow(end + most + 4);
        int[] docs = out.ints();
        for (int i = first; i <= last; i++) {
            long word = words[i];
            if (i == first) word &= -1L << from;
            if (i == last) word &= -1L >>> -to;
            int base = i << 6;
            int next = end;
            end += Long.bitCount(word);
            // Writing past the word's last document is cheaper than a loop whose end the processor cannot predict.
            do {
                for (int k = 0; k < 4; k++) {
                    docs[next++] = base + Long.numberOfTrailingZeros(word);
                    word &= word - 1;
                }
            } while (word != 0);
        }
        out.setLength(end);
    }
}
