package io.sluice.search.lucene;

import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.FieldComparator;
import org.apache.lucene.search.FilterCollector;
import org.apache.lucene.search.FilterLeafCollector;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.LeafFieldComparator;
import org.apache.lucene.search.Pruning;
import org.apache.lucene.search.SortField;
import org.jspecify.annotations.Nullable;

/** Passes on the documents that sort after a value, for a collector that cannot page by itself. */
final class AfterValue extends FilterCollector {
    private final FieldComparator<@Nullable Object> comparator;
    private final int direction;

    @SuppressWarnings("unchecked")
    AfterValue(Collector collector, SortField key, @Nullable Object value) {
        super(collector);
        comparator = (FieldComparator<@Nullable Object>) key.getComparator(1, Pruning.NONE);
        comparator.setTopValue(value);
        direction = key.getReverse() ? -1 : 1;
    }

    @Override
    public LeafCollector getLeafCollector(LeafReaderContext segment) throws IOException {
        LeafFieldComparator values = comparator.getLeafComparator(segment);
        return new FilterLeafCollector(super.getLeafCollector(segment)) {
            @Override
            public void collect(int doc) throws IOException {
                if (direction * values.compareTop(doc) < 0) super.collect(doc);
            }
        };
    }
}
