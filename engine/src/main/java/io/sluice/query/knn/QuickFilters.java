package io.sluice.query.knn;

import io.sluice.vector.nearest.SegmentFilter;
import java.io.IOException;
import java.util.function.Function;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;

/** A searcher that has a quicker way than Lucene's to what a filter matches. */
public interface QuickFilters {
    Function<LeafReaderContext, SegmentFilter> inEachSegment(Query filter) throws IOException;
}
