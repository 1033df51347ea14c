package io.sluice.search.best;

import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BulkScorer;
import org.apache.lucene.search.ConstantScoreScorerSupplier;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** A phrase, a set of synonyms, a constant score or any other part of a query that Lucene bounds and scores as a whole. */
final class LuceneWord implements ShardWord {
    private static final int DOCS_A_BEAT = 1 << 18;

    private final Weight weight;
    private final float[] mostBySegment;
    private float most = Formula.ABSENT;
    private long docFreq;

    LuceneWord(Formula.Word word, IndexSearcher shard) throws IOException {
        this.weight = shard.createWeight(word.query(), ScoreMode.TOP_SCORES, word.boost());
        this.mostBySegment = new float[shard.getLeafContexts().size()];
        for (LeafReaderContext segment : shard.getLeafContexts()) {
            ScorerSupplier supplier = weight.scorerSupplier(segment);
            mostBySegment[segment.ord] = Formula.ABSENT;
            if (supplier == null) continue;
            Scorer scorer = supplier.get(1);
            scorer.advanceShallow(0);
            mostBySegment[segment.ord] = scorer.getMaxScore(DocIdSetIterator.NO_MORE_DOCS);
            most = Math.max(most, mostBySegment[segment.ord]);
            docFreq += Math.min(segment.reader().maxDoc(), scorer.iterator().cost());
        }
    }

    @Override
    public float most() {
        return most;
    }

    @Override
    public float most(LeafReaderContext segment) {
        return mostBySegment[segment.ord];
    }

    @Override
    public long docFreq() {
        return docFreq;
    }

    @Override
    public boolean isIn(LeafReaderContext segment) {
        return most(segment) != Formula.ABSENT;
    }

    /** Lucene may have learned since it was first asked that the segment has no match. */
    private ScorerSupplier supplier(LeafReaderContext segment) throws IOException {
        ScorerSupplier supplier = weight.scorerSupplier(segment);
        return supplier != null
                ? supplier
                : ConstantScoreScorerSupplier.fromIterator(
                        DocIdSetIterator.empty(),
                        0,
                        ScoreMode.TOP_SCORES,
                        segment.reader().maxDoc());
    }

    @Override
    public DocIdSetIterator docs(LeafReaderContext segment) throws IOException {
        return approximation(supplier(segment).get(1));
    }

    static DocIdSetIterator approximation(Scorer scorer) {
        TwoPhaseIterator confirmation = scorer.twoPhaseIterator();
        return confirmation == null ? scorer.iterator() : confirmation.approximation();
    }

    @Override
    public Cursor open(LeafReaderContext segment, PostingsBatch postingsBatch) throws IOException {
        return cursorOf(supplier(segment).get(1));
    }

    static Cursor cursorOf(Scorer scorer) {
        TwoPhaseIterator confirmation = scorer.twoPhaseIterator();
        DocIdSetIterator matches = confirmation == null ? scorer.iterator() : confirmation.approximation();
        return (docs, size, scores) -> {
            for (int i = 0; i < size; i++) {
                boolean has = Intersection.has(matches, docs[i]) && (confirmation == null || confirmation.matches());
                scores[i] = has ? scorer.score() : Formula.ABSENT;
            }
        };
    }

    @Override
    public void findAlone(LeafReaderContext segment, Finds finds, PostingsBatch postingsBatch) throws IOException {
        ScorerSupplier supplier = supplier(segment);
        supplier.setTopLevelScoringClause();
        BulkScorer scorer = supplier.bulkScorer();
        LeafCollector collector = new Offers(finds);
        int maxDoc = segment.reader().maxDoc();
        for (int next = 0; next < maxDoc; finds.beat())
            next = scorer.score(collector, null, next, (int) Math.min(maxDoc, (long) next + DOCS_A_BEAT));
    }

    private static final class Offers implements LeafCollector {
        private final Finds finds;
        private @Nullable Scorable scorer;
        private float least;
        private int nextDoc;

        Offers(Finds finds) {
            this.finds = finds;
        }

        @Override
        public void setScorer(Scorable given) throws IOException {
            scorer = given;
            least = finds.leastFrom(nextDoc);
            if (least > 0) given.setMinCompetitiveScore(least);
        }

        @Override
        public void collect(int doc) throws IOException {
            Scorable scores = Objects.requireNonNull(scorer);
            float score = scores.score();
            if (score < least) return;
            finds.offer(score, doc);
            if (finds.leastFrom(doc + 1) > least) {
                nextDoc = doc + 1;
                setScorer(scores);
            }
        }
    }
}
