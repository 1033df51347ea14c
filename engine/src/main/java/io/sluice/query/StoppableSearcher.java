package io.sluice.query;

import io.sluice.query.limit.OpenClauses;
import io.sluice.query.limit.PhraseWatch;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.limit.Strides;
import io.sluice.query.limit.WatchedPositions;
import java.io.IOException;
import java.util.function.LongConsumer;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.BulkScorer;
import org.apache.lucene.search.CollectionTerminatedException;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryCache;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A searcher whose clauses claim their memory, and which can be stopped as it opens them, and within one document of a phrase.
 * It starts with no cache.
 */
public class StoppableSearcher extends IndexSearcher {
    private static final int WEIGHTS_BETWEEN_CHECKS = 16;

    private final OpenClauses open;

    /** Threads may lose each other's counts, which only paces the checks. */
    private int weights;

    /** @param listener is told of further bytes, or of none, on any thread that searches, and throws to stop the work */
    public StoppableSearcher(IndexReader reader, LongConsumer listener) {
        this(reader, new OpenClauses(listener, Long.MAX_VALUE));
    }

    /** @param open is shared by the searchers of one request */
    public StoppableSearcher(IndexReader reader, OpenClauses open) {
        // With no executor, Lucene would divide the segments into slices at once, and no search uses them.
        super(reader, Runnable::run);
        this.open = open;
        setQueryCache(null);
    }

    /** As the constructor takes it. */
    public LongConsumer listener() {
        return open.listener();
    }

    /** One for the same request. */
    public StoppableSearcher on(IndexReader reader) {
        var other = new StoppableSearcher(reader, open);
        other.setSimilarity(getSimilarity());
        return other;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public Query rewrite(Query original) throws IOException {
        Query query = original;
        for (Query plainer = query.rewrite(this); plainer != query; plainer = query.rewrite(this)) query = plainer;
        query.visit(new ClauseCounter());
        return query;
    }

    @Override
    public Weight createWeight(Query query, ScoreMode mode, float boost) throws IOException {
        if (++weights % WEIGHTS_BETWEEN_CHECKS == 0) RequestWork.checkIn();
        return cached(ClaimingWeight.of(query, stoppableWeight(query, mode, boost), mode, open), mode);
    }

    /** For the weights that it has made so far. */
    public Strides strides() {
        return new Strides(weights);
    }

    /**
     * Shows the collector a segment's matches, and checks in on the way.
     *
     * @param accepted null for all documents
     */
    public static void score(
            Weight weight, LeafReaderContext segment, @Nullable Bits accepted, Collector collector, Strides strides)
            throws IOException {
        RequestWork.checkIn();
        LeafCollector leaf;
        try {
            leaf = collector.getLeafCollector(segment);
        } catch (CollectionTerminatedException _) {
            // That is how a collector says that it wants no more of this segment.
            return;
        }
        ScorerSupplier supplier = weight.scorerSupplier(segment);
        if (supplier != null) {
            supplier.setTopLevelScoringClause();
            score(supplier.bulkScorer(), segment.reader().maxDoc(), accepted, leaf, strides);
        }
        leaf.finish();
    }

    private static void score(
            BulkScorer scorer, int maxDoc, @Nullable Bits accepted, LeafCollector leaf, Strides strides)
            throws IOException {
        try {
            for (int next = 0; next < maxDoc; ) {
                int end = strides.begin(next, maxDoc);
                next = scorer.score(leaf, accepted, next, end);
                if (end < maxDoc) strides.end();
            }
        } catch (CollectionTerminatedException _) {
            // It has had enough.
        }
    }

    /** For a weight that was made elsewhere. */
    public Weight cached(Weight weight, ScoreMode mode) {
        QueryCache cache = getQueryCache();
        return cache == null || mode.needsScores() ? weight : cache.doCache(weight, getQueryCachingPolicy());
    }

    private Weight stoppableWeight(Query query, ScoreMode mode, float boost) throws IOException {
        PhraseWatch watch = watchOf(query);
        if (watch == null)
            return StoppablePointsWeight.of(
                    query, ExcludingLastWeight.of(query, query.createWeight(this, mode, boost)));
        IndexSearcher watched = new IndexSearcher(WatchedPositions.of(getIndexReader(), watch));
        watched.setSimilarity(getSimilarity());
        // A weight remembers its terms' places in every segment that it has seen. Without scores, a new one reads
        // nothing.
        if (!mode.needsScores() && query instanceof MultiPhraseQuery)
            return new OnTwinSegments(query, () -> query.createWeight(watched, mode, boost), watched);
        Weight weight = query.createWeight(watched, mode, boost);
        return new OnTwinSegments(weight.getQuery(), () -> weight, watched);
    }

    private @Nullable PhraseWatch watchOf(Query query) {
        return switch (query) {
            case PhraseQuery _ -> PhraseWatch.ofPlainPhrase(open.listener());
            case MultiPhraseQuery phrase -> PhraseWatch.of(phrase, open.listener());
            // Unlike other queries, it weighs its inner one without asking the searcher.
            case BoostQuery boosted -> watchOf(boosted.getQuery());
            default -> null;
        };
    }

    /** Runs a phrase's weight on another searcher's view of the same segments. */
    private static final class OnTwinSegments extends Weight {
        private final IOSupplier<Weight> weight;
        private final IndexSearcher twin;

        OnTwinSegments(Query query, IOSupplier<Weight> weight, IndexSearcher twin) {
            super(query);
            this.weight = weight;
            this.twin = twin;
        }

        @Override
        public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext segment) throws IOException {
            return weight.get().scorerSupplier(twinOf(segment));
        }

        @Override
        public Explanation explain(LeafReaderContext segment, int doc) throws IOException {
            return weight.get().explain(twinOf(segment), doc);
        }

        @Override
        public boolean isCacheable(LeafReaderContext segment) {
            return true;
        }

        private LeafReaderContext twinOf(LeafReaderContext segment) {
            return twin.getLeafContexts().get(segment.ord);
        }
    }
}
