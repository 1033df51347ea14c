package io.sluice.search.column;

import java.util.List;

/** The same number of bits for each document of a segment. A field is named by its first bit, the <i>shift</i>. */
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

    static Rows zeros(int docs, int bits) {
        return bits > Long.SIZE ? new Wide(docs) : new Narrow(Packed.zeros(docs, -1L >>> -bits));
    }

    /** Lists the batch's documents whose word has that bit, and returns how many they are. */
    static int listFlagged(long[] words, MatchBatch batch, int bit, int[] flagged) {
        int[] docs = batch.docs();
        int size = batch.size();
        int count = 0;
        for (int i = 0; i < size; i++) {
            flagged[count] = docs[i];
            count += (int) (words[i] >>> bit) & 1;
        }
        return count;
    }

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
            return codes.bytes();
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

    /** Two words for each document, in one array: with no page to look up, more reads are under way at once. */
    private static final class Wide extends Rows {
        private final long[] words;

        private Wide(int docs) {
            this.words = new long[2 * docs];
        }

        @Override
        long bytes() {
            return (long) Long.BYTES * words.length;
        }

        @Override
        long get(int doc, int shift) {
            long high = words[2 * doc + 1];
            return shift >= Long.SIZE ? high >>> shift : words[2 * doc] >>> shift | high << 1 << ~shift;
        }

        @Override
        void add(int doc, int shift, long value) {
            words[2 * doc + shift / Long.SIZE] |= value << shift;
            if (shift < Long.SIZE) words[2 * doc + 1] |= value >>> 1 >>> ~shift;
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

        private static void gather(long[] words, int[] docs, int size, long[] low, long[] high) {
            for (int i = 0; i < size; i++) {
                int at = 2 * docs[i];
                low[i] = words[at];
                high[i] = words[at + 1];
            }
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
