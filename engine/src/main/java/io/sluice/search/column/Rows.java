package io.sluice.search.column;

import io.sluice.memory.Block;
import io.sluice.memory.OffHeapMemory;
import java.lang.ref.Reference;
import java.util.List;

/** The same number of bits for each document of a segment. A field is named by its first bit, the <i>shift</i>. */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing is read after a throw, and a finally would stop inlining.
abstract sealed class Rows {
    static final int MOST_BITS = 2 * Long.SIZE;

    /** A batch knows each word that it has read of them by one of these, so as not to keep them alive. */
    volatile List<Object> names = newNames();

    private static List<Object> newNames() {
        return List.of(new Object(), new Object());
    }

    /** Call it after adding to rows that are in use, so that batches read them again. */
    final void onChanged() {
        names = newNames();
    }

    static Rows zeros(OffHeapMemory memory, int docs, int bits) {
        return bits > Long.SIZE
                ? new Wide(memory.allocate((long) Wide.ROW_BYTES * docs))
                : new Narrow(Packed.zeros(memory, docs, -1L >>> -bits));
    }

    /** Lists the batch's documents whose word has that bit, and returns how many they are. */
    static int listFlagged(long[] words, MatchBatch batch, int bit, int[] flagged) {
        int[] docs = batch.docs();
        int size = batch.size();
        int count = 0;
        // Few have it.
        for (int i = RowLanes.nextWith(words, 0, size, bit); i < size; i = RowLanes.nextWith(words, i + 1, size, bit))
            flagged[count++] = docs[i];
        return count;
    }

    /** Outside the heap. */
    abstract long bytes();

    /** Above the field are those that follow it. */
    abstract long get(int doc, int shift);

    /** Sets the value's bits. One thread at a time may, and a reader meanwhile sees the row's other bits unchanged. */
    abstract void add(int doc, int shift, long value);

    /** For each document, a word that has the field {@linkplain #offsetOf somewhere}. It is good until the batch reads another field. */
    abstract long[] gather(MatchBatch batch, int shift, int width);

    abstract int offsetOf(int shift, int width);

    private static final class Narrow extends Rows {
        private final Packed codes;

        Narrow(Packed codes) {
            this.codes = codes;
        }

        @Override
        long bytes() {
            return codes.offHeapBytes();
        }

        @Override
        long get(int doc, int shift) {
            return codes.get(doc) >>> shift;
        }

        @Override
        void add(int doc, int shift, long value) {
            codes.set(doc, codes.get(doc) | value << shift);
        }

        @Override
        long[] gather(MatchBatch batch, int shift, int width) {
            Object name = names.getFirst();
            long[] known = batch.rowsRead().find(name);
            return known != null ? known : codes.gather(batch, batch.rowsRead().roomFor(name));
        }

        @Override
        int offsetOf(int shift, int width) {
            return shift;
        }
    }

    /** Two words for each document, in one block: with no page to look up, more reads are under way at once. */
    private static final class Wide extends Rows {
        private static final int ROW_BYTES = 2 * Long.BYTES;

        private final Block words;

        private Wide(Block words) {
            this.words = words;
        }

        @Override
        long bytes() {
            return words.bytes();
        }

        @Override
        long get(int doc, int shift) {
            long at = (long) ROW_BYTES * doc;
            long high = words.getLong(at + Long.BYTES);
            return shift >= Long.SIZE ? high >>> shift : words.getLong(at) >>> shift | high << 1 << ~shift;
        }

        @Override
        void add(int doc, int shift, long value) {
            long at = (long) ROW_BYTES * doc + (long) Long.BYTES * (shift / Long.SIZE);
            words.setLong(at, words.getLong(at) | value << shift);
            if (shift < Long.SIZE)
                words.setLong(at + Long.BYTES, words.getLong(at + Long.BYTES) | value >>> 1 >>> ~shift);
        }

        @Override
        long[] gather(MatchBatch batch, int shift, int width) {
            List<Object> both = names;
            RowsRead read = batch.rowsRead();
            long[] low = read.find(both.get(0));
            long[] high = read.find(both.get(1));
            if (low == null || high == null) {
                low = read.roomFor(both.get(0));
                high = read.roomFor(both.get(1));
                gather(words, batch.docs(), batch.size(), low, high);
            }
            if (!straddles(shift, width)) return shift < Long.SIZE ? low : high;
            return join(low, high, batch.size(), shift, read.spare());
        }

        /** The less a loop does for each read, the more of them are under way at once. The second loop finds the rows in the cache. */
        private static void gather(Block words, int[] docs, int size, long[] low, long[] high) {
            if (size == 0) return;
            int last = 0;
            for (int i = 0; i < size; i++) last = Math.max(last, docs[i] & Integer.MAX_VALUE);
            long first = words.address(0, ROW_BYTES * (last + 1L));
            gather(first, docs, size, low);
            gather(first + Long.BYTES, docs, size, high);
            Reference.reachabilityFence(words);
        }

        private static void gather(long first, int[] docs, int size, long[] found) {
            for (int i = 0; i < size; i++)
                found[i] = Block.MEMORY.get(Block.LONG, first + (long) ROW_BYTES * (docs[i] & Integer.MAX_VALUE));
        }

        private static long[] join(long[] low, long[] high, int size, int shift, long[] joined) {
            int rest = Long.SIZE - shift;
            for (int i = 0; i < size; i++) joined[i] = low[i] >>> shift | high[i] << rest;
            return joined;
        }

        private static boolean straddles(int shift, int width) {
            return shift < Long.SIZE && shift + width > Long.SIZE;
        }

        @Override
        int offsetOf(int shift, int width) {
            return straddles(shift, width) ? 0 : shift % Long.SIZE;
        }
    }
}
