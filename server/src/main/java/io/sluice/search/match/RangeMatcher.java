package io.sluice.search.match;

import io.sluice.search.column.PackedNumbers;
import io.sluice.search.column.SegmentColumns;
import java.io.IOException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** A range of numbers. It checks documents against the packed column if there is one, and leaves listing them to Lucene. */
final class RangeMatcher extends Matcher {
    private static final int CHECKS_PER_ASKING = 256;

    private final NumberRange range;
    private final LeafReader segment;
    private final SegmentColumns columns;
    private final Matcher files;
    private PackedNumbers.@Nullable Within column;
    private int checks;

    RangeMatcher(NumberRange range, LeafReader segment, SegmentColumns columns, Matcher files) {
        this.range = range;
        this.segment = segment;
        this.columns = columns;
        this.files = files;
    }

    @Override
    long cost() throws IOException {
        return files.cost();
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
        if (column == null && checks++ % CHECKS_PER_ASKING == 0)
            column = range.inMemory(segment, columns, Math.min(checks, CHECKS_PER_ASKING));
        return column != null ? column.has(doc) : files.matches(doc);
    }

    @Override
    public int keep(int[] docs, int size) throws IOException {
        if (column == null && size > 0) column = range.inMemory(segment, columns, size);
        return column != null ? column.keep(docs, size) : files.keep(docs, size);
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
}
