package io.sluice.search.match;

import io.sluice.search.column.SegmentColumns;
import io.sluice.search.term.MinCompetitiveImpact;

/** Says which matches of a condition are of interest. A scan leaves the others out where that is cheap. */
public sealed interface MatchHint {
    /** Those of a term that score enough for it. The condition is that term. */
    record Scoring(MinCompetitiveImpact bar) implements MatchHint {}

    /** Those that have a value in a range. */
    record Values(NumberRange range, SegmentColumns columns) implements MatchHint {}
}
