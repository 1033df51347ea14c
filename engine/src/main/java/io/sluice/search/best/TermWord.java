package io.sluice.search.best;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import io.sluice.search.match.Condition;
import io.sluice.search.match.MatchHint;
import io.sluice.search.term.HeldDocs;
import io.sluice.search.term.HeldImpacts;
import io.sluice.search.term.MinCompetitiveImpact;
import io.sluice.search.term.ShardTerm;
import io.sluice.search.term.ShardTermStates;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.apache.lucene.index.FreqAndNormBuffer;
import org.apache.lucene.index.Impacts;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermStates;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.Similarity;
import org.apache.lucene.search.similarities.Similarity.BulkSimScorer;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/** A term, scored from its postings with Lucene's own arithmetic. Its statistics are gathered only if a score is needed. */
final class TermWord implements ShardWord, ListedWord {
    private static final int NEVER = Integer.MAX_VALUE;
    /** Scoring a scattered document from the file costs about as much as holding this many postings. */
    private static final int POSTINGS_A_SCORE = 32;

    private static final int DOCS_A_SOUGHT_POSTING = 8;

    private final ShardTerm term;

    private final IOFunction<TermStatistics, SimScorer> weighing;
    private long docFreq = -1;
    private @Nullable SimScorer scoring;
    private @Nullable BulkSimScorer bulk;
    private @Nullable IntsRefBuilder sought;
    private float most = Formula.ABSENT;

    TermWord(TermQuery query, float boost, Similarity similarity, ShardTermStates termStates) {
        this.term = termStates.find(query.getTerm());
        // Statistics to score by in place of the term's own.
        TermStates given = query.getTermStates();
        this.weighing = own -> similarity.scorer(
                boost,
                term.fieldStatistics(),
                given == null ? own : new TermStatistics(own.term(), given.docFreq(), given.totalTermFreq()));
    }

    TermWord(ShardTerm term, SimScorer scoring) {
        this.term = term;
        this.weighing = _ -> scoring;
    }

    private void weigh() throws IOException {
        if (docFreq >= 0) return;
        TermStatistics statistics = term.statistics();
        docFreq = statistics == null ? 0 : statistics.docFreq();
        if (statistics == null) return;
        scoring = weighing.apply(statistics);
        most = scoring.score(Float.MAX_VALUE, 1);
    }

    /** Some document must have it. */
    private SimScorer scoring() throws IOException {
        weigh();
        return Objects.requireNonNull(scoring);
    }

    /** Likewise. */
    TopHitsCache.Scale scale() throws IOException {
        CollectionStatistics field = term.fieldStatistics();
        return new TopHitsCache.Scale(most(), (float) field.sumTotalTermFreq() / field.docCount());
    }

    @Override
    public float most() throws IOException {
        weigh();
        return most;
    }

    @Override
    public float most(LeafReaderContext segment) throws IOException {
        return isIn(segment)
                ? scoring().score((float) term.mostFreq(segment), term.leastNorm(segment))
                : Formula.ABSENT;
    }

    @Override
    public long docFreq() throws IOException {
        weigh();
        return docFreq;
    }

    @Override
    public boolean isIn(LeafReaderContext segment) throws IOException {
        return term.docFreq(segment) > 0;
    }

    /** Most spellings of a fuzzy word are in few documents, which are sought among these. */
    @Override
    public boolean surelyLacks(LeafReaderContext segment, int[] docs, int size) throws IOException {
        long stretch = docs[size - 1] + 1L - docs[0];
        long postings = term.docFreq(segment) * stretch / segment.reader().maxDoc();
        HeldDocs held = postings * DOCS_A_SOUGHT_POSTING < size ? term.docs(segment, postings) : null;
        if (held == null || held.bits() != null) return false;
        if (sought == null) sought = new IntsRefBuilder();
        sought.clear();
        held.list(docs[0], docs[size - 1] + 1, sought);
        for (int i = 0, from = 0; i < sought.length(); i++) {
            from = ~Arrays.binarySearch(docs, from, size, sought.intAt(i));
            if (from < 0) return false;
        }
        return true;
    }

    @Override
    public DocIdSetIterator docs(LeafReaderContext segment) throws IOException {
        return term.postings(segment, PostingsEnum.NONE);
    }

    @Override
    public Condition reaching(float least) throws IOException {
        Condition all = new Condition.HasTerm(term);
        return least > 0
                ? new Condition.Hinted(all, new MatchHint.Scoring(new MinCompetitiveImpact(scoring(), least)))
                : all;
    }

    PostingsEnum withFrequencies(LeafReaderContext segment) throws IOException {
        return term.postings(segment, PostingsEnum.FREQS);
    }

    @Override
    public Cursor open(LeafReaderContext segment, PostingsBatch postingsBatch) {
        return new Cursor() {
            private @Nullable Cursor source;
            private boolean inMemory;

            @Override
            public void score(int[] docs, int size, float[] scores) throws IOException {
                if (source == null && term.surelyLacks(segment, docs, size)) {
                    Arrays.fill(scores, 0, size, Formula.ABSENT);
                    return;
                }
                HeldImpacts held = inMemory ? null : held(segment, size);
                if (held != null) source = inMemory(held);
                inMemory |= held != null;
                if (source == null) source = inFile(segment, postingsBatch);
                source.score(docs, size, scores);
            }
        };
    }

