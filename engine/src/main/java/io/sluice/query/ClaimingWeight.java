package io.sluice.query;

import com.sun.management.ThreadMXBean;
import io.sluice.query.clause.FilterClause;
import io.sluice.query.clause.FurtherReading;
import io.sluice.query.clause.Spellings;
import io.sluice.query.limit.OpenClauses;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.score.FunctionScoreQuery;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.BulkScorer;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.ConstantScoreScorerSupplier;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.FilterWeight;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A clause that tells {@link OpenClauses} what it allocated as it was opened. Only then does Lucene find the terms of a pattern, or
 * choose between a set of a range's matches and checking each value, so any estimate is far too high for some requests or too low
 * for others. The claim comes one clause late, which is a few megabytes.
 */
final class ClaimingWeight extends FilterWeight {
    /** It counts only for platform threads, which are those that search. */
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** A query has too few clauses for this to matter, and those of a filter aggregation are claimed it beforehand. */
    private static final int FREE_BYTES = 3 << 10;

    /** Beside its set, a pattern keeps up to 16 terms open. */
    private static final int MOST_BYTES_BESIDE_A_SET = 112 << 10;

    /** A set costs a look at every candidate in the segment, however few the search would have asked about. */
    private static final int LEAST_GAIN_OF_A_SET = 16;

    private static final int DOCS_BETWEEN_CHECKS = 1_024;

    private final OpenClauses open;
    private final ScoreMode mode;

    private ClaimingWeight(Weight weight, ScoreMode mode, OpenClauses open) {
        super(weight);
        this.mode = mode;
        this.open = open;
    }

    static Weight of(Query query, Weight weight, ScoreMode mode, OpenClauses open) {
        if (!mayTakeMuch(query)) return weight;
        open.letGo();
        return new ClaimingWeight(weight, mode, open);
    }

    private static boolean mayTakeMuch(Query query) {
        return switch (query) {
            // Their text says what they take.
            case TermQuery _, SynonymQuery _, PhraseQuery _, MatchAllDocsQuery _, MatchNoDocsQuery _ -> false;
            // Their clauses claim for themselves.
            case BooleanQuery _,
                    DisjunctionMaxQuery _,
                    ConstantScoreQuery _,
                    FilterClause _,
                    FurtherReading _,
                    Spellings _,
                    FunctionScoreQuery _ -> false;
            case BoostQuery boosted -> mayTakeMuch(boosted.getQuery());
            default -> true;
        };
    }

    @Override
    public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext segment) throws IOException {
        RequestWork.checkIn();
        long before = THREADS.getCurrentThreadAllocatedBytes();
        ScorerSupplier supplier = in.scorerSupplier(segment);
        if (supplier == null) return null;
        long bytes = THREADS.getCurrentThreadAllocatedBytes() - before;
        // Only phrases open their terms this early, and an unfinished one may have a thousand.
        boolean wide = bytes > Math.max(MOST_BYTES_BESIDE_A_SET, LEAST_GAIN_OF_A_SET * bytesOfASet(segment));
        if (wide && !mode.needsScores() && open.on(segment).isCrowded()) return asASet(supplier, segment);
        claim(segment, bytes);
        return new Claiming(supplier, segment, bytes);
    }

    private ScorerSupplier asASet(ScorerSupplier supplier, LeafReaderContext segment) throws IOException {
        claim(segment, bytesOfASet(segment));
        FixedBitSet matches = new FixedBitSet(segment.reader().maxDoc());
        Scorer scorer = supplier.get(Long.MAX_VALUE);
        TwoPhaseIterator confirmation = scorer.twoPhaseIterator();
        DocIdSetIterator candidates = confirmation == null ? scorer.iterator() : confirmation.approximation();
        for (int seen = 0; candidates.nextDoc() != DocIdSetIterator.NO_MORE_DOCS; seen++) {
            if (seen % DOCS_BETWEEN_CHECKS == 0) RequestWork.checkIn();
            if (confirmation == null || confirmation.matches()) matches.set(candidates.docID());
        }
        return ConstantScoreScorerSupplier.fromIterator(
                new BitSetIterator(matches, matches.cardinality()), 0, mode, matches.length());
    }

    private static long bytesOfASet(LeafReaderContext segment) {
        return segment.reader().maxDoc() / Byte.SIZE;
    }

    private void claim(LeafReaderContext segment, long bytes) {
        open.on(segment).set(this, Math.max(0, bytes - FREE_BYTES));
    }

    private final class Claiming extends ScorerSupplier {
        private final ScorerSupplier supplier;
        private final LeafReaderContext segment;
        private final long ownBytes;

        Claiming(ScorerSupplier supplier, LeafReaderContext segment, long ownBytes) {
            this.supplier = supplier;
            this.segment = segment;
            this.ownBytes = ownBytes;
        }

        @Override
        public Scorer get(long leadCost) throws IOException {
            return claimed(() -> supplier.get(leadCost));
        }

        @Override
        public BulkScorer bulkScorer() throws IOException {
            return claimed(supplier::bulkScorer);
        }

        private <T> T claimed(IOSupplier<T> opening) throws IOException {
            RequestWork.checkIn();
            long before = THREADS.getCurrentThreadAllocatedBytes();
            T scorer = opening.get();
            long allocated = THREADS.getCurrentThreadAllocatedBytes() - before;
            // Whatever it allocated beyond that is garbage.
            claim(segment, ownBytes + Math.min(allocated, bytesOfASet(segment) + MOST_BYTES_BESIDE_A_SET));
            return scorer;
        }

        @Override
        public long cost() {
            return supplier.cost();
        }

        @Override
        public void setTopLevelScoringClause() throws IOException {
            supplier.setTopLevelScoringClause();
        }
    }
}
