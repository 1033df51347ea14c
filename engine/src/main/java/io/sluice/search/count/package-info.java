/**
 * Counts all of a search's matches into its aggregations: from counts that were kept and are corrected, or afresh and on
 * idle cores too. Read {@link io.sluice.search.count.AggregationPhase} first.
 */
@NullMarked
package io.sluice.search.count;

import org.jspecify.annotations.NullMarked;
