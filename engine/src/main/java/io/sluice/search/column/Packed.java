package io.sluice.search.column;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Unsigned codes of one width in bits. Counting is bound by the bytes that it reads, so they are packed with no gaps. They
 * are in pages, so that a changed copy shares all but a few. Positions that come as an array are ascending.
 */
final class Packed {
    private static final int PAGE_SHIFT = 15;
    private static final int PAGE_SIZE = 1 << PAGE_SHIFT;
    private static final int LINE_BYTES = 64;
    private static final int MAX_LINES_PER_READ = 4;
    private static final int MAX_READS_PER_LINE = 8;
    private static final int CODES_AT_ONCE = 128;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final byte[][] pages;
    private final int bits;

    /** The highest code that fits. */
    final long mask;

    private Packed(byte[][] pages, int bits) {
        this.pages = pages;
        this.bits = bits;
        this.mask = -1L >>> -bits;
    }

    static Packed zeros(int size, long highestCode) {
        int bits = bitsFor(highestCode);
        byte[][] pages = new byte[Math.ceilDiv(size, PAGE_SIZE)][];
        for (int page = 0; page < pages.length; page++) {
            int words = FixedBitSet.bits2words(Math.min(PAGE_SIZE, size - page * PAGE_SIZE));
            pages[page] = new byte[words * Long.BYTES * bits + CodeLanes.PADDING_BYTES];
        }
        return new Packed(pages, bits);
    }

    /** One read of eight bytes must hold a code, wherever in a byte it begins. */
    private static int bitsFor(long highestCode) {
        int bits = Long.SIZE - Long.numberOfLeadingZeros(highestCode | 1);
        return bits > Long.SIZE - Byte.SIZE ? Long.SIZE : bits;
    }

    static long bytesFor(long size, long highestCode) {
        return size * bitsFor(highestCode) / Byte.SIZE;
    }

    long bytes() {
        return Arrays.stream(pages)
                .mapToLong(page -> page.length + 2L * Long.BYTES)
                .sum();
    }

    /** A copy in which these positions may be {@link #set}. */
    @SuppressWarnings("ReferenceEquality")
    Packed copyToChange(int[] positions) {
        byte[][] copy = pages.clone();
        for (int position : positions) {
            int page = position >>> PAGE_SHIFT;
            if (copy[page] == pages[page]) copy[page] = pages[page].clone();
        }
        return new Packed(copy, bits);
    }

    /** Only before other threads can see it. */
    void set(int position, long code) {
        byte[] page = pages[position >>> PAGE_SHIFT];
        int bit = (position & (PAGE_SIZE - 1)) * bits;
        long others = (long) LONGS.get(page, bit >>> 3) & ~(mask << (bit & 7));
        LONGS.set(page, bit >>> 3, others | code << (bit & 7));
    }

    long get(int position) {
        return read(pages[position >>> PAGE_SHIFT], position, bits) & mask;
    }

    private static long read(byte[] page, int position, int bits) {
        int bit = (position & (PAGE_SIZE - 1)) * bits;
        return (long) LONGS.get(page, bit >>> 3) >>> (bit & 7);
    }

    /** Where the positions leave the page of the one at {@code from}. */
    private static int endOfPage(int[] positions, int from, int size) {
        int last = positions[from] | (PAGE_SIZE - 1);
        if (positions[size - 1] <= last) return size;
        int found = Arrays.binarySearch(positions, from, size, last);
        return found >= 0 ? found + 1 : -found - 1;
    }

    /**
     * The page of these positions. Memory delivers a run of lines several times faster than scattered ones, so it reads the whole
     * run first, unless they are very few, or so many that they are a run themselves.
     */
    private byte[] fetched(int[] positions, int from, int to) {
        byte[] page = pages[positions[from] >>> PAGE_SHIFT];
        int first = byteOf(positions[from]);
        int last = byteOf(positions[to - 1]);
        int lines = (last - first) / LINE_BYTES;
        if (lines > (to - from) * MAX_LINES_PER_READ || lines * MAX_READS_PER_LINE < to - from) return page;
        int sum = 0;
        for (int at = first; at <= last; at += LINE_BYTES) sum += page[at];
        // It never is, but the compiler would drop reads that decide nothing.
        if (sum == Integer.MIN_VALUE) throw new AssertionError();
        return page;
    }

    /** Whether {@link CodeLanes} can take a window that begins there. */
    private boolean takesWhole(FixedBitSet window, int first) {
        return CodeLanes.suits(bits) && first % PAGE_SIZE + window.length() <= PAGE_SIZE;
    }

    private int byteOf(int position) {
        return position % PAGE_SIZE * bits / Byte.SIZE;
    }

    /** The last window may reach past the last code. */
    private static int wordsInUse(FixedBitSet window) {
        return FixedBitSet.bits2words(window.prevSetBit(window.length() - 1) + 1);
    }

