package io.sluice.query.ltr;

import io.sluice.error.SluiceException;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.score.MatchProbe;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/**
 * An {@code sltr} query. It matches every document, and scores it by a model, or with 0 if it has none. This scores one document at a
 * time, wherever the query stands. A {@code rescore} scores its features in batches instead.
 */
public final class RankerQuery extends Query {
    private final long tag;
    private final Ranker ranker;

    /** One for each feature. An inactive one matches nothing. */
    private final List<Query> features;

    public RankerQuery(long tag, Ranker ranker, List<Query> features) {
        this.tag = tag;
        this.ranker = ranker;
        this.features = List.copyOf(features);
    }

    /** The one that a query is, apart from its boost. */
    public static @Nullable RankerQuery behind(@Nullable Query query) {
        return query instanceof BoostQuery boosted
                ? behind(boosted.getQuery())
                : query instanceof RankerQuery own ? own : null;
    }

    public List<Query> features() {
        return features;
    }

    public String nameOf(int feature) {
        return ranker.features().nameAt(feature);
    }

    /** As {@link RankingModel#score}. */
    public float[] score(float[][] values, int size, Runnable checkCancelled) {
        return ranker.model() == null ? new float[size] : ranker.model().score(values, size, checkCancelled);
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost) throws IOException {
        if (!mode.needsScores() || ranker.model() == null)
            return MatchAllDocsQuery.INSTANCE.createWeight(searcher, mode, 0);
        List<Weight> weights = new ArrayList<>(features.size());
        for (Query feature : features)
            weights.add(searcher.createWeight(searcher.rewrite(feature), ScoreMode.COMPLETE, 1));
        return new Weight(this) {
            @Override
            public ScorerSupplier scorerSupplier(LeafReaderContext segment) throws IOException {
                return new DefaultScorerSupplier(new OneByOne(weights, segment, boost));
            }

            @Override
            public Explanation explain(LeafReaderContext segment, int doc) throws IOException {
                List<Explanation> details = new ArrayList<>();
                for (int i = 0; i < weights.size(); i++) {
                    Explanation own = weights.get(i).explain(segment, doc);
                    String name = "Feature " + i + "(" + nameOf(i) + ")";
                    details.add(
                            own.isMatch()
                                    ? Explanation.match(own.getValue(), name + ":", own)
                                    : Explanation.noMatch(name + ": missing"));
                }
                return Explanation.match(
                        new OneByOne(weights, segment, boost).scoreOf(doc),
                        "learned ranking, from the features:",
                        details);
            }

            @Override
            public boolean isCacheable(LeafReaderContext segment) {
                return false;
            }
        };
    }

    private final class OneByOne extends Scorer {
        private final List<MatchProbe> probes = new ArrayList<>();
        private final DocIdSetIterator all;
        private final float[][] values = new float[features.size()][1];
        private final float boost;

        OneByOne(List<Weight> weights, LeafReaderContext segment, float boost) throws IOException {
            for (Weight weight : weights) probes.add(MatchProbe.of(weight, segment));
            this.all = DocIdSetIterator.all(segment.reader().maxDoc());
            this.boost = boost;
        }

        float scoreOf(int doc) throws IOException {
            for (int i = 0; i < values.length; i++)
                values[i][0] = probes.get(i).matches(doc) ? probes.get(i).score() : Float.NaN;
            return RankerQuery.this.score(values, 1, RequestWork::checkIn)[0] * boost;
        }

        @Override
        public float score() throws IOException {
            float score = scoreOf(docID());
            if (score >= 0 && Float.isFinite(score)) return score;
            throw SluiceException.illegalArgument("[sltr] produced the score " + score
                    + ". A score may be negative only if [sltr] is the whole [rescore_query] of a [rescore]");
        }

        @Override
        public int docID() {
            return all.docID();
        }

        @Override
        public DocIdSetIterator iterator() {
            return all;
        }

        @Override
        public float getMaxScore(int upTo) {
            return Float.POSITIVE_INFINITY;
        }
    }

    /** Its features decide nothing about what matches, so they are not highlighted either. */
    @Override
    public void visit(QueryVisitor visitor) {
        visitor.visitLeaf(this);
    }

    @Override
    public String toString(String field) {
        return "sltr(" + features.size() + " features)";
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RankerQuery that && tag == that.tag && features.equals(that.features);
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(tag) + features.hashCode();
    }
}
