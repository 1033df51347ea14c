package io.sluice.search.column;

import io.sluice.memory.Block;
import io.sluice.memory.OffHeapMemory;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.Arrays;
import java.util.Objects;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Unsigned codes of one width in bits. Counting is bound by the bytes that it reads, so they are packed with no gaps. They
 * are outside the heap, in <i>slabs</i> of short pages. A changed copy shares the slabs, and has a block of its own for each page that differs.
 * Positions that come as an array are ascending.
 */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing is read after a throw, and a finally would stop inlining.
final class Packed {
    private static final int PAGE_SHIFT = 12;
    private static final int PAGE_SIZE = 1 << PAGE_SHIFT;
    private static final int PAGE_WORDS = PAGE_SIZE / Long.SIZE;
    private static final int PAGES_A_SLAB = 64;

    /** The processor fetches ahead only within a run of addresses, so a slab is put together again before more pages lie apart. */
    private static final int PAGES_A_PAGE_APART = 4;

    /** Whether to read whole lines is decided for so many codes at once. */
    private static final int RUN_SIZE = 1 << 15;

    private static final int LINE_BYTES = 64;
    private static final int MAX_LINES_PER_READ = 4;
    private static final int MAX_READS_PER_LINE = 8;
    private static final int CODES_AT_ONCE = 256;

    private final Block[] slabs;
    private final @Nullable Block[] changedPages;

    /** Of each page. */
    private final long[] addresses;

    private final int length;
    private final int bits;

    /** The highest code that fits. */
    final long mask;

    private Packed(Block[] slabs, @Nullable Block[] changedPages, long[] addresses, int length, int bits) {
        this.slabs = slabs;
        this.changedPages = changedPages;
        this.addresses = addresses;
        this.length = length;
        this.bits = bits;
        this.mask = -1L >>> -bits;
    }

    static Packed zeros(OffHeapMemory memory, int size, long highestCode) {
        int pages = Math.ceilDiv(size, PAGE_SIZE);
        Block[] slabs = new Block[Math.ceilDiv(pages, PAGES_A_SLAB)];
        Packed packed = new Packed(slabs, new Block[pages], new long[pages], size, bitsFor(highestCode));
        for (int slab = 0; slab < slabs.length; slab++) packed.renewSlab(memory, slab);
        return packed;
    }

    private int endOfSlab(int slab) {
        return Math.min(addresses.length, (slab + 1) * PAGES_A_SLAB);
    }

    /** Of the codes from one page up to another. */
    private long bytesOf(int firstPage, int endPage) {
        long codes = Math.min(length, (long) endPage * PAGE_SIZE) - (long) firstPage * PAGE_SIZE;
        return Math.ceilDiv(codes, Long.SIZE) * Long.BYTES * bits;
    }

    private void renewSlab(OffHeapMemory memory, int slab) {
        int first = slab * PAGES_A_SLAB;
        Block block = memory.allocate(bytesOf(first, endOfSlab(slab)) + CodeLanes.PADDING_BYTES);
        for (int page = first; page < endOfSlab(slab); page++) {
            move(page, block, bytesOf(first, page));
            changedPages[page] = null;
        }
        slabs[slab] = block;
    }

    private void renewPage(OffHeapMemory memory, int page) {
        Block block = memory.allocate(bytesOf(page, page + 1) + CodeLanes.PADDING_BYTES);
        move(page, block, 0);
        changedPages[page] = block;
    }

    private void move(int page, Block block, long offset) {
        long bytes = bytesOf(page, page + 1);
        long address = block.address(offset, bytes + CodeLanes.PADDING_BYTES);
        if (addresses[page] != 0) MemorySegment.copy(Block.MEMORY, addresses[page], Block.MEMORY, address, bytes);
        addresses[page] = address;
    }

    /** One read of eight bytes must hold a code, wherever in a byte it begins. */
    private static int bitsFor(long highestCode) {
        int bits = Long.SIZE - Long.numberOfLeadingZeros(highestCode | 1);
        return bits > Long.SIZE - Byte.SIZE ? Long.SIZE : bits;
    }

