package io.sluice.search.lucene;

import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.CollectionTerminatedException;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Scorable;
import org.jspecify.annotations.Nullable;

/** Shows a collector some ascending matches of one segment, which it hears of only if there are any. */
final class MatchFeeder extends Scorable {
    private final Collector collector;
    private final LeafReaderContext segment;
    private @Nullable LeafCollector leaf;
    private boolean wantsMore = true;
    private float score;

    MatchFeeder(Collector collector, LeafReaderContext segment) {
        this.collector = collector;
        this.segment = segment;
    }

    /** Shows it the matches of one segment after another. */
    static final class All implements MatchSink {
        private final Collector collector;
        private @Nullable MatchFeeder current;

        All(Collector collector) {
            this.collector = collector;
        }

        @Override
        public void open(LeafReaderContext segment, int base) throws IOException {
            finish();
            current = new MatchFeeder(collector, segment);
        }

        @Override
        public void take(int[] docs, float @Nullable [] scores, int size) throws IOException {
            Objects.requireNonNull(current).show(docs, scores, 0, size, 0);
        }

        void finish() throws IOException {
            if (current != null) current.finish();
        }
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
