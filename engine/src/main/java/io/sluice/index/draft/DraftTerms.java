package io.sluice.index.draft;

import io.sluice.index.document.TokenList;
import java.util.Arrays;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/** Numbers one field's terms as they come. Most are short, and are found with one read, since their slot holds their bytes. */
final class DraftTerms {
    private static final int NUMBER_BITS = 21;
    private static final int LONGEST_IN_A_SLOT = 12;
    private static final int LENGTH_BITS = 4;
    private static final int MOST_IN_THE_CACHE = 256;

    /** A round of sorting packs this many bytes of a term, their count and its number in a long. */
    private static final int BYTES_A_ROUND = 5;

    /** It differs from run to run, so that no input can be made to collide. */
    private static final long SCATTER = (0x9E3779B97F4A7C15L * (2L * StringHelper.GOOD_FAST_HASH_SEED + 1)) | 1;

    /**
     * A slot is two longs: a short term's first eight bytes or a long one's hash, and then the other bytes, 1 more than the length, and the
     * number. The second is zero in a free slot.
     */
    private long[] slots = new long[16];

    private int[] starts = new int[8];

    /** A long can be read at any place in a term. */
    private byte[] bytes = new byte[32];

    private int size;
    private final Growth growth;

    DraftTerms(Growth growth) {
        this.growth = growth;
    }

    int size() {
        return size;
    }

    int numberOf(BytesRef term) {
        return numberOf(term, headOf(term), tailOf(term));
    }

    /**
     * Leaves the numbers of some tokens in the batch. The table is larger than a core's cache, so it reads all their slots first, in a
     * loop with no branch, and the waits for memory overlap.
     */
    void number(TokenList tokens, int from, int count, TokenBatch batch) {
        BytesRef term = new BytesRef();
        for (int i = 0; i < count; i++) {
            tokens.term(from + i, term);
            batch.heads[i] = headOf(term);
            batch.tails[i] = tailOf(term);
        }
        long fetched = 0;
        for (int i = 0; i < count; i++) fetched += slots[slotOf(batch.heads[i], batch.tails[i]) + 1];
        batch.fetched = fetched;
        for (int i = 0; i < count; i++)
            batch.numbers[i] = numberOf(tokens.term(from + i, term), batch.heads[i], batch.tails[i]);
    }

    /** Where the search for the term would start now. */
    int slotOf(BytesRef term) {
        return slotOf(headOf(term), tailOf(term));
    }

    long read(int slot) {
        return slots[slot + 1];
    }

    /** Whether its table is unlikely to stay in a core's cache. */
    boolean isLarge() {
        return size > MOST_IN_THE_CACHE;
    }

    private static long headOf(BytesRef term) {
        return term.length <= LONGEST_IN_A_SLOT ? bytesAt(term, 0, Math.min(term.length, Long.BYTES)) : hashOf(term);
    }

    private static long tailOf(BytesRef term) {
        if (term.length > LONGEST_IN_A_SLOT) return LONGEST_IN_A_SLOT + 2;
        return bytesAt(term, Long.BYTES, Math.max(0, term.length - Long.BYTES)) << LENGTH_BITS | (term.length + 1);
    }

    private int numberOf(BytesRef term, long head, long tail) {
        boolean isShort = term.length <= LONGEST_IN_A_SLOT;
        int slot = slotOf(head, tail);
        for (long found; (found = slots[slot + 1]) != 0; slot = (slot + 2) & (slots.length - 1)) {
            if (slots[slot] == head && found >>> NUMBER_BITS == tail && (isShort || isAt(numberIn(found), term)))
                return numberIn(found);
        }
        return add(term, head, tail, slot);
    }

    /** At most eight, the first lowest. */
    private static long bytesAt(BytesRef term, int from, int count) {
        int at = term.offset + from;
        // In two shifts, since one of 64 would do nothing.
        if (at + Long.BYTES <= term.bytes.length) return longAt(term.bytes, at) & ~(-1L << (4 * count) << (4 * count));
        long read = 0;
        for (int i = 0; i < count; i++) read |= (term.bytes[at + i] & 0xFFL) << (Byte.SIZE * i);
        return read;
    }

    private static long hashOf(BytesRef term) {
        long hash = term.length;
        int last = term.offset + term.length - Long.BYTES;
        for (int at = term.offset; at < last; at += Long.BYTES) hash = mixed(hash + longAt(term.bytes, at));
        return mixed(hash + longAt(term.bytes, last));
    }

    private static long longAt(byte[] bytes, int at) {
        return (long) BitUtil.VH_LE_LONG.get(bytes, at);
    }

