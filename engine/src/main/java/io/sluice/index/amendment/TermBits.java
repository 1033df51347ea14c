package io.sluice.index.amendment;

import org.apache.lucene.util.FixedBitSet;

/** A dictionary that has its terms' documents in memory. */
public interface TermBits {
    /** Those of the current term. They must not be changed. */
    FixedBitSet bits();
}
