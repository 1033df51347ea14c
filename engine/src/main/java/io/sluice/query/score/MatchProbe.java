package io.sluice.query.score;

import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** Asks whether single documents of a segment match a query. They come in order, and one may come again. */
public final class MatchProbe {
    private final @Nullable Scorer scorer;
    private final @Nullable TwoPhaseIterator confirmation;
    public final DocIdSetIterator candidates;

    // Lucene may confirm a document only once.
    private int lastAsked = -1;
    private boolean lastMatched;

    public MatchProbe(@Nullable Scorer scorer) {
        this.scorer = scorer;
        this.confirmation = scorer == null ? null : scorer.twoPhaseIterator();
        if (scorer == null) this.candidates = DocIdSetIterator.empty();
        else this.candidates = confirmation == null ? scorer.iterator() : confirmation.approximation();
    }

    /** For asking about few of the segment's documents. */
    public static MatchProbe of(Weight weight, LeafReaderContext segment) throws IOException {
        ScorerSupplier supplier = weight.scorerSupplier(segment);
        return new MatchProbe(supplier == null ? null : supplier.get(1));
    }

    public boolean matches(int doc) throws IOException {
        if (doc == lastAsked) return lastMatched;
        lastAsked = doc;
        lastMatched = (candidates.docID() < doc ? candidates.advance(doc) : candidates.docID()) == doc
                && (confirmation == null || confirmation.matches());
        return lastMatched;
    }

    /** Of the document that has just matched. */
    public float score() throws IOException {
        return Objects.requireNonNull(scorer).score();
    }

    public float matchCost() {
        return confirmation == null ? 0 : confirmation.matchCost();
    }
}
