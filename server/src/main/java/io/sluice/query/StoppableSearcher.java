package io.sluice.query;

import java.io.IOException;
import java.util.function.LongConsumer;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryCache;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** A searcher whose phrases can be stopped within one document. Lucene stops only between documents. It starts with no cache. */
public class StoppableSearcher extends IndexSearcher {
    private final LongConsumer listener;

    /** @param listener is told of further bytes, or of none, on any thread that searches, and throws to stop the work */
    public StoppableSearcher(IndexReader reader, LongConsumer listener) {
        super(reader);
        this.listener = listener;
        setQueryCache(null);
    }

    /** One for the same request. */
    public StoppableSearcher on(IndexReader reader) {
        return new StoppableSearcher(reader, listener);
    }

    @Override
    public Weight createWeight(Query query, ScoreMode mode, float boost) throws IOException {
        PhraseWatch watch = watchOf(query);
        if (watch == null) return super.createWeight(query, mode, boost);
        IndexSearcher watched = new IndexSearcher(WatchedPositions.of(getIndexReader(), watch));
        watched.setSimilarity(getSimilarity());
        Weight weight = new OnTwinSegments(query.createWeight(watched, mode, boost), watched);
        QueryCache cache = getQueryCache();
        return cache == null || mode.needsScores() ? weight : cache.doCache(weight, getQueryCachingPolicy());
    }

    private @Nullable PhraseWatch watchOf(Query query) {
        return switch (query) {
            case PhraseQuery _ -> PhraseWatch.ofPlainPhrase(listener);
            case MultiPhraseQuery phrase -> PhraseWatch.of(phrase, listener);
            // Unlike other queries, it weighs its inner one without asking the searcher.
            case BoostQuery boosted -> watchOf(boosted.getQuery());
            default -> null;
        };
    }

    /** Runs a weight on another searcher's view of the same segments. */
    private static final class OnTwinSegments extends Weight {
        private final Weight weight;
        private final IndexSearcher twin;

        OnTwinSegments(Weight weight, IndexSearcher twin) {
            super(weight.getQuery());
            this.weight = weight;
            this.twin = twin;
        }

        @Override
        public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext segment) throws IOException {
            return weight.scorerSupplier(twinOf(segment));
        }

        @Override
        public Explanation explain(LeafReaderContext segment, int doc) throws IOException {
            return weight.explain(twinOf(segment), doc);
        }

        @Override
        public boolean isCacheable(LeafReaderContext segment) {
            return weight.isCacheable(twinOf(segment));
        }

        private LeafReaderContext twinOf(LeafReaderContext segment) {
            return twin.getLeafContexts().get(segment.ord);
        }
    }
}
