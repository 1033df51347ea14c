package io.sluice.search.column;

import io.sluice.index.reader.LiveSegment;
import io.sluice.mapping.field.MappedField;
import io.sluice.memory.OffHeapMemory;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** A field of numbers in one segment at one position, where no document has more than one. Immutable. */
public final class PackedNumbers {
    /** That of a document without a value. */
    public static final long NO_CODE = NumberCoding.NO_CODE;

    private final Packed codes;
    private final NumberCoding coding;
    private final boolean everyDocHasOne;

    private final FavoriteRange favorite;

    /** That of the latest amendment that it reflects. */
    final long seqNo;

    private PackedNumbers(
            Packed codes, NumberCoding coding, boolean everyDocHasOne, FavoriteRange favorite, LiveSegment segment) {
        this.codes = codes;
        this.coding = coding;
        this.everyDocHasOne = everyDocHasOne;
        this.favorite = favorite;

        this.seqNo = seqNoOf(segment);
    }

    static long seqNoOf(LiveSegment segment) {
        return segment.position().amendments().lastSeqNo();
    }

    /** Null if the field does not fit. */
    static @Nullable PackedNumbers of(OffHeapMemory memory, LiveSegment segment, String field, long maxBytes)
            throws IOException {
        if (DocValues.unwrapSingleton(DocValues.getSortedNumeric(segment, field)) == null) return null;
        NumberCoding coding = NumberCoding.of(() -> values(segment, field));
        if (coding == null || Packed.bytesFor(segment.maxDoc(), coding.highest()) > maxBytes) return null;
        Packed codes = Packed.zeros(memory, segment.maxDoc(), coding.highest());
        NumericDocValues values = values(segment, field);
        int count = 0;
        for (; values.nextDoc() != DocIdSetIterator.NO_MORE_DOCS; count++)
            codes.set(values.docID(), coding.code(values.longValue()));
        return new PackedNumbers(
                codes, coding, count == segment.maxDoc(), new FavoriteRange(segment.maxDoc()), segment);
    }

    private static NumericDocValues values(LiveSegment segment, String field) throws IOException {
        return DocValues.unwrapSingleton(DocValues.getSortedNumeric(segment, field));
    }

    /** The same at another position of the segment. Null if a value there has no code, or there is no room. */
    @Nullable
    PackedNumbers at(OffHeapMemory memory, LiveSegment segment, String field) throws IOException {
        int[] amended = segment.amendedSince(seqNo, field);
        if (amended == null) return null;
        int[] docs = differing(amended, segment, field);
        if (docs.length == 0) return new PackedNumbers(codes, coding, everyDocHasOne, favorite, segment);
        Packed changed;
        try {
            changed = codes.copyToChange(memory, docs);
        } catch (OffHeapMemory.Full _) {
            return null;
        }
        NumberCoding wider = coding;
        NumericDocValues values = values(segment, field);
        for (int doc : docs) {
            wider = values.advanceExact(doc) ? wider.reaching(values.longValue(), codes.mask) : null;
            if (wider == null) return null;
            changed.set(doc, wider.code(values.longValue()));
        }
        NumberCoding widest = wider;
        FavoriteRange corrected = favorite.corrected(docs, doc -> widest.docValue(changed.get(doc)));
        return new PackedNumbers(changed, widest, everyDocHasOne, corrected, segment);
    }

    /** A change to a document's other fields must not cost a copy of its page. */
    private int[] differing(int[] amended, LiveSegment segment, String field) throws IOException {
        if (amended.length == 0) return amended;
        NumericDocValues values = values(segment, field);
        int count = 0;
        for (int doc : amended) {
            long code = codes.get(doc);
            if (code == NO_CODE || !values.advanceExact(doc) || values.longValue() != coding.docValue(code))
                amended[count++] = doc;
        }
        return Arrays.copyOf(amended, count);
    }