    /** Null if so many documents must be scored from the file. */
    @Nullable
    HeldImpacts held(LeafReaderContext segment, int docs) throws IOException {
        return term.impacts(segment, (long) POSTINGS_A_SCORE * docs);
    }

    BulkSimScorer bulkScoring() throws IOException {
        if (bulk == null) bulk = scoring().asBulkSimScorer();
        return bulk;
    }

    private Cursor inMemory(HeldImpacts held) throws IOException {
        BulkSimScorer scorer = bulkScoring();
        return (docs, size, scores) -> held.score(scorer, docs, size, scores, Formula.ABSENT);
    }

    private Cursor inFile(LeafReaderContext segment, PostingsBatch postingsBatch) throws IOException {
        PostingsEnum postings = withFrequencies(segment);
        Scores scorer = new Scores(segment, postingsBatch);
        DocAndFloatFeatureBuffer found = postingsBatch.postings;
        return (docs, size, scores) -> {
            found.growNoCopy(size);
            int count = 0;
            for (int i = 0, next = postings.docID(); i < size && next <= docs[size - 1]; i++) {
                if (next < docs[i]) next = postings.advance(docs[i]);
                if (next != docs[i]) continue;
                found.docs[count] = next;
                found.features[count++] = postings.freq();
            }
            scorer.spread(count, docs, size, scores);
        };
    }

    /**
     * Lucene skips a block of postings whose best cannot compete, and scores all of any other. Most of those are there for one
     * document that repeats the word, so here only the postings that are frequent enough have their norms read.
     */
    @Override
    public void findAlone(LeafReaderContext segment, Finds finds, PostingsBatch postingsBatch) throws IOException {
        ImpactsEnum postings = term.impacts(segment);
        Scores scorer = new Scores(segment, postingsBatch);
        DocAndFloatFeatureBuffer found = postingsBatch.postings;
        int leastNorm = term.leastNorm(segment);
        int openUpTo = -1;
        for (int from = 0, upTo; from != NO_MORE_DOCS; from = Math.max(postings.docID(), after(upTo))) {
            postings.advanceShallow(from);
            Impacts impacts = postings.getImpacts();
            float least = finds.leastFrom(from);
            if (from > openUpTo && impacts.numLevels() > 1) {
                upTo = openUpTo = impacts.getDocIdUpTo(1);
                if (leastFreq(impacts.getImpacts(1), leastNorm, least) == NEVER) continue;
            }
            upTo = impacts.getDocIdUpTo(0);
            int leastFreq = leastFreq(impacts.getImpacts(0), leastNorm, least);
            if (leastFreq == NEVER) continue;
            if (postings.docID() < from) postings.advance(from);
            postings.nextPostings(after(upTo), found);
            // A field without frequencies has one block for all its postings, and the minimum competitive score rises
            // within it.
            if (found.size > 0) upTo = found.docs[found.size - 1];
            scorer.score(keepFrequent(found, leastFreq));
            for (int i = 0; i < found.size; i++) {
                if (found.features[i] >= least) finds.offer(found.features[i], found.docs[i]);
            }
            finds.beat();
        }
    }

    private static int after(int doc) {
        return doc == NO_MORE_DOCS ? doc : doc + 1;
    }

    /** No rarer posting of a block scores so much. Its impacts rise in both frequency and norm, and bound all its postings. */
    private int leastFreq(FreqAndNormBuffer impacts, int leastNorm, float least) throws IOException {
        SimScorer scorer = scoring();
        for (int i = 0, freq = 1; i < impacts.size; freq = impacts.freqs[i++] + 1) {
            long norm = Math.max(leastNorm, impacts.norms[i] & 0xFF);
            if (scorer.score(impacts.freqs[i], norm) < least) continue;
            // The last block has no impacts of its own, and claims any frequency.
            return freq < impacts.freqs[i] && scorer.score(freq, norm) < least ? freq + 1 : freq;
        }
        return NEVER;
    }

    private static int keepFrequent(DocAndFloatFeatureBuffer postings, int leastFreq) {
        if (leastFreq == 1) return postings.size;
        int kept = 0;
        for (int i = 0; i < postings.size; i++) {
            if (postings.features[i] < leastFreq) continue;
            postings.docs[kept] = postings.docs[i];
            postings.features[kept++] = postings.features[i];
        }
        return kept;
    }

    /** Opens one segment's norms once there is something to score. */
    final class Scores {
        private final LeafReaderContext segment;
        private final PostingsBatch postingsBatch;
        private @Nullable NumericDocValues norms;

        Scores(LeafReaderContext segment, PostingsBatch postingsBatch) {
            this.segment = segment;
            this.postingsBatch = postingsBatch;
        }

        /** Scores the scratch's postings, which are of some of these documents, into those documents' places. */
        void spread(int postings, int[] docs, int size, float[] scores) throws IOException {
            score(postings);
            Arrays.fill(scores, 0, size, Formula.ABSENT);
            DocAndFloatFeatureBuffer found = postingsBatch.postings;
            for (int i = 0, next = 0; next < postings; i++) {
                if (docs[i] == found.docs[next]) scores[i] = found.features[next++];
            }
        }

        void score(int postings) throws IOException {
            postingsBatch.postings.size = postings;
            if (postings == 0) return;
            if (norms == null)
                norms = segment.reader().getNormValues(term.term().field());
            postingsBatch.score(scoring(), norms);
        }
    }
}
