package io.sluice.index.draft;

import java.util.Arrays;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/** Numbers one field's terms as they come. Most are short, and are found with one read, since their key is their bytes. */
final class DraftTerms {
    private static final int NUMBER_BITS = 21;
    private static final int LONGEST_IN_A_KEY = 7;

    /** A round of sorting packs this many bytes of a term, their count and its number in a long. */
    private static final int BYTES_A_ROUND = 5;

    /** Its slots in a table that is a quarter full, and its start. */
    private static final int BYTES_FOR_A_TERM = 56;

    /** It differs from run to run, so that no input can be made to collide. */
    private static final long SCATTER = (0x9E3779B97F4A7C15L * (2L * StringHelper.GOOD_FAST_HASH_SEED + 1)) | 1;

    /** Zero in a free slot. */
    private long[] keys = new long[8];

    private int[] numbers = new int[8];
    private int[] starts = new int[8];

    /** A long can be read at any place in a term. */
    private byte[] bytes = new byte[32];

    private int size;

    int size() {
        return size;
    }

    long heapBytes() {
        return (long) size * BYTES_FOR_A_TERM + bytes.length;
    }

    int numberOf(BytesRef term) {
        long key = keyOf(term);
        int slot = slotOf(key);
        for (long found; (found = keys[slot]) != 0; slot = (slot + 1) & (keys.length - 1)) {
            if (found == key && (term.length <= LONGEST_IN_A_KEY || isAt(numbers[slot], term))) return numbers[slot];
        }
        return add(term, key, slot);
    }

    /** Its top byte is 1 more than a short term's length. A longer term has a hash, and the sign bit. */
    private static long keyOf(BytesRef term) {
        int length = term.length;
        if (length > LONGEST_IN_A_KEY) {
            long hash = length;
            int last = term.offset + length - Long.BYTES;
            for (int at = term.offset; at < last; at += Long.BYTES) hash = mixed(hash + longAt(term.bytes, at));
            return mixed(hash + longAt(term.bytes, last)) | Long.MIN_VALUE;
        }
        long key = (length + 1L) << 56;
        if (term.offset + Long.BYTES <= term.bytes.length)
            return key | (longAt(term.bytes, term.offset) & ((1L << (Byte.SIZE * length)) - 1));
        for (int i = 0; i < length; i++) key |= (term.bytes[term.offset + i] & 0xFFL) << (Byte.SIZE * i);
        return key;
    }

    private static long longAt(byte[] bytes, int at) {
        return (long) BitUtil.VH_LE_LONG.get(bytes, at);
    }

    private static long mixed(long value) {
        return (value * SCATTER) ^ Math.multiplyHigh(value, SCATTER);
    }

    private int slotOf(long key) {
        return (int) ((mixed(key) * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(keys.length - 1L));
    }

    private boolean isAt(int number, BytesRef term) {
        return Arrays.equals(
                bytes, starts[number], starts[number + 1], term.bytes, term.offset, term.offset + term.length);
    }

    private int add(BytesRef term, long key, int slot) {
        if (term.length > IndexWriter.MAX_TERM_LENGTH || size == 1 << NUMBER_BITS)
            throw new IllegalArgumentException("a draft has no room for this term");
        int start = starts[size];
        bytes = ArrayUtil.grow(bytes, Math.addExact(start, term.length + Long.BYTES));
        System.arraycopy(term.bytes, term.offset, bytes, start, term.length);
        starts[size + 1] = start + term.length;
        keys[slot] = key;
        numbers[slot] = size++;
        if (2 * size == keys.length) grow();
        return size - 1;
    }

    private void grow() {
        long[] oldKeys = keys;
        int[] oldNumbers = numbers;
        keys = new long[2 * oldKeys.length];
        numbers = new int[keys.length];
        starts = Arrays.copyOf(starts, oldKeys.length + 1);
        for (int old = 0; old < oldKeys.length; old++) {
            if (oldKeys[old] == 0) continue;
            int slot = slotOf(oldKeys[old]);
            while (keys[slot] != 0) slot = (slot + 1) & (keys.length - 1);
            keys[slot] = oldKeys[old];
            numbers[slot] = oldNumbers[old];
        }
    }

    /** Points {@code into} at the term. */
    BytesRef read(int number, BytesRef into) {
        into.bytes = bytes;
        into.offset = starts[number];
        into.length = starts[number + 1] - starts[number];
        return into;
    }

    /** The terms' numbers, in the order of their bytes. */
    int[] inOrder() {
        long[] packed = new long[size];
        Arrays.setAll(packed, number -> number);
        // Each three are the start and end of terms that tie so far, and the bytes that they share.
        int[] ties = {0, size, 0};
        for (int left = ties.length; left > 0; ) {
            int shared = ties[--left];
            int end = ties[--left];
            int start = ties[--left];
            for (int i = start; i < end; i++) packed[i] = packedFrom(numberIn(packed[i]), shared);
            Arrays.sort(packed, start, end);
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
        return (head | ((long) count << NUMBER_BITS) | number) ^ Long.MIN_VALUE;
    }

    private static int numberIn(long packed) {
        return (int) packed & ((1 << NUMBER_BITS) - 1);
    }
}