    long heapBytes() {
        return codes.heapBytes() + favorite.bytes();
    }

    long offHeapBytes() {
        return codes.offHeapBytes();
    }

    NumberCoding coding() {
        return coding;
    }

    public long codeOf(int doc) {
        return codes.get(doc);
    }

    /** For ascending documents. */
    public void codesOf(int[] docs, int size, long[] out) {
        codes.gather(docs, size, out);
    }

    /** What {@link MappedField#decode} gives for each code's doc value, or NaN for {@link #NO_CODE}. */
    public void decode(long[] found, int size, MappedField field, double[] out) {
        coding.decode(found, size, field, out);
        if (everyDocHasOne) return;
        // All ones are a NaN.
        for (int i = 0; i < size; i++)
            out[i] = Double.longBitsToDouble(Double.doubleToRawLongBits(out[i]) | (~(found[i] | -found[i]) >> 63));
    }

    public long docValue(long code) {
        return coding.docValue(code);
    }

    /** Puts the batch's values into {@link MatchBatch#numbers}, in no order, and returns how many there are. */
    public int read(MatchBatch batch, MappedField field) {
        int[] narrow = coding.decodesNarrow(field) ? codes.unpacked(batch) : null;
        if (narrow != null) return decode(narrow, batch);
        long[] found = codes.gather(batch);
        int count = batch.size();
        if (!everyDocHasOne) {
            count = 0;
            for (int i = 0; i < batch.size(); i++) {
                long code = found[i];
                found[count] = code;
                count += (int) ((code | -code) >>> 63);
            }
        }
        coding.decode(found, count, field, batch.numbers());
        return count;
    }

    private int decode(int[] found, MatchBatch batch) {
        int count = batch.size();
        if (!everyDocHasOne) {
            count = 0;
            for (int i = 0; i < batch.size(); i++) {
                int code = found[i];
                found[count] = code;
                count += -code >>> 31;
            }
        }
        coding.decodeNarrow(found, count, batch.numbers());
        return count;
    }

    /** The documents whose doc value is in a range, both ends included. */
    public Within within(long least, long most) {
        return new Within(least, most);
    }

    /** A bit for each such document if that is in memory, and else null. */
    public @Nullable Bits listed(long least, long most) {
        FixedBitSet docs = favorite.docs(least, most);
        return docs == null ? null : docs.asReadOnlyBits();
    }

    /** Some documents, deleted ones included. */
    public final class Within {
        private final long least;
        private final long most;
        private final long first;
        private final long count;

        /** A bit for each document is in the processor's cache far more often than its code is. */
        private final @Nullable FixedBitSet listed;

        private Within(long least, long most) {
            long below = coding.codesBelow(least, false);
            long through = coding.codesBelow(most, true);
            this.least = least;
            this.most = most;
            this.listed = favorite.docs(least, most);
            this.first = below + 1;
            this.count = Long.compareUnsigned(through, below) > 0 ? through - below : 0;
        }

        public boolean has(int doc) {
            return listed != null ? listed.get(doc) : Long.compareUnsigned(codes.get(doc) - first, count) < 0;
        }

        /** Clears the others from a window that begins at a whole word. If it returns false, it has done nothing. */
        public boolean keep(FixedBitSet window, int from) {
            int size = window.cardinality();
            if (count == 0 || !codes.keep(window, from, first, count - 1)) return false;
            favorite.onChecked(least, most, size, this::has);
            return true;
        }

        /** Keeps those of the ascending documents, and returns how many they are. */
        public int keep(int[] docs, int size) {
            if (count == 0) return 0;
            if (listed == null) {
                favorite.onChecked(least, most, size, this::has);
                return codes.keep(docs, size, first, count - 1);
            }
            long[] marks = new long[FixedBitSet.bits2words(size)];
            DocLanes.markSet(listed.getBits(), docs, size, marks);
            return DocLanes.keep(docs, 0, size, marks, true);
        }
    }
}
