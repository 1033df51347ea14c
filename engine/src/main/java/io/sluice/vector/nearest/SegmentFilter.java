package io.sluice.vector.nearest;

import java.io.IOException;
import org.apache.lucene.util.FixedBitSet;

/** A filter in one segment. Only live documents pass it. */
public interface SegmentFilter {
    /** All that pass, in bits that the caller may change. */
    FixedBitSet list() throws IOException;

    /** Keeps those of the ascending documents that pass, and returns how many they are. */
    int keep(int[] docs, int size) throws IOException;

    /** About what share of the documents pass, if they are too many to be worth listing. Otherwise 0. */
    float shareIfBroad() throws IOException;
}
