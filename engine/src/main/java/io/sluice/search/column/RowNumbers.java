package io.sluice.search.column;

import io.sluice.index.reader.LiveSegment;
import io.sluice.mapping.field.MappedField;
import java.util.Objects;

/**
 * A copy of a field's {@link PackedNumbers} in the rows of the keywords, which spares a match's price a trip to memory. Copying rows for
 * each checkpoint would cost more than that. So a code stays as it was, and the bit above it is set once any checkpoint has amended it.
 * That sends every reader to its own checkpoint for the value, which is right for the older ones too. Any thread may call it.
 */
final class RowNumbers {
    private static final int MOST_BITS = Integer.SIZE - 2;

    private final String field;
    private final Rows rows;
    private final int shift;
    private final int bits;
    private final NumberCoding coding;
    private final long copiedAtSeqNo;
    private volatile long markedThroughSeqNo;

    /** Fills its part of the rows, which is empty. */
    RowNumbers(String field, PackedNumbers column, int docs, Rows rows, int shift) {
        this.field = field;
        this.rows = rows;
        this.shift = shift;
        this.bits = widthOf(column) - 1;
        this.coding = column.coding();
        this.copiedAtSeqNo = column.seqNo;
        this.markedThroughSeqNo = column.seqNo;
        for (int doc = 0; doc < docs; doc++) rows.add(doc, shift, column.codeOf(doc));
    }

    /** In bits. More than a row has, if the codes are too long. */
    static int widthOf(PackedNumbers column) {
        int bits = Long.SIZE - Long.numberOfLeadingZeros(column.coding().highest());
        return bits <= MOST_BITS ? bits + 1 : Rows.MOST_BITS + 1;
    }

    boolean isIn(Rows some) {
        return rows.equals(some);
    }

    /** Whether it can be read for this view. */
    boolean serves(LiveSegment view, MappedField mapped) {
        long seqNo = PackedNumbers.seqNoOf(view);
        long marked = markedThroughSeqNo;
        if (seqNo > marked) mark(Objects.requireNonNull(view.amendedSince(marked, field)), seqNo);
        return seqNo >= copiedAtSeqNo && coding.decodesNarrow(mapped);
    }

    private void mark(int[] amended, long seqNo) {
        // Another field's marks are in the same words.
        synchronized (rows) {
            for (int doc : amended) rows.add(doc, shift + bits, 1);
            rows.onChanged();
            markedThroughSeqNo = Math.max(markedThroughSeqNo, seqNo);
        }
    }

    /** Matches that lie close together are read sooner from the column, which is narrower. */
    boolean suits(MatchBatch batch) {
        return batch.window() == null;
    }

    /** As {@link PackedNumbers#read} of the view's column. */
    int read(MatchBatch batch, PackedNumbers column, MappedField mapped) {
        long[] found = rows.gather(batch, shift, bits + 1);
        int offset = rows.offsetOf(shift, bits + 1);
        int[] codes = batch.narrowCodes();
        int count = listUnmarked(found, batch.size(), offset, bits, codes);
        coding.decodeNarrow(codes, count, batch.numbers());
        if (count == batch.size()) return count;
        MatchBatch marked = batch.part();
        int size = Rows.listFlagged(found, batch, offset + bits, codes);
        for (int i = 0; i < size; i++) marked.add(codes[i]);
        int more = column.read(marked, mapped);
        System.arraycopy(marked.numbers(), 0, batch.numbers(), count, more);
        return count + more;
    }

    private static int listUnmarked(long[] found, int size, int offset, int bits, int[] codes) {
        int withMark = -1 >>> ~bits;
        int mark = 1 << bits;
        if (RowLanes.compresses(size)) {
            RowLanes.extract(found, size, offset, withMark, codes);
            return RowLanes.keepBelow(codes, size, mark);
        }
        int count = 0;
        for (int i = 0; i < size; i++) {
            int code = (int) (found[i] >>> offset) & withMark;
            codes[count] = code;
            count += (-code & (code - mark)) >>> 31;
        }
        return count;
    }
}
