package io.sluice.search.aggregation;

import io.sluice.search.hit.Hit;
import io.sluice.search.hit.Matches;
import java.io.IOException;

/** Ranks and renders one shard's documents for one {@code top_hits}. */
public interface HitPicker {
    /** The documents are in order, and all match the search. */
    Matches best(int[] docs) throws IOException;

    Hit fetch(Hit hit) throws IOException;
}
