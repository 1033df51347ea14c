package io.sluice.query.nested;

import io.sluice.mapping.Descent;
import io.sluice.query.score.MatchProbe;
import java.io.IOException;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.TwoPhaseIterator;

/** Goes through the parents that have a matching child. It looks at further children only for a score. */
final class NestedScorer extends Scorer {
    private final MatchProbe matches;
    private final Descent descent;
    private final NestedQuery.Fold fold;
    private final TwoPhaseIterator parents;
    private int parent = -1;
    private int scored = -1;
    private float score;

    NestedScorer(Scorer children, Descent descent, NestedQuery.Fold fold) {
        this.matches = new MatchProbe(children);
        this.descent = descent;
        this.fold = fold;
        this.parents = new TwoPhaseIterator(new Candidates()) {
            @Override
            public boolean matches() throws IOException {
                return findsMatch(matches.candidates.docID());
            }

            @Override
            public float matchCost() {
                return 1 + matches.matchCost();
            }
        };
    }

    /** The first child from a document on that may match. */
    private int candidateFrom(int doc) throws IOException {
        DocIdSetIterator candidates = matches.candidates;
        for (int child = descent.childFrom(Math.max(doc, candidates.docID()));
                child != DocIdSetIterator.NO_MORE_DOCS;
                child = descent.childFrom(candidates.docID())) {
            if (candidates.docID() == child || candidates.advance(child) == child) return child;
        }
        return DocIdSetIterator.NO_MORE_DOCS;
    }

    /** Whether this parent has another match from a document on. If so, the children stand at it. */
    private boolean findsMatch(int doc) throws IOException {
        for (int child = descent.childFrom(doc);
                child < parent;
                child = descent.childFrom(Math.max(child + 1, matches.candidates.docID()))) {
            if (matches.matches(child)) return true;
        }
        return false;
    }

    @Override
    public float score() throws IOException {
        if (fold == NestedQuery.Fold.NONE) return 0;
        if (scored == parent) return score;
        double folded = matches.score();
        int count = 1;
        for (; findsMatch(matches.candidates.docID() + 1); count++) folded = fold.add(folded, matches.score());
        scored = parent;
        score = fold.finish(folded, count);
        return score;
    }

    @Override
    public float getMaxScore(int upTo) {
        return fold == NestedQuery.Fold.NONE ? 0 : Float.POSITIVE_INFINITY;
    }

    @Override
    public int docID() {
        return parent;
    }

    @Override
    public DocIdSetIterator iterator() {
        return TwoPhaseIterator.asDocIdSetIterator(parents);
    }

    @Override
    public TwoPhaseIterator twoPhaseIterator() {
        return parents;
    }

    private final class Candidates extends DocIdSetIterator {
        @Override
        public int docID() {
            return parent;
        }

        @Override
        public int nextDoc() throws IOException {
            parent = descent.parentFrom(candidateFrom(parent + 1));
            return parent;
        }

        @Override
        public int advance(int target) throws IOException {
            int first = descent.parentFrom(target);
            parent = first == NO_MORE_DOCS ? first : descent.parentFrom(candidateFrom(descent.firstChildOf(first)));
            return parent;
        }

        @Override
        public long cost() {
            return matches.candidates.cost();
        }
    }
}