    private static long mixed(long value) {
        return (value * SCATTER) ^ Math.multiplyHigh(value, SCATTER);
    }

    private int slotOf(long head, long tail) {
        return (int) (((mixed(head) + tail) * SCATTER) >>> Long.numberOfLeadingZeros(slots.length - 1L)) & ~1;
    }

    private boolean isAt(int number, BytesRef term) {
        return Arrays.equals(
                bytes, starts[number], starts[number + 1], term.bytes, term.offset, term.offset + term.length);
    }

    private int add(BytesRef term, long head, long tail, int slot) {
        if (term.length > IndexWriter.MAX_TERM_LENGTH || size == 1 << NUMBER_BITS)
            throw new IllegalArgumentException("a draft has no room for this term");
        int start = starts[size];
        int needed = Math.addExact(start, term.length + Long.BYTES);
        if (needed > bytes.length) {
            growth.bytes -= bytes.length;
            bytes = ArrayUtil.grow(bytes, Math.addExact(needed, start / 2));
            growth.bytes += bytes.length;
        }
        System.arraycopy(term.bytes, term.offset, bytes, start, term.length);
        starts[size + 1] = start + term.length;
        slots[slot] = head;
        slots[slot + 1] = tail << NUMBER_BITS | size++;
        if (4 * size == slots.length) grow();
        return size - 1;
    }

    private void grow() {
        long[] old = slots;
        growth.bytes += (long) Long.BYTES * old.length + (long) Integer.BYTES * size;
        slots = new long[2 * old.length];
        starts = Arrays.copyOf(starts, 2 * size + 1);
        for (int from = 0; from < old.length; from += 2) {
            if (old[from + 1] == 0) continue;
            int slot = slotOf(old[from], old[from + 1] >>> NUMBER_BITS);
            while (slots[slot + 1] != 0) slot = (slot + 2) & (slots.length - 1);
            slots[slot] = old[from];
            slots[slot + 1] = old[from + 1];
        }
    }

    /** The terms with these numbers, side by side. Reading them one by one in that order would wait for memory twice for each. */
    TokenList gathered(int[] numbers) {
        int[] places = new int[2 * numbers.length];
        int total = 0;
        for (int i = 0; i < numbers.length; i++) {
            places[2 * i] = starts[numbers[i]];
            places[2 * i + 1] = starts[numbers[i] + 1];
            total += places[2 * i + 1] - places[2 * i];
        }
        TokenList list = new TokenList(numbers.length, total);
        BytesRef term = new BytesRef(bytes);
        for (int i = 0; i < numbers.length; i++) {
            term.offset = places[2 * i];
            term.length = places[2 * i + 1] - term.offset;
            list.add(term, 1);
        }
        return list;
    }

    /** Points {@code into} at the term. */
    BytesRef read(int number, BytesRef into) {
        into.bytes = bytes;
        into.offset = starts[number];
        into.length = starts[number + 1] - starts[number];
        return into;
    }

    /** The terms' numbers, in the order of their bytes. */
    int[] inOrder(RadixSort sort) {
        long[] packed = new long[size];
        Arrays.setAll(packed, number -> number);
        // Each three are the start and end of terms that tie so far, and the bytes that they share.
        int[] ties = {0, size, 0};
        for (int left = ties.length; left > 0; ) {
            int shared = ties[--left];
            int end = ties[--left];
            int start = ties[--left];
            for (int i = start; i < end; i++) packed[i] = packedFrom(numberIn(packed[i]), shared);
            sort.sort(packed, start, end, NUMBER_BITS);
            for (int from = start, to = start + 1; from < end; from = to++) {
                while (to < end && packed[to] >> NUMBER_BITS == packed[from] >> NUMBER_BITS) to++;
                if (to - from == 1) continue;
                ties = ArrayUtil.grow(ties, left + 3);
                ties[left++] = from;
                ties[left++] = to;
                ties[left++] = shared + BYTES_A_ROUND;
            }
        }
        int[] ordered = new int[size];
        Arrays.setAll(ordered, i -> numberIn(packed[i]));
        return ordered;
    }

    /** The count puts a term that ends here before one that goes on with zeros. */
    private long packedFrom(int number, int offset) {
        int at = starts[number] + offset;
        int count = Math.min(BYTES_A_ROUND, starts[number + 1] - at);
        long head = Long.reverseBytes(longAt(bytes, at) & ((1L << (Byte.SIZE * count)) - 1));
        return head | ((long) count << NUMBER_BITS) | number;
    }

    private static int numberIn(long packed) {
        return (int) packed & ((1 << NUMBER_BITS) - 1);
    }
}
