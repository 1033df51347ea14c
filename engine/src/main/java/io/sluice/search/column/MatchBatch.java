package io.sluice.search.column;

import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Some matches of one segment, in order, so that each step can take them in one tight loop. A thread reuses one batch.
 * Many matches that are close together may stay a window of bits, and are listed only if a step asks for that.
 */
public final class MatchBatch {
    /** Enough to repay starting each loop. */
    private static final int FULL = 2_048;

    private static final int UNROLLED = 8;

    private static final ThreadLocal<MatchBatch> OF_THREAD = ThreadLocal.withInitial(MatchBatch::new);

    private int[] docs = new int[64];
    private int size;
    private @Nullable FixedBitSet window;
    private int firstOfWindow;
    private boolean listed = true;
    private int[] narrowCodes = {};
    private long[] codes = {};
    private double[] numbers = {};
    private @Nullable MatchBatch part;

    private final RowsRead rows = new RowsRead();

    // Whose values are in the numbers, and how many. Several aggregations often read one field.
    private @Nullable String numbersOf;
    private int numberCount;

    /** For counting facets. Its arrays are then already large enough, and in the processor's cache. */
    public static MatchBatch ofThisThread() {
        return OF_THREAD.get();
    }

    public int size() {
        return size;
    }

    /** The array may be longer. */
    public int[] docs() {
        if (!listed && window != null) {
            listed = true;
            size = 0;
            add(window, firstOfWindow);
        }
        return docs;
    }

    public void clear() {
        narrow(0);
    }

    /** Says that only so many of the {@link #docs} are left. */
    public void narrow(int kept) {
        size = kept;
        window = null;
        listed = true;
        rows.forget();
    }

    /** Makes it the first so many of these, which it does not copy. */
    public void borrow(int[] listedDocs, int count) {
        docs = listedDocs;
        narrow(count);
    }

    /** Makes it the documents of a window that begins at a whole word. Nothing may be added, and the bits must not change. */
    public void set(FixedBitSet bits, int first) {
        window = bits;
        firstOfWindow = first;
        listed = false;
        size = bits.cardinality();
        rows.forget();
    }

    @Nullable
    FixedBitSet window() {
        return window;
    }

    int firstOfWindow() {
        return firstOfWindow;
    }

    public boolean isFull() {
        return size >= FULL;
    }

    public void add(int doc) {
        if (size == docs.length) docs = ArrayUtil.growExact(docs, 4 * size);
        docs[size++] = doc;
    }

    /** Adds those from one place on until it is full or they end, and returns how many that is. */
    public int fill(int[] more, int from, int end) {
        int count = Math.clamp(FULL - size, 0, end - from);
        if (size + count > docs.length) docs = ArrayUtil.growExact(docs, Math.min(FULL, 4 * (size + count)));
        System.arraycopy(more, from, docs, size, count);
        size += count;
        return count;
    }

    /** Adds the documents of a window that begins at {@code first}. */
    public void add(FixedBitSet window, int first) {
        add(window.getBits(), 0, window.getBits().length, first, window.cardinality());
    }

    private void add(long[] words, int fromWord, int toWord, int first, int count) {
        int needed = size + count + UNROLLED;
        if (needed > docs.length) docs = ArrayUtil.growExact(docs, 2 * needed);
        int[] out = docs;
        int end = size;
        for (int i = fromWord; i < toWord; i++) {
            long word = words[i];
            int base = first + i * Long.SIZE;
            int at = end;
            end += Long.bitCount(word);
            // Writing past the word's last document is cheaper than a loop whose end the processor cannot predict.
            for (; at < end; at += UNROLLED) {
                for (int k = 0; k < UNROLLED; k++) {
                    out[at + k] = base + Long.numberOfTrailingZeros(word);
                    word &= word - 1;
                }
            }
        }
        size = end;
    }

    /** Sets its documents' bits. */
    public void markIn(FixedBitSet segment) {
        if (window != null) {
            int length = Math.min(window.length(), segment.length() - firstOfWindow);
            FixedBitSet.orRange(window, 0, segment, firstOfWindow, length);
        } else {
            for (int i = 0; i < size; i++) segment.set(docs[i]);
        }
    }

    /** Makes it the next documents whose bits are set, and returns where to go on. {@code from} begins a word. */
    public int takeFrom(FixedBitSet segment, int from) {
        clear();
        long[] words = segment.getBits();
        int end = FixedBitSet.bits2words(segment.length());
        int last = from / Long.SIZE;
        int count = 0;
        while (last < end && count < FULL) count += Long.bitCount(words[last++]);
        add(words, from / Long.SIZE, last, 0, count);
        return last < end ? last * Long.SIZE : segment.length();
    }

    RowsRead rowsRead() {
        return rows.of(size);
    }

    /** Call it before reading numbers for other documents than the last. */
    public void forgetNumbers() {
        numbersOf = null;
    }

    /** How many of the field's values are in the {@link #numbers}, or -1 if they have not been read. */
    public int numbersRead(String field) {
        return field.equals(numbersOf) ? numberCount : -1;
    }

    public void onNumbersRead(String field, int count) {
        numbersOf = field;
        numberCount = count;
    }

    /** An empty one, which the next call of this or {@link #copy} overwrites. */
    MatchBatch part() {
        if (part == null) part = new MatchBatch();
        part.clear();
        return part;
    }

    /** A copy to narrow down, likewise. */
    public MatchBatch copy() {
        MatchBatch copy = part();
        int[] own = docs();
        if (copy.docs.length < size) copy.docs = new int[own.length];
        System.arraycopy(own, 0, copy.docs, 0, size);
        copy.size = size;
        return copy;
    }

    /** Room for a code for each document, which the next reader overwrites. */
    long[] codes() {
        if (codes.length < size) codes = new long[2 * size];
        return codes;
    }

    /** Likewise, and for a vector more. */
    int[] narrowCodes() {
        if (narrowCodes.length < size + Long.SIZE) narrowCodes = new int[2 * size + Long.SIZE];
        return narrowCodes;
    }

    /** Likewise for a number. */
    public double[] numbers() {
        if (numbers.length < size) numbers = new double[2 * size];
        return numbers;
    }
}
