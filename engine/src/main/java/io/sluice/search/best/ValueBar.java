package io.sluice.search.best;

import io.sluice.search.column.PackedNumbers;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.util.LongHeap;

/**
 * Spares a sort's collector the matches that cannot be on its page. The collector reads each one's value from the file, with
 * one cache miss after another. This compares many at once, in the packed column, with the page's last value so far.
 */
public final class ValueBar {
    /** Fewer are not worth looking up the column for. */
    private static final int LEAST_DOCS = 64;

    private static final int LARGEST_STEP = 1_024;

    private final ValueOrder order;
    private final SegmentColumns columns;
    private final int wanted;

    /** The complements of the best keys, so that the worst is on top. */
    private final LongHeap best;

    private final int leastDocs = Thresholds.size(LEAST_DOCS, 1);
    private int step;
    private long seen;

    public ValueBar(ValueOrder order, int wanted, SegmentColumns columns) {
        this.order = order;
        this.columns = columns;
        this.wanted = wanted;
        this.best = new LongHeap(wanted);
        this.step = wanted;
    }

    /** How many matches it has been given. */
    public long seen() {
        return seen;
    }

    /** Of some ascending matches, those that may be on the page. */
    public int[] contenders(LeafReader segment, int[] docs, int size) throws IOException {
        seen += size;
        PackedNumbers column = size < leastDocs ? null : columns.numbers(segment, order.field(), size);
        if (column == null) return Arrays.copyOf(docs, size);
        SortedNumericDocValues values = DocValues.getSortedNumeric(segment, order.field());
        int[] kept = new int[size];
        int count = 0;
        for (int from = 0, to; from < size; from = to, step = Math.min(LARGEST_STEP, 2 * step)) {
            to = Math.min(size, from + step);
            int[] some = Arrays.copyOfRange(docs, from, to);
            int left = keep(column, some);
            for (int i = 0; i < left; i++) {
                if (values.advanceExact(some[i])) note(order.keyOf(values.nextValue()));
                kept[count++] = some[i];
            }
        }
        return Arrays.copyOf(kept, count);
    }

    private int keep(PackedNumbers column, int[] docs) {
        if (best.size() < wanted) return docs.length;
        long last = ~best.top();
        Long missing = order.missing();
        if (missing != null && missing <= last) return docs.length;
        long one = order.keyOf(order.first());
        long other = order.keyOf(last);
        return column.within(Math.min(one, other), Math.max(one, other)).keep(docs, docs.length);
    }

    private void note(long key) {
        Long shown = order.shown();
        if (key >= order.first() && (shown == null || key != shown)) best.insertWithOverflow(~key);
    }
}
