package io.sluice.search.aggregation;

import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.PackedTerms;
import io.sluice.search.column.SegmentColumns;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.internal.hppc.LongIntHashMap;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Gives each document of a batch one number, from columns in memory. Two documents of a segment with the same number have the same
 * key in a {@link Composite}, so only the first need be looked at. For one thread.
 */
final class CompositeCodes {
    /** For a document with several values, or one that has no code. Setting further bits leaves it as it is. */
    static final long UNKNOWN = -1;

    private static final int MAX_PARTS = 4;
    private static final int MAX_NUMBERS = 4_096;

    /** Adds one part's codes, or returns false if it cannot. */
    private interface Part {
        boolean add(MatchBatch batch) throws IOException;
    }

    private final List<Part> parts = new ArrayList<>();
    private final int bitsEach;
    private long[] codes = {};

    CompositeCodes(List<CompositePart> sources, List<Column> columns, Scope scope, LeafReaderContext segment) {
        bitsEach = Math.min(Integer.SIZE, (Long.SIZE - 1) / sources.size());
        for (int i = 0; i < sources.size() && sources.size() <= MAX_PARTS; i++) {
            parts.add(
                    switch (columns.get(i)) {
                        case KeywordColumn keywords -> new Keywords(keywords.packed(scope), segment, i * bitsEach);
                        case NumberColumn numbers
                        when !numbers.isScripted() -> numbers(sources.get(i), numbers, segment, i * bitsEach);
                        default -> _ -> false;
                    });
        }
    }

    /** In the batch's order, or null. The next call overwrites them. */
    long @Nullable [] of(MatchBatch batch) throws IOException {
        if (parts.isEmpty()) return null;
        codes = ArrayUtil.growNoCopy(codes, batch.size());
        Arrays.fill(codes, 0, batch.size(), 0);
        for (Part part : parts) {
            if (!part.add(batch)) return null;
        }
        return codes;
    }

    private void add(int place, long code, int shift) {
        codes[place] |= code >>> bitsEach == 0 ? code << shift : UNKNOWN;
    }

    private Part numbers(CompositePart source, NumberColumn column, LeafReaderContext segment, int shift) {
        NumberColumn.Numbers values = column.open(segment);
        var known = new LongIntHashMap();
        return batch -> {
            int[] docs = batch.docs();
            for (int i = 0; i < batch.size(); i++) {
                if (values.advance(docs[i]) != 1) {
                    codes[i] = UNKNOWN;
                    continue;
                }
                double number = values.next();
                long step = Double.doubleToLongBits(source.stepOf(number, column));
                int code = known.get(step);
                if (code == 0 && known.size() < MAX_NUMBERS) {
                    code = known.size() + 1;
                    known.put(step, code);
                }
                add(i, code == 0 || column.blurs(number) ? UNKNOWN : code, shift);
            }
            return true;
        };
    }

    private final class Keywords implements Part, PackedTerms.Visitor {
        private final SegmentColumns.@Nullable Keywords field;
        private final LeafReaderContext segment;
        private final int shift;
        private SegmentColumns.@Nullable Terms packed;
        private int place;
        private int lastDoc;

        Keywords(SegmentColumns.@Nullable Keywords field, LeafReaderContext segment, int shift) {
            this.field = field;
            this.segment = segment;
            this.shift = shift;
        }

        @Override
        public boolean add(MatchBatch batch) throws IOException {
            if (packed == null && field != null) packed = field.in(segment.reader(), batch.size());
            if (packed == null) return false;
            place = -1;
            lastDoc = -1;
            packed.column().forEach(batch, this);
            return true;
        }

        @Override
        public void accept(int doc, int id) {
            if (doc == lastDoc) codes[place] = UNKNOWN;
            else CompositeCodes.this.add(++place, id, shift);
            lastDoc = doc;
        }
    }
}
