package io.sluice.query.knn;

import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.RamUsageEstimator;
import org.jspecify.annotations.Nullable;

/** Documents with their scores, by their numbers in the one reader where they were found. It equals only itself, and is never cached. */
final class FoundDocsQuery extends Query implements Accountable {
    private final String field;
    private final int[] docs;
    private final float[] scores;

    FoundDocsQuery(String field, SortedMap<Integer, Float> found) {
        this.field = field;
        this.docs = new int[found.size()];
        this.scores = new float[docs.length];
        int next = 0;
        for (Map.Entry<Integer, Float> one : found.entrySet()) {
            docs[next] = one.getKey();
            scores[next++] = one.getValue();
        }
    }

    private int placeOf(int doc) {
        int place = Arrays.binarySearch(docs, doc);
        return place < 0 ? ~place : place;
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost) {
        return new Weight(this) {
            @Override
            public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext segment) {
                int from = placeOf(segment.docBase);
                int to = placeOf(segment.docBase + segment.reader().maxDoc());
                return from == to ? null : new DefaultScorerSupplier(new InSegment(segment.docBase, from, to, boost));
            }

            @Override
            public Explanation explain(LeafReaderContext segment, int doc) {
                int place = Arrays.binarySearch(docs, segment.docBase + doc);
                return place < 0
                        ? Explanation.noMatch("not among the nearest in [" + field + "]")
                        : Explanation.match(
                                boost * scores[place], "within top k: among the nearest in [" + field + "]");
            }

            @Override
            public boolean isCacheable(LeafReaderContext segment) {
                return false;
            }
        };
    }

    private final class InSegment extends Scorer {
        private final float boost;
        private final DocIdSetIterator iterator;
        private float best;
        private int place;
        private int doc = -1;

        InSegment(int base, int from, int to, float boost) {
            this.boost = boost;
            this.place = from;
            for (int i = from; i < to; i++) best = Math.max(best, scores[i]);
            this.iterator = new DocIdSetIterator() {
                @Override
                public int docID() {
                    return doc;
                }

                @Override
                public int nextDoc() {
                    return advance(doc + 1);
                }

                @Override
                public int advance(int target) {
                    while (place < to && docs[place] - base < target) place++;
                    doc = place < to ? docs[place] - base : NO_MORE_DOCS;
                    return doc;
                }

                @Override
                public long cost() {
                    return (long) to - from;
                }
            };
        }

        @Override
        public int docID() {
            return doc;
        }

        @Override
        public DocIdSetIterator iterator() {
            return iterator;
        }

        @Override
        public float getMaxScore(int upTo) {
            return boost * best;
        }

        @Override
        public float score() {
            return boost * scores[place];
        }
    }

    @Override
    public void visit(QueryVisitor visitor) {
        if (visitor.acceptField(field)) visitor.visitLeaf(this);
    }

    @Override
    public long ramBytesUsed() {
        return RamUsageEstimator.sizeOf(docs) + RamUsageEstimator.sizeOf(scores);
    }

    @Override
    public String toString(String defaultField) {
        return "nearest(" + field + ", " + docs.length + " documents)";
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other;
    }

    @Override
    public int hashCode() {
        return System.identityHashCode(this);
    }
}
