package io.sluice.search.term;

import io.sluice.memory.OffHeapMemory;
import io.sluice.search.column.DocLanes;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A term's documents in one segment, decoded into memory, deleted ones included. A common term is a bit for each document, a rare one
 * a {@link ShortList}, and any other a {@link PostingList}. Immutable.
 */
public final class HeldDocs {
    /** From here bits take at most four times the list's memory, and answer in half its time. */
    private static final int DOCS_A_POSTING_OF_BITS = 64;

    /** Their array takes about as much of the heap as a list's objects would. */
    private static final int MOST_OF_A_SHORT_LIST = 96;

    private static final int OVERHEAD_BYTES = 48;
    private static final int[] NONE = {};

    // It has one of the three.
    private final @Nullable FixedBitSet bits;
    private final @Nullable PostingList list;
    private final int[] few;

    private HeldDocs(@Nullable FixedBitSet bits, @Nullable PostingList list, int[] few) {
        this.bits = bits;
        this.list = list;
        this.few = few;
    }

    static HeldDocs of(FixedBitSet bits) {
        return new HeldDocs(bits, null, NONE);
    }

    static HeldDocs read(OffHeapMemory memory, PostingsEnum postings, int docFreq, int maxDoc) throws IOException {
        if (isCommon(docFreq, maxDoc)) {
            FixedBitSet bits = new FixedBitSet(maxDoc);
            bits.or(postings);
            return of(bits);
        }
        return docFreq <= Thresholds.size(MOST_OF_A_SHORT_LIST, 6)
                ? new HeldDocs(null, null, ShortList.read(postings, docFreq))
                : new HeldDocs(null, new PostingList(memory, postings, docFreq, maxDoc), NONE);
    }

    private static boolean isCommon(int docFreq, int maxDoc) {
        return docFreq >= maxDoc / Thresholds.size(DOCS_A_POSTING_OF_BITS, 8);
    }

    /** Of either kind of memory. */
    static long bytesFor(int docFreq, int maxDoc) {
        return isCommon(docFreq, maxDoc) ? maxDoc / Byte.SIZE : PostingList.bytesFor(docFreq, maxDoc);
    }

    Footprint footprint() {
        if (list != null) return new Footprint(OVERHEAD_BYTES + PostingList.HEAP_BYTES, list.offHeapBytes());
        return new Footprint(
                OVERHEAD_BYTES + (bits != null ? bits.length() / Byte.SIZE : (long) Integer.BYTES * few.length), 0);
    }

    /** Null if it is a list. They must not be changed. */
    public @Nullable FixedBitSet bits() {
        return bits;
    }

    @Nullable
    PostingList list() {
        return list;
    }

    /** For a {@link TermFetch}. */
    long touch() {
        return list != null ? list.offHeapBytes() : bits != null ? bits.getBits().length : few.length;
    }

    boolean isShort() {
        return few.length > 0;
    }

    /** Unless it is short. */
    PostingList asList(OffHeapMemory memory, int docFreq, int maxDoc) throws IOException {
        return list != null
                ? list
                : new PostingList(memory, new BitSetIterator(Objects.requireNonNull(bits), docFreq), docFreq, maxDoc);
    }

    public boolean has(int doc) {
        if (bits != null) return bits.get(doc);
        return list != null ? list.has(doc) : Arrays.binarySearch(few, doc) >= 0;
    }

    /** As {@link PostingList#intersect}, unless it is bits. */
    int intersect(int[] docs, int from, int to, PostingsBuffer found) {
        return list != null ? list.intersect(docs, from, to, found) : ShortList.intersect(few, docs, from, to, found);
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
        if (bits != null) {
            DocLanes.markSet(bits.getBits(), docs, size, marks);
            return;
        }
        PostingsBuffer found = PostingsBuffer.ofThisThread();
        for (int from = 0; from < size; from += PostingsBuffer.SIZE) {
            int count = intersect(docs, from, Math.min(size, from + PostingsBuffer.SIZE), found);
            for (int i = 0; i < count; i++) marks[found.owners[i] >>> 6] |= 1L << found.owners[i];
        }
    }

    /** Appends those from one document up to another. */
    public void list(int from, int to, IntsRefBuilder out) {
        if (bits != null) listBits(bits.getBits(), from, to, out);
        else if (list != null) list.list(list.placeOf(from), list.placeOf(to), out);
        else ShortList.list(few, from, to, out);
    }

    /** Adds them to a window that begins at {@code from}. Returns a document that is not after the next. */
    public int addTo(FixedBitSet window, int from, int to) {
        if (bits != null) {
            FixedBitSet.orRange(bits, from, window, 0, to - from);
            return to;
        }
        return list != null ? list.addTo(window, from, to) : ShortList.addTo(few, window, from, to);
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
