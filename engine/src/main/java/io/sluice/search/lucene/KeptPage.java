package io.sluice.search.lucene;

import io.sluice.search.best.ScoreDrift;
import io.sluice.search.kept.Coverage;
import io.sluice.search.kept.Kept;
import io.sluice.search.kept.PackedDocs;
import io.sluice.search.kept.Signature;

/**
 * The <i>finalists</i> of a search, as a part of a kept answer: at least every match whose {@link FirstKey} was in a range. That reaches
 * well past the page, so the same page and the next can be ranked among these alone. Scores and sort values are worked out each time.
 *
 * @param order names the first key
 * @param scales those of {@link ScoreDrift}, if that is the score
 * @param mostFinalists matches that change are added whatever their keys are, until there are so many
 * @param total at least so many documents match
 * @param exact whether no more do
 */
@SuppressWarnings("ArrayRecordComponent")
record KeptPage(
        Coverage coverage,
        Signature order,
        long firstKey,
        long lastKey,
        float[] scales,
        PackedDocs finalists,
        int mostFinalists,
        long total,
        boolean exact)
        implements Kept {
    private static final int OVERHEAD_BYTES = 48;

    KeptPage at(Coverage later, PackedDocs corrected, long laterTotal, boolean stillExact) {
        return new KeptPage(later, order, firstKey, lastKey, scales, corrected, mostFinalists, laterTotal, stillExact);
    }

    @Override
    public boolean replaces(Kept older) {
        return older instanceof KeptPage page && page.firstKey == firstKey && page.order.equals(order);
    }

    @Override
    public long bytes() {
        return OVERHEAD_BYTES + order.bytes() + (long) Float.BYTES * scales.length + finalists.bytes();
    }
}
