package io.sluice.search.lucene;

import io.sluice.search.column.PackedNumbers;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.match.NumberRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/**
 * The documents of a segment that are in a range and also among some others. Lucene takes the rest for deleted, and so scores the
 * words in its quickest way, which it cannot use beside a filter. It also never opens the field's points.
 */
final class InRanges implements Bits {
    /** Answering a range from the files costs about as much as reading one value in so many. */
    private static final int DOCS_PER_VALUE_READ = 16;

    /** And opening the points as much as reading this many. */
    private static final int VALUES_PER_OPENING = 4_096;

    private final PackedNumbers.Within range;
    private final Bits others;

    private InRanges(PackedNumbers.Within range, Bits others) {
        this.range = range;
        this.others = others;
    }

    /** Whether there are some, and all are ranges of numbers. */
    static boolean takes(List<Query> filters) {
        return !filters.isEmpty() && filters.stream().allMatch(filter -> NumberRange.of(filter) != null);
    }

    /** The live documents of each segment that pass filters which it {@link #takes}. Null if some values are not in memory. */
    static @Nullable List<Bits> of(List<Query> filters, List<LeafReaderContext> segments, SegmentColumns columns)
            throws IOException {
        List<NumberRange> ranges = filters.stream()
                .map(filter -> Objects.requireNonNull(NumberRange.of(filter)))
                .toList();
        List<Bits> passed = new ArrayList<>();
        boolean complete = true;
        for (LeafReaderContext segment : segments) {
            LeafReader reader = segment.reader();
            Bits docs = reader.getLiveDocs() == null ? new MatchAllBits(reader.maxDoc()) : reader.getLiveDocs();
            for (NumberRange range : ranges) {
                int worth = VALUES_PER_OPENING + reader.maxDoc() / DOCS_PER_VALUE_READ;
                if (range.covers(reader)) continue;
                PackedNumbers.Within within = range.inMemory(reader, columns, worth);
                if (within == null) complete = false;
                else docs = new InRanges(within, docs);
            }
            passed.add(docs);
        }
        return complete ? passed : null;
    }

    @Override
    public boolean get(int doc) {
        return range.has(doc) && others.get(doc);
    }

    @Override
    public int length() {
        return others.length();
    }
}
