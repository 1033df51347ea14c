package io.sluice.search.lucene;

import io.sluice.search.match.NumberRange;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** Takes the matches of a group of shards, in order. */
interface MatchSink {
    /** The base is the number of the segment's first document in the group. */
    void open(LeafReaderContext segment, int base) throws IOException;

    /** Null stands for scores of zero. */
    void take(int[] docs, float @Nullable [] scores, int size) throws IOException;

    /** Whether it wants only the best scores. */
    default boolean ranksByScore() {
        return false;
    }

    /** Whether it wants only the matches at one end of a field of numbers. */
    default boolean ranksByValue() {
        return false;
    }

    /** Whether it wants less than when it was last asked this. */
    default boolean hasRaisedBar() {
        return false;
    }

    /** No later match with a lower score is of interest. */
    default float leastScore() {
        return 0;
    }

    /** If not null, no later match is of interest unless it has such a value. */
    default @Nullable NumberRange valuesOfInterest() {
        return null;
    }
}
