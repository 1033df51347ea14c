package io.sluice.query.knn;

import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOFunction;

/** A searcher that has a quicker way than Lucene's to all that a filter matches. */
public interface FilterSets {
    /** Gives the live documents of a segment that match, in bits that the caller may change. */
    IOFunction<LeafReaderContext, FixedBitSet> liveMatchesOf(Query filter) throws IOException;
}
