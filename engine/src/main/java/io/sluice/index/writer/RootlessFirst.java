package io.sluice.index.writer;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.IndexSorter;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;

/**
 * A field of a writer's order that can also place what is left of a refused block. A flush sorts each document by the next root, and at
 * the end of a buffer those have none. They go first, so in the segment a root follows them, as every merge expects. It equals the plain
 * field, and is stored as that.
 */
final class RootlessFirst extends SortField {
    private RootlessFirst(SortField plain) {
        super(plain.getField(), plain.getType(), plain.getReverse(), plain.getMissingValue());
    }

    static Sort in(Sort order) {
        return new Sort(Arrays.stream(order.getSort()).map(RootlessFirst::new).toArray(SortField[]::new));
    }

    @Override
    public IndexSorter getIndexSorter() {
        return new Sorter(super.getIndexSorter());
    }

    private record Sorter(IndexSorter plain) implements IndexSorter {
        @Override
        public DocComparator getDocComparator(LeafReader buffer, int maxDoc) throws IOException {
            DocComparator roots = plain.getDocComparator(buffer, maxDoc);
            return (one, other) -> one == NO_MORE_DOCS || other == NO_MORE_DOCS
                    ? Integer.compare(other, one)
                    : roots.compare(one, other);
        }

        @Override
        public ComparableValues getComparableValues(List<? extends LeafReader> segments) throws IOException {
            return plain.getComparableValues(segments);
        }

        @Override
        public String getProviderName() {
            return plain.getProviderName();
        }
    }
}
