package io.sluice.query;

import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** Scores one segment for a {@link FunctionScoreQuery}, and drops the documents that score under its minimum. */
final class FunctionScorer extends Scorer {
    private final Scorer matches;
    private final Scoring scoring;
    private final ScoreFunction.Values[] values;
    private final @Nullable DocIdSetIterator[] filters;
    private final @Nullable TwoPhaseIterator confirmed;
    private int scoredDoc = -1;
    private float score;

    FunctionScorer(
            Scorer matches,
            Scoring scoring,
            float minScore,
            @Nullable Weight[] filterWeights,
            LeafReaderContext segment)
            throws IOException {
        this.matches = matches;
        this.scoring = scoring;
        values = new ScoreFunction.Values[filterWeights.length];
        filters = new DocIdSetIterator[filterWeights.length];
        for (int i = 0; i < values.length; i++) {
            values[i] = scoring.parts().get(i).function().open(segment.reader());
            Weight weight = filterWeights[i];
            if (weight == null) continue;
            Scorer filter = weight.scorer(segment);
            filters[i] = filter == null ? DocIdSetIterator.empty() : filter.iterator();
        }
        TwoPhaseIterator inner = matches.twoPhaseIterator();
        confirmed = minScore <= 0
                ? inner
                : new TwoPhaseIterator(inner == null ? matches.iterator() : inner.approximation()) {
                    @Override
                    public boolean matches() throws IOException {
                        return (inner == null || inner.matches()) && score() >= minScore;
                    }

                    @Override
                    public float matchCost() {
                        return 1000;
                    }
                };
    }

    @Override
    public float score() throws IOException {
        int doc = docID();
        if (doc == scoredDoc) return score;
        double folded = 1;
        double weights = 0;
        boolean any = false;
        for (int i = 0; i < values.length && !(any && scoring.fold() == Scoring.Fold.FIRST); i++) {
            DocIdSetIterator filter = filters[i];
            if (filter != null && (filter.docID() < doc ? filter.advance(doc) : filter.docID()) != doc) continue;
            float weight = scoring.parts().get(i).weight();
            double value = values[i].of(doc) * weight;
            folded = any ? scoring.fold().apply(folded, value) : value;
            weights += weight;
            any = true;
        }
        scoredDoc = doc;
        score = scoring.score(matches.score(), folded, weights);
        return score;
    }

    @Override
    public int docID() {
        return matches.docID();
    }

    @Override
    public DocIdSetIterator iterator() {
        return confirmed == null ? matches.iterator() : TwoPhaseIterator.asDocIdSetIterator(confirmed);
    }

    @Override
    public @Nullable TwoPhaseIterator twoPhaseIterator() {
        return confirmed;
    }

    @Override
    public float getMaxScore(int upTo) {
        return Float.POSITIVE_INFINITY;
    }
}