    static long bytesFor(long size, long highestCode) {
        return size * bitsFor(highestCode) / Byte.SIZE;
    }

    long offHeapBytes() {
        return bytesOf(0, addresses.length) + changedCount() * bytesOf(0, 1) + blockCount() * CodeLanes.PADDING_BYTES;
    }

    long heapBytes() {
        return 2L * Long.BYTES * addresses.length + blockCount() * Block.HEAP_BYTES;
    }

    private long blockCount() {
        return (long) slabs.length + changedCount();
    }

    private int changedCount() {
        int count = 0;
        for (Block page : changedPages) count += page == null ? 0 : 1;
        return count;
    }

    /** A copy in which these positions may be {@link #set}. */
    Packed copyToChange(OffHeapMemory memory, int[] positions) {
        Packed copy = new Packed(slabs.clone(), changedPages.clone(), addresses.clone(), length, bits);
        long[] pagesBySlab = new long[slabs.length];
        for (int position : positions) pagesBySlab[position / PAGE_SIZE / PAGES_A_SLAB] |= 1L << (position / PAGE_SIZE);
        for (int slab = 0; slab < slabs.length; slab++) {
            int first = slab * PAGES_A_SLAB;
            long apart = pagesBySlab[slab];
            if (apart == 0) continue;
            for (int page = first; page < endOfSlab(slab); page++) apart |= changedPages[page] == null ? 0 : 1L << page;
            if (PAGES_A_PAGE_APART * Long.bitCount(apart) >= endOfSlab(slab) - first) {
                copy.renewSlab(memory, slab);
                continue;
            }
            for (long rest = pagesBySlab[slab]; rest != 0; rest &= rest - 1)
                copy.renewPage(memory, first + Long.numberOfTrailingZeros(rest));
        }
        Reference.reachabilityFence(this);
        return copy;
    }

    /** Only before other threads can see it. */
    void set(int position, long code) {
        long address = addressOf(Objects.checkIndex(position, length));
        int shift = (position * bits) & 7;
        long others = Block.MEMORY.get(Block.LONG, address) & ~(mask << shift);
        Block.MEMORY.set(Block.LONG, address, others | code << shift);
        Reference.reachabilityFence(this);
    }

    long get(int position) {
        long code = (Block.MEMORY.get(Block.LONG, addressOf(position)) >>> ((position * bits) & 7)) & mask;
        Reference.reachabilityFence(this);
        return code;
    }

    private long addressOf(int position) {
        return addresses[position >>> PAGE_SHIFT] + (((position & (PAGE_SIZE - 1)) * bits) >>> 3);
    }

    /**
     * Returns where the positions leave the run of the one at {@code from}. Memory delivers a run of lines several times faster than
     * scattered ones, so it reads them all first, unless the positions are very few, or so many that they are a run themselves.
     */
    private int fetchRun(int[] positions, int from, int size) {
        int lastOfRun = positions[from] | (RUN_SIZE - 1);
        int found = positions[size - 1] <= lastOfRun ? size - 1 : Arrays.binarySearch(positions, from, size, lastOfRun);
        int to = found >= 0 ? found + 1 : ~found;
        int last = positions[to - 1];
        int lines = (last - positions[from]) * bits / (LINE_BYTES * Byte.SIZE);
        if (lines > (to - from) * MAX_LINES_PER_READ || lines * MAX_READS_PER_LINE < to - from) return to;
        long seen = 0;
        for (int first = positions[from]; first <= last; first = (first | (PAGE_SIZE - 1)) + 1)
            seen ^= fetchLines(
                    addressOf(first),
                    (Math.min(last, first | (PAGE_SIZE - 1)) - first) * bits / (LINE_BYTES * Byte.SIZE) + 1);
        Reference.reachabilityFence(this);
        DocLanes.use(seen);
        return to;
    }

    private static long fetchLines(long address, int lines) {
        long seen = 0;
        for (int line = 0; line < lines; line++)
            seen ^= Block.MEMORY.get(Block.LONG, address + (long) LINE_BYTES * line);
        return seen;
    }

