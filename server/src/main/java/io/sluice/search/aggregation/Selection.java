package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;

/** Some of a shard's documents. */
@FunctionalInterface
interface Selection {
    Members open(LeafReaderContext segment) throws IOException;

    /** Those in one segment. Ask in document order. */
    @FunctionalInterface
    interface Members {
        boolean contains(int doc) throws IOException;
    }

    static Selection matching(JsonNode query, Scope scope) throws IOException {
        IndexSearcher searcher = scope.searcher();
        Weight weight =
                searcher.createWeight(searcher.rewrite(scope.queries().apply(query)), ScoreMode.COMPLETE_NO_SCORES, 1);
        return segment -> {
            Scorer scorer = weight.scorer(segment);
            return scorer == null ? _ -> false : members(scorer);
        };
    }

    private static Members members(Scorer scorer) {
        TwoPhaseIterator check = scorer.twoPhaseIterator();
        DocIdSetIterator candidates = check == null ? scorer.iterator() : check.approximation();
        return new Members() {
            // A two-phase check may run only once for a document, which several parent buckets may ask about.
            private int lastDoc = -1;
            private boolean lastAnswer;

            @Override
            public boolean contains(int doc) throws IOException {
                if (doc != lastDoc) {
                    if (candidates.docID() < doc) candidates.advance(doc);
                    lastAnswer = candidates.docID() == doc && (check == null || check.matches());
                    lastDoc = doc;
                }
                return lastAnswer;
            }
        };
    }
}
