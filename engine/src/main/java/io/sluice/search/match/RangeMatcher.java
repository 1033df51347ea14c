package io.sluice.search.match;

import io.sluice.search.column.PackedNumbers;
import io.sluice.search.column.SegmentColumns;
import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/** A range of numbers. It checks documents against the packed column or else the doc values, and leaves listing them to Lucene. */
final class RangeMatcher extends Matcher {
    private static final int CHECKS_PER_ASKING = 256;

    private final NumberRange range;
    private final LeafReader segment;
    private final SegmentColumns columns;
    private final Matcher files;
    private PackedNumbers.@Nullable Within column;
    private @Nullable SortedNumericDocValues values;
    private int checks;
    private @Nullable Boolean covers;

    RangeMatcher(NumberRange range, LeafReader segment, SegmentColumns columns, Matcher files) {
        this.range = range;
        this.segment = segment;
        this.columns = columns;
        this.files = files;
    }

    private boolean coversSegment() throws IOException {
        if (covers == null) covers = range.covers(segment);
        return covers;
    }

    @Override
    long cost() throws IOException {
        return coversSegment() ? segment.maxDoc() : files.cost();
    }

    @Override
    long roughCost() {
        return segment.maxDoc();
    }

    @Override
    void expect(long candidates) {
        files.expect(candidates);
    }

    @Override
    boolean checksOneByOne() {
        return true;
    }

    @Override
    public boolean matches(int doc) throws IOException {
        if (column == null && coversSegment()) return true;
        if (column == null && checks++ % CHECKS_PER_ASKING == 0)
            column = range.inMemory(segment, columns, Math.min(checks, CHECKS_PER_ASKING));
        return column != null ? column.has(doc) : hasInFile(doc);
    }

    private boolean hasInFile(int doc) throws IOException {
        if (values == null) values = DocValues.getSortedNumeric(segment, range.field());
        for (int left = values.advanceExact(doc) ? values.docValueCount() : 0; left > 0; left--) {
            long value = values.nextValue();
            if (value >= range.least()) return value <= range.most();
        }
        return false;
    }

    @Override
    int sift(int[] docs, int size, boolean wanted) throws IOException {
        if (!wanted) return super.sift(docs, size, false);
        if (column == null) column = range.inMemory(segment, columns, 0);
        if (column == null && coversSegment()) return size;
        if (column == null) column = range.inMemory(segment, columns, size);
        if (column != null) return column.keep(docs, size);
        int kept = 0;
        for (int i = 0; i < size; i++) {
            if (hasInFile(docs[i])) docs[kept++] = docs[i];
        }
        return kept;
    }

    /** Clears all but its matches from a window. If it returns false, it has done nothing. */
    boolean keep(FixedBitSet window, int from) throws IOException {
        if (column == null) column = range.inMemory(segment, columns, 0);
        return column != null && column.keep(window, from);
    }

    @Override
    int addTo(FixedBitSet window, int from, int to) throws IOException {
        return files.addTo(window, from, to);
    }

    @Override
    void list(int from, int to, IntsRefBuilder out) throws IOException {
        files.list(from, to, out);
    }
}
