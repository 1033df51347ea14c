package io.sluice.search.term;

import io.sluice.memory.OffHeapMemory;
import io.sluice.search.column.DocLanes;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A term's documents in one segment, decoded into memory, deleted ones included. A common term is a bit for each document, and any
 * other a list. Immutable.
 */
public final class HeldDocs {
    /** From here bits take at most four times the list's memory, and answer in half its time. */
    private static final int DOCS_A_POSTING_OF_BITS = 64;

    private static final int OVERHEAD_BYTES = 48;
    private static final FixedBitSet NO_BITS = new FixedBitSet(0);

    private final @Nullable PostingList list;

    /** Empty if there is a list. */
    private final FixedBitSet bits;

    private HeldDocs(@Nullable PostingList list, FixedBitSet bits) {
        this.list = list;
        this.bits = bits;
    }

    static HeldDocs of(FixedBitSet bits) {
        return new HeldDocs(null, bits);
    }

    static HeldDocs read(OffHeapMemory memory, PostingsEnum postings, int docFreq, int maxDoc) throws IOException {
        if (!isCommon(docFreq, maxDoc))
            return new HeldDocs(new PostingList(memory, postings, docFreq, maxDoc), NO_BITS);
        FixedBitSet bits = new FixedBitSet(maxDoc);
        bits.or(postings);
        return of(bits);
    }

    private static boolean isCommon(int docFreq, int maxDoc) {
        return docFreq >= maxDoc / Thresholds.size(DOCS_A_POSTING_OF_BITS, 8);
    }

    /** Of either kind of memory. */
    static long bytesFor(int docFreq, int maxDoc) {
        return isCommon(docFreq, maxDoc) ? maxDoc / Byte.SIZE : PostingList.bytesFor(docFreq, maxDoc);
    }

    Footprint footprint() {
        return list == null
                ? new Footprint(OVERHEAD_BYTES + bits.length() / Byte.SIZE, 0)
                : new Footprint(OVERHEAD_BYTES + PostingList.HEAP_BYTES, list.offHeapBytes());
    }

    /** Null if it is a list. They must not be changed. */
    public @Nullable FixedBitSet bits() {
        return list == null ? bits : null;
    }

    @Nullable
    PostingList list() {
        return list;
    }

    PostingList asList(OffHeapMemory memory, int docFreq) throws IOException {
        return list != null ? list : new PostingList(memory, new BitSetIterator(bits, docFreq), docFreq, bits.length());
    }

    public boolean has(int doc) {
        return list == null ? bits.get(doc) : list.has(doc);
    }

    /** They are ascending. */
    boolean hasAny(int[] docs, int size) {
        long[] marks = PostingsBuffer.ofThisThread().noMarks(size);
        mark(docs, size, marks);
        for (int i = 0; i < FixedBitSet.bits2words(size); i++) {
            if (marks[i] != 0) return true;
        }
        return false;
    }

    /** Keeps the ascending documents that have the term, or those that lack it, and returns how many they are. */
    public int sift(int[] docs, int size, boolean wanted) {
        long[] marks = PostingsBuffer.ofThisThread().noMarks(size);
        mark(docs, size, marks);
        return DocLanes.keep(docs, 0, size, marks, wanted);
    }

    /** Adds the {@linkplain DocLanes marks} of the ascending documents that have the term. */
    public void mark(int[] docs, int size, long[] marks) {
        if (list == null) {
            DocLanes.markSet(bits.getBits(), docs, size, marks);
            return;
        }
        PostingsBuffer found = PostingsBuffer.ofThisThread();
        for (int from = 0; from < size; from += PostingsBuffer.SIZE) {
            int count = list.intersect(docs, from, Math.min(size, from + PostingsBuffer.SIZE), found);
            for (int i = 0; i < count; i++) marks[found.owners[i] >>> 6] |= 1L << found.owners[i];
        }
    }

    /** Appends those from one document up to another. */
    public void list(int from, int to, IntsRefBuilder out) {
        if (list == null) listBits(bits.getBits(), from, to, out);
        else list.list(list.placeOf(from), list.placeOf(to), out);
    }

    /** Adds them to a window that begins at {@code from}. Returns a document that is not after the next. */
    public int addTo(FixedBitSet window, int from, int to) {
        if (list == null) {
            FixedBitSet.orRange(bits, from, window, 0, to - from);
            return to;
        }
        return list.addTo(window, from, to);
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
