package io.sluice.search.aggregation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/**
 * One segment's documents that a {@code terms} aggregation has counted, but has not yet shown to its sub-aggregations. Most terms
 * are dropped from the answer, so those are run only for the buckets that stay.
 */
interface Postponed {
    /** Fewer do not repay reading the segment's terms a second time. */
    int LEAST_MATCHES = 128;

    void replay(List<Map.Entry<Object, TallyBucket>> kept) throws IOException;

    static void replay(List<Postponed> segments, List<Map.Entry<Object, TallyBucket>> kept) {
        try {
            for (Postponed segment : segments) segment.replay(kept);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