    /** The codes of a batch that is a window. Null if they must be read one by one. */
    int @Nullable [] unpacked(MatchBatch batch) {
        FixedBitSet window = batch.window();
        int first = batch.firstOfWindow();
        if (window == null || !takesWhole(window, first)) return null;
        int[] codes = batch.narrowCodes();
        CodeLanes.gather(pages[first >>> PAGE_SHIFT], byteOf(first), bits, window.getBits(), wordsInUse(window), codes);
        return codes;
    }

    /** Returns {@link MatchBatch#codes}. */
    long[] gather(MatchBatch batch) {
        return gather(batch, batch.codes());
    }

    long[] gather(MatchBatch batch, long[] codes) {
        int size = batch.size();
        int[] narrow = unpacked(batch);
        if (narrow == null) gather(batch.docs(), size, codes);
        else for (int i = 0; i < size; i++) codes[i] = narrow[i];
        return codes;
    }

    /** Whether no run of lines would be worth reading. One loop over all pages then has the most reads under way at once. */
    private boolean areScattered(int[] positions, int size) {
        return size == 0
                || (long) (positions[size - 1] - positions[0]) * bits / (Byte.SIZE * LINE_BYTES)
                        > (long) size * MAX_LINES_PER_READ;
    }

    void gather(int[] positions, int size, long[] codes) {
        if (areScattered(positions, size)) {
            for (int i = 0; i < size; i++) codes[i] = get(positions[i]);
            return;
        }
        for (int from = 0, to; from < size; from = to) {
            to = endOfPage(positions, from, size);
            gather(fetched(positions, from, to), positions, from, to, codes);
        }
    }

    private void gather(byte[] page, int[] positions, int from, int to, long[] codes) {
        int width = bits;
        long low = mask;
        for (int i = from; i < to; i++) codes[i] = read(page, positions[i], width) & low;
    }

    /** Adds one to the count of each position's code. */
    void count(MatchBatch batch, int[] counts) {
        int size = batch.size();
        int[] narrow = unpacked(batch);
        if (narrow == null) count(batch.docs(), size, counts);
        else for (int i = 0; i < size; i++) counts[narrow[i]]++;
    }

    private void count(int[] positions, int size, int[] counts) {
        for (int from = 0, to; from < size; from = to) {
            to = endOfPage(positions, from, size);
            count(fetched(positions, from, to), positions, from, to, counts);
        }
    }

    private void count(byte[] page, int[] positions, int from, int to, int[] counts) {
        int width = bits;
        int low = (int) mask;
        for (int i = from; i < to; i++) counts[(int) read(page, positions[i], width) & low]++;
    }

    /** Keeps the positions whose code is from {@code least} to {@code least + span}, and returns how many they are. */
    int keep(int[] positions, int size, long least, long span) {
        if (areScattered(positions, size)) return keepScattered(positions, size, least, span);
        int kept = 0;
        for (int from = 0, to; from < size; from = to) {
            to = endOfPage(positions, from, size);
            kept = keep(fetched(positions, from, to), positions, from, to, kept, least, span);
        }
        return kept;
    }

    /** Work that waits for a read takes the processor's room for further reads, so the codes are read in a loop of their own. */
    private int keepScattered(int[] positions, int size, long least, long span) {
        long[] codes = new long[Math.min(size, CODES_AT_ONCE)];
        int kept = 0;
        for (int from = 0; from < size; from += codes.length) {
            int count = Math.min(codes.length, size - from);
            for (int i = 0; i < count; i++) codes[i] = get(positions[from + i]);
            for (int i = 0; i < count; i++) {
                positions[kept] = positions[from + i];
                kept += oneIfAtMost(codes[i] - least, span);
            }
        }
        return kept;
    }

    /** Both are unsigned. Codes come in no order, so a branch could not be predicted. */
    private static int oneIfAtMost(long value, long most) {
        return (int) (((most | ~value) & ((most ^ value) | ~(most - value))) >>> 63);
    }

    /** As {@link #keep(int[], int, long, long)}, for a window that begins at a whole word. If it returns false, it has done nothing. */
    boolean keep(FixedBitSet window, int first, long least, long span) {
        if (!takesWhole(window, first)) return false;
        CodeLanes.keep(
                pages[first >>> PAGE_SHIFT],
                byteOf(first),
                bits,
                window.getBits(),
                wordsInUse(window),
                (int) least,
                (int) span);
        return true;
    }

    private int keep(byte[] page, int[] positions, int from, int to, int kept, long least, long span) {
        int width = bits;
        long low = mask;
        for (int i = from; i < to; i++) {
            int position = positions[i];
            long above = (read(page, position, width) & low) - least;
            positions[kept] = position;
            kept += oneIfAtMost(above, span);
        }
        return kept;
    }
}