    /** The last window may reach past the last code. */
    private static int wordsInUse(FixedBitSet window) {
        return FixedBitSet.bits2words(window.prevSetBit(window.length() - 1) + 1);
    }

    /** Where a window that begins at {@code first} leaves the page of that word. */
    private static int endOfPage(int first, int word, int words) {
        return Math.min(words, word + PAGE_WORDS - (first / Long.SIZE + word) % PAGE_WORDS);
    }

    /** The codes of a batch that is a window. Null if they must be read one by one. */
    int @Nullable [] unpacked(MatchBatch batch) {
        FixedBitSet window = batch.window();
        int first = batch.firstOfWindow();
        if (window == null || !CodeLanes.suits(bits)) return null;
        int[] codes = batch.narrowCodes();
        int words = wordsInUse(window);
        for (int word = 0, size = 0, end; word < words; word = end) {
            end = endOfPage(first, word, words);
            size = CodeLanes.gather(
                    addressOf(first + word * Long.SIZE), bits, window.getBits(), word, end, codes, size);
        }
        Reference.reachabilityFence(this);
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
            gatherScattered(positions, 0, size, codes);
            return;
        }
        for (int from = 0, to; from < size; from = to) {
            to = fetchRun(positions, from, size);
            gatherFetched(positions, from, to, codes, 0);
        }
    }

    /** Each code goes so far before its position's place. */
    private void gatherFetched(int[] positions, int from, int to, long[] codes, int back) {
        for (int i = from; i < to; i++) codes[i - back] = get(positions[i]);
    }

    /** Work that waits for a read takes the processor's room for further reads, so the reads have a loop of their own. */
    private void gatherScattered(int[] positions, int from, int to, long[] codes) {
        for (int i = from; i < to; i++) codes[i - from] = Block.MEMORY.get(Block.LONG, addressOf(positions[i]));
        Reference.reachabilityFence(this);
        for (int i = from; i < to; i++) codes[i - from] = (codes[i - from] >>> ((positions[i] * bits) & 7)) & mask;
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
            to = fetchRun(positions, from, size);
            count(positions, from, to, counts);
        }
    }

    private void count(int[] positions, int from, int to, int[] counts) {
        for (int i = from; i < to; i++) counts[(int) get(positions[i])]++;
    }

    /** Keeps the positions whose code is from {@code least} to {@code least + span}, and returns how many they are. */
    int keep(int[] positions, int size, long least, long span) {
        boolean scattered = areScattered(positions, size);
        long[] codes = new long[Math.min(size, CODES_AT_ONCE)];
        long[] marks = new long[FixedBitSet.bits2words(size)];
        for (int from = 0, fetched = 0; from < size; from += CODES_AT_ONCE) {
            int to = Math.min(size, from + CODES_AT_ONCE);
            while (!scattered && fetched < to) fetched = fetchRun(positions, fetched, size);
            if (scattered) gatherScattered(positions, from, to, codes);
            else gatherFetched(positions, from, to, codes, from);
            for (int first = 0; first < to - from; first += Long.SIZE) {
                long word = 0;
                for (int i = Math.min(to - from, first + Long.SIZE) - 1; i >= first; i--)
                    word = (word << 1) | oneIfAtMost(codes[i] - least, span);
                marks[(from + first) / Long.SIZE] = word;
            }
        }
        return DocLanes.keep(positions, 0, size, marks, true);
    }

    /** Both are unsigned. Codes come in no order, so a branch could not be predicted. */
    private static int oneIfAtMost(long value, long most) {
        return (int) (((most | ~value) & ((most ^ value) | ~(most - value))) >>> 63);
    }

    /** As {@link #keep(int[], int, long, long)}, for a window that begins at a whole word. If it returns false, it has done nothing. */
    boolean keep(FixedBitSet window, int first, long least, long span) {
        if (!CodeLanes.suits(bits)) return false;
        int words = wordsInUse(window);
        for (int word = 0, end; word < words; word = end) {
            end = endOfPage(first, word, words);
            CodeLanes.keep(
                    addressOf(first + word * Long.SIZE), bits, window.getBits(), word, end, (int) least, (int) span);
        }
        Reference.reachabilityFence(this);
        return true;
    }
}
