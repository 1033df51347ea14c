package io.sluice.search.best;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermState;
import org.apache.lucene.index.TermStates;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.TermScorer;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** Runs the {@link Passes} of one formula over one shard. */
final class ScoreSearch {
    private final BestScores best;
    private final Formula formula;
    private final Shard shard;
    private final TermStates[] states;
    private final @Nullable SimScorer[] scoring;
    private final float[] most;
    private final Passes passes;

    ScoreSearch(BestScores best, Formula formula, Shard shard) throws IOException {
        this.best = best;
        this.formula = formula;
        this.shard = shard;
        int words = formula.words().size();
        this.states = new TermStates[words];
        this.scoring = new SimScorer[words];
        this.most = new float[words];
        IndexSearcher searcher = shard.searcher();
        for (int i = 0; i < words; i++) {
            Formula.Word word = formula.words().get(i);
            states[i] = TermStates.build(searcher, word.term(), true);
            most[i] = Formula.ABSENT;
            if (states[i].docFreq() == 0) continue;
            SimScorer scores = scoring[i] = searcher.getSimilarity()
                    .scorer(
                            word.boost(),
                            searcher.collectionStatistics(word.term().field()),
                            searcher.termStatistics(word.term(), states[i].docFreq(), states[i].totalTermFreq()));
            most[i] = scores.score(Float.MAX_VALUE, 1);
        }
        this.passes = new Passes(formula, most);
    }

    long postings() {
        long postings = 0;
        for (TermStates word : states) postings += word.docFreq();
        return postings;
    }

    float promise() {
        return passes.promise(best.least());
    }

    void runNextPass(Intersection intersection) throws IOException {
        int set = passes.next(best.least());
        for (LeafReaderContext segment : shard.searcher().getLeafContexts()) {
            if (Integer.bitCount(set) == 1) findOne(Integer.numberOfTrailingZeros(set), segment);
            else findTogether(set, segment, intersection);
        }
    }

    /** A document that has more words is offered with too low a score here, and with its own by another pass. */
    private void findOne(int word, LeafReaderContext segment) throws IOException {
        TermsEnum term = seek(word, segment);
        if (term == null) return;
        int base = shard.firstDoc() + segment.docBase;
        Scorer scorer = new TermScorer(term.impacts(PostingsEnum.FREQS), scoring[word], norms(word, segment), true);
        Sieve.Cursor sieve = shard.sieve().open(segment);
        DocAndFloatFeatureBuffer batch = new DocAndFloatFeatureBuffer();
        scorer.setMinCompetitiveScore(best.leastFrom(base));
        DocIdSetIterator docs = scorer.iterator();
        for (docs.nextDoc(); docs.docID() != DocIdSetIterator.NO_MORE_DOCS; ) {
            best.pulse.run();
            scorer.nextDocsAndScores(DocIdSetIterator.NO_MORE_DOCS, null, batch);
            if (batch.size == 0) return;
            float least = best.leastFrom(base + batch.docs[0]);
            for (int i = 0; i < batch.size; i++) {
                if (batch.features[i] >= least) offer(batch.features[i], batch.docs[i], base, sieve);
            }
            scorer.setMinCompetitiveScore(best.leastFrom(base + batch.docs[batch.size - 1]));
        }
    }

    private void findTogether(int set, LeafReaderContext segment, Intersection intersection) throws IOException {
        List<DocIdSetIterator> postings = new ArrayList<>();
        for (int word = 0; word < most.length; word++) {
            if (!Passes.has(set, word)) continue;
            TermsEnum term = seek(word, segment);
            if (term == null) return;
            postings.add(term.postings(null, PostingsEnum.NONE));
        }
        int base = shard.firstDoc() + segment.docBase;
        Sieve.Cursor sieve = shard.sieve().open(segment);
        @Nullable Scorer[] scorers = new Scorer[most.length];
        float[] scores = new float[most.length];
        intersection.forEach(postings, segment.reader().maxDoc(), best.pulse, doc -> {
            // Each word's true score replaces its bound, until the document is scored or is out of the running.
            System.arraycopy(most, 0, scores, 0, scores.length);
            for (int word = 0; word < scores.length; word++) {
                if (word > 0 && formula.score(scores) * Passes.SLACK < best.least()) return;
                Scorer scorer = scorers[word];
                if (scorer == null) scorer = scorers[word] = scorer(word, segment);
                scores[word] = Intersection.has(scorer.iterator(), doc) ? scorer.score() : Formula.ABSENT;
            }
            offer(formula.score(scores), doc, base, sieve);
        });
    }

    private void offer(float score, int doc, int base, Sieve.Cursor sieve) throws IOException {
        if (score >= best.leastFrom(base + doc) && sieve.passes(doc)) best.offer(score, base + doc);
    }

    private Scorer scorer(int word, LeafReaderContext segment) throws IOException {
        TermsEnum term = seek(word, segment);
        return term == null
                ? new ConstantScoreScorer(0, ScoreMode.COMPLETE, DocIdSetIterator.empty())
                : new TermScorer(term.postings(null, PostingsEnum.FREQS), scoring[word], norms(word, segment));
    }

    private @Nullable NumericDocValues norms(int word, LeafReaderContext segment) throws IOException {
        return segment.reader().getNormValues(formula.words().get(word).term().field());
    }

    private @Nullable TermsEnum seek(int word, LeafReaderContext segment) throws IOException {
        IOSupplier<TermState> found = states[word].get(segment);
        TermState state = found == null ? null : found.get();
        if (state == null) return null;
        Term term = formula.words().get(word).term();
        TermsEnum terms = segment.reader().terms(term.field()).iterator();
        terms.seekExact(term.bytes(), state);
        return terms;
    }
}
