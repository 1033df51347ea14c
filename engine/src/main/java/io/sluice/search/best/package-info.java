/**
 * Finds the first hits of shards without visiting most matches. {@link io.sluice.search.best.BestScores} does so for
 * words, {@link io.sluice.search.best.BestValues} for a sort by a number, and {@link io.sluice.search.best.BestKeywords} for
 * one by a keyword. All give exactly what Lucene would.
 * journal/best-hits.md has the measurements.
 */
@NullMarked
package io.sluice.search.best;

import org.jspecify.annotations.NullMarked;
