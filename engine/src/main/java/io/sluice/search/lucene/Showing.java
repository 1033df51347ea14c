package io.sluice.search.lucene;

import io.sluice.search.best.ValueBar;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.CollectionTerminatedException;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Scorable;
import org.jspecify.annotations.Nullable;

/** Shows a collector some ascending matches of one segment, which it hears of only if there are any. */
final class Showing extends Scorable {
    private final Collector collector;
    private final LeafReaderContext segment;
    private @Nullable LeafCollector leaf;
    private boolean wantsMore = true;
    private float score;

    Showing(Collector collector, LeafReaderContext segment) {
        this.collector = collector;
        this.segment = segment;
    }

    boolean wantsMore() {
        return wantsMore;
    }

    /** Without scores, and only those that pass the bar. */
    void show(int[] docs, int size, @Nullable ValueBar bar) throws IOException {
        int[] shown = bar == null ? docs : bar.contenders(segment.reader(), docs, size);
        show(shown, null, 0, bar == null ? size : shown.length, 0);
    }

    /**
     * @param scores null for scores of zero
     * @param base what each document's number is too high by
     */
    void show(int[] docs, float @Nullable [] scores, int from, int to, int base) throws IOException {
        if (from == to || !wantsMore) return;
        try {
            if (leaf == null) {
                leaf = collector.getLeafCollector(segment);
                leaf.setScorer(this);
            }
            for (int i = from; i < to; i++) {
                if (scores != null) score = scores[i];
                leaf.collect(docs[i] - base);
            }
        } catch (CollectionTerminatedException enough) {
            wantsMore = false;
        }
    }

    void finish() throws IOException {
        if (leaf != null && wantsMore) leaf.finish();
    }

    @Override
    public float score() {
        return score;
    }
}
