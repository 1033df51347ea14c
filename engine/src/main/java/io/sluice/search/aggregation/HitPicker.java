package io.sluice.search.aggregation;

import io.sluice.search.hit.Hit;
import io.sluice.search.hit.Matches;
import java.io.IOException;

/** Ranks and renders one shard's documents for one {@code top_hits}. */
public interface HitPicker {
    /** The best of the earlier ones and of more documents, which are in order and all match the search. */
    Matches best(Matches earlier, int[] docs) throws IOException;

    /** Applies the search's {@code rescore} to the best of a whole bucket, and keeps so many. */
    Matches rescored(Matches best, int wanted) throws IOException;

    Hit fetch(Hit hit) throws IOException;
}
