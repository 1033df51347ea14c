package io.sluice.query.score;

import java.io.IOException;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.TwoPhaseIterator;
import org.jspecify.annotations.Nullable;

/** Scores one segment for a {@link FunctionScoreQuery}, and drops the documents that score under its minimum. */
final class FunctionScorer extends Scorer {
    private final Scorer matches;
    private final Rescoring.Cursor functions;
    private final float lastBoost;
    private final @Nullable TwoPhaseIterator confirmed;
    private int scoredDoc = -1;
    private float score;

    FunctionScorer(Scorer matches, Rescoring.Cursor functions, float minScore, float lastBoost) {
        this.lastBoost = lastBoost;
        this.matches = matches;
        this.functions = functions;
        TwoPhaseIterator inner = matches.twoPhaseIterator();
        confirmed = minScore <= 0
                ? inner
                : new TwoPhaseIterator(inner == null ? matches.iterator() : inner.approximation()) {
                    @Override
                    public boolean matches() throws IOException {
                        return (inner == null || inner.matches()) && unboosted() >= minScore;
                    }

                    @Override
                    public float matchCost() {
                        return 1000;
                    }
                };
    }

    @Override
    public float score() throws IOException {
        return unboosted() * lastBoost;
    }

    private float unboosted() throws IOException {
        int doc = docID();
        if (doc == scoredDoc) return score;
        scoredDoc = doc;
        score = functions.score(doc, matches.score());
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
