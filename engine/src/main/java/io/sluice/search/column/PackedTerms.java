package io.sluice.search.column;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A field of keywords in one segment's {@link FacetRows}, as their {@link TermIds}. Slots that a document leaves empty hold
 * {@link TermIds#NONE}, and only the first of them counts as a missing value. Keywords are never amended. Immutable.
 */
public final class PackedTerms {
    public static final int SPARE_COUNTS = 16;

    private static final int[] TURNS =
            IntStream.range(0, 2_048).map(i -> i % SPARE_COUNTS).toArray();

    /**
     * The ids that the slots had no room for.
     *
     * @param starts where each document's begin, and the last one's end
     */
    record Spill(Packed starts, Packed ids) {}

    private final Rows rows;
    private final int shift;
    private final int bits;
    private final int slots;
    private final @Nullable Spill spill;
    private final int highestId;
    private final Object dictionary;

    PackedTerms(Rows rows, int shift, int bits, int slots, @Nullable Spill spill, int highestId, Object dictionary) {
        this.rows = rows;
        this.shift = shift;
        this.bits = bits;
        this.slots = slots;
        this.spill = spill;
        this.highestId = highestId;
        this.dictionary = dictionary;
    }

    /** The same in other rows, whose part from that bit on is empty. */
    PackedTerms copyTo(Rows other, int otherShift, int docs) {
        long own = -1L >>> -width();
        for (int doc = 0; doc < docs; doc++) other.add(doc, otherShift, rows.get(doc, shift) & own);
        return new PackedTerms(other, otherShift, bits, slots, spill, highestId, dictionary);
    }

    boolean isOf(TermIds ids) {
        return dictionary.equals(ids.weakly);
    }

    Rows rows() {
        return rows;
    }

    /** In bits. */
    int width() {
        return slots * bits + (spill == null ? 0 : 1);
    }

    /** Apart from the rows. */
    long ownBytes() {
        return spill == null ? 0 : spill.starts().offHeapBytes() + spill.ids().offHeapBytes();
    }

    public int highestId() {
        return highestId;
    }

    private int mask() {
        return -1 >>> -bits;
    }

    /** Adds one to the count of each id of each document. The array ends with {@link #SPARE_COUNTS} zeros. */
    public void count(MatchBatch batch, int[] counts) {
        long[] found = rows.gather(batch, shift, width());
        int offset = rows.offsetOf(shift, width());
        if (RowLanes.countsFew(batch.size(), highestId))
            RowLanes.countFew(found, batch.size(), offset, bits, slots, batch.codes(), counts);
        else if (RowLanes.compresses(batch.size())) countCompressed(found, batch, offset, counts);
        else countEach(found, batch, offset, counts);
        if (spill != null) spill.ids().count(spilledPlaces(spill, batch, found), counts);
    }

    /** Empty slots and long runs are taken out first. */
    private void countCompressed(long[] found, MatchBatch batch, int offset, int[] counts) {
        int[] ids = batch.narrowCodes();
        for (int slot = 0; slot < slots; slot++) {
            RowLanes.extract(found, batch.size(), offset + slot * bits, mask(), ids);
            int full = RowLanes.keepBelow(ids, batch.size(), Integer.MAX_VALUE);
            if (slot == 0) counts[TermIds.NONE] += batch.size() - full;
            countIds(ids, slot == 0 ? RowLanes.countRuns(ids, full, counts) : full, counts);
        }
    }

    private void countEach(long[] found, MatchBatch batch, int offset, int[] counts) {
        countSlot(found, batch.size(), offset, mask(), counts);
        int firstSpare = counts.length - SPARE_COUNTS;
        for (int slot = 1; slot < slots; slot++) {
            for (int from = 0; from < batch.size(); from += TURNS.length) {
                int size = Math.min(TURNS.length, batch.size() - from);
                spreadSlot(found, from, size, offset + slot * bits, mask(), firstSpare, batch.narrowCodes());
                countIds(batch.narrowCodes(), size, counts);
            }
        }
        Arrays.fill(counts, firstSpare, counts.length, 0);
    }

    /** Later slots are often empty, and each step on one count waits for the last. So empty ones take the spare counts in turn. */
    private static void spreadSlot(long[] rows, int from, int size, int shift, int mask, int firstSpare, int[] ids) {
        for (int i = 0; i < size; i++) {
            int id = (int) (rows[from + i] >>> shift) & mask;
            ids[i] = id | (((id - 1) >> 31) & (firstSpare + TURNS[i]));
        }
    }

    /** Where a processor is kept from guessing, no read passes a write whose place it does not know yet. So several ids are read first. */
    private static void countIds(int[] ids, int size, int[] counts) {
        int i = 0;
        for (; i < size - 5; i += 6) {
            int a = ids[i];
            int b = ids[i + 1];
            int c = ids[i + 2];
            int d = ids[i + 3];
            int e = ids[i + 4];
            int f = ids[i + 5];
            counts[a]++;
            counts[b]++;
            counts[c]++;
            counts[d]++;
            counts[e]++;
            counts[f]++;
        }
        for (; i < size; i++) counts[ids[i]]++;
    }

    private static void countSlot(long[] rows, int size, int shift, int mask, int[] counts) {
        for (int i = 0; i < size; i++) counts[(int) (rows[i] >>> shift) & mask]++;
    }

    /** For fewer documents than would repay an array of counts. Returns how many have no term, and passes the ids of the others. */
    public int forEachId(MatchBatch batch, IntConsumer action) {
        long[] found = rows.gather(batch, shift, width());
        int offset = rows.offsetOf(shift, width());
        int[] ids = batch.narrowCodes();
        int lacking = 0;
        for (int slot = 0; slot < slots; slot++) {
            int count = listSlot(found, batch.size(), offset + slot * bits, mask(), ids);
            if (slot == 0) lacking = batch.size() - count;
            for (int i = 0; i < count; i++) action.accept(ids[i]);
        }
        if (spill != null) {
            MatchBatch places = spilledPlaces(spill, batch, found);
            long[] more = spill.ids().gather(places);
            for (int i = 0; i < places.size(); i++) action.accept((int) more[i]);
        }
        return lacking;
    }

    private static int listSlot(long[] rows, int size, int shift, int mask, int[] ids) {
        int count = 0;
        for (int i = 0; i < size; i++) {
            int id = (int) (rows[i] >>> shift) & mask;
            ids[count] = id;
            count += -id >>> 31;
        }
        return count;
    }

    @FunctionalInterface
    public interface Visitor {
        void accept(int doc, int id) throws IOException;
    }

    /** In the order of the documents. The visitor must not use the batch. */
    public void forEach(MatchBatch batch, Visitor visitor) throws IOException {
        int[] docs = batch.docs();
        long[] found = rows.gather(batch, shift, width());
        int offset = rows.offsetOf(shift, width());
        for (int i = 0; i < batch.size(); i++) {
            int doc = docs[i];
            long own = found[i] >>> offset;
            for (int slot = 0; slot < slots; slot++, own >>>= bits) {
                int id = (int) own & mask();
                if (slot == 0 || id != TermIds.NONE) visitor.accept(doc, id);
            }
            if (spill == null || (own & 1) == 0) continue;
            for (long at = spill.starts().get(doc); at < spill.starts().get(doc + 1); at++)
                visitor.accept(doc, (int) spill.ids().get((int) at));
        }
    }

    /** Where the documents' spilled ids are. Listing them first lets many reads of memory be under way at once. */
    private MatchBatch spilledPlaces(Spill spilled, MatchBatch batch, long[] found) {
        int[] spilling = batch.narrowCodes();
        int count = Rows.listFlagged(found, batch, rows.offsetOf(shift, width()) + slots * bits, spilling);
        long[] firsts = batch.codes();
        spilled.starts().gather(spilling, count, firsts);
        MatchBatch places = batch.part();
        for (int i = 0; i < count; i++) {
            int end = (int) spilled.starts().get(spilling[i] + 1);
            for (int at = (int) firsts[i]; at < end; at++) places.add(at);
        }
        return places;
    }
}
