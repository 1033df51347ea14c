package io.sluice.search.lucene;

import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** Takes the matches of a group of shards, in order. */
interface MatchSink {
    /** The base is the number of the segment's first document in the group. */
    void open(LeafReaderContext segment, int base) throws IOException;

    /** Null stands for scores of zero. */
    void take(int[] docs, float @Nullable [] scores, int size) throws IOException;
}
