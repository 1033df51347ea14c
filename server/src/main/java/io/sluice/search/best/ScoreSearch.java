package io.sluice.search.best;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.TermScorer;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;

/** Runs the {@link Passes} of one formula over one shard. */
final class ScoreSearch {
    /** Scoring a document that an intersection found costs about as much as reading this many postings of a filter. */
    private static final int POSTINGS_A_SCORE = 20;

    private final BestScores best;
    private final Formula formula;
    private final Contest contest;
    private final Shard shard;

    /** Those that the shard has, the weightiest first. */
    private final List<ShardWord> words = new ArrayList<>();

    private final Passes passes;
    private @Nullable Heat heat;

    ScoreSearch(BestScores best, Contest contest, Formula formula) throws IOException {
        this.best = best;
        this.formula = formula;
        this.contest = contest;
        this.shard = contest.shard;
        float[] most = new float[formula.words().size()];
        Arrays.fill(most, Formula.ABSENT);
        for (int i = 0; i < most.length; i++) {
            ShardWord word = ShardWord.of(i, formula.words().get(i), shard.searcher());
            if (word == null) continue;
            words.add(word);
            most[i] = word.most();
        }
        words.sort(Comparator.comparingDouble(ShardWord::most).reversed());
        this.passes = new Passes(formula, most);
    }

    void addScalesTo(Map<Formula.Word, KeptFinalists.Scale> scales) {
        for (ShardWord word : words)
            scales.put(formula.words().get(word.index()), new KeptFinalists.Scale(word.most(), word.meanLength()));
    }

    float promise() {
        return passes.promise(best.least());
    }

    void runNextPass(Intersection intersection) throws IOException {
        int set = passes.next(best.least());
        List<ShardWord> wanted =
                words.stream().filter(word -> Passes.has(set, word.index())).toList();
        boolean narrow = isWorthFilteringFirst(wanted);
        for (LeafReaderContext segment : contest.unsearched()) {
            if (wanted.size() == 1 && !narrow) findAlone(wanted.getFirst(), segment);
            else findTogether(wanted, narrow, segment, intersection);
        }
    }

    private boolean isWorthFilteringFirst(List<ShardWord> wanted) {
        double docs = shard.searcher().getIndexReader().maxDoc();
        double found = docs;
        for (ShardWord word : wanted) found *= word.states().docFreq() / docs;
        long filtered = shard.sieve().scanLength();
        return shard.sieve().narrows() && filtered < found * (wanted.size() == 1 ? 0.5 : POSTINGS_A_SCORE);
    }

    /** A document that has more words is offered with too low a score here, and with its own by another pass. */
    private void findAlone(ShardWord word, LeafReaderContext segment) throws IOException {
        TermsEnum term = word.in(segment);
        if (term == null) return;
        int base = shard.firstDoc() + segment.docBase;
        Scorer scorer = new TermScorer(term.impacts(PostingsEnum.FREQS), word.scoring(), word.norms(segment), true);
        Sieve.Cursor sieve = shard.sieve().open(segment);
        DocAndFloatFeatureBuffer batch = best.batch;
        scorer.setMinCompetitiveScore(best.leastFrom(base));
        DocIdSetIterator docs = scorer.iterator();
        for (docs.nextDoc(); docs.docID() != DocIdSetIterator.NO_MORE_DOCS; ) {
            best.pulse.run();
            scorer.nextDocsAndScores(DocIdSetIterator.NO_MORE_DOCS, null, batch);
            if (batch.size == 0) return;
            float least = best.leastFrom(base + batch.docs[0]);
            for (int i = 0; i < batch.size; i++) {
                if (batch.features[i] >= least) contest.offer(batch.features[i], batch.docs[i], segment, sieve);
            }
            scorer.setMinCompetitiveScore(best.leastFrom(base + batch.docs[batch.size - 1]));
        }
    }

    private void findTogether(
            List<ShardWord> wanted, boolean narrow, LeafReaderContext segment, Intersection intersection)
            throws IOException {
        List<DocIdSetIterator> postings = new ArrayList<>();
        for (ShardWord word : wanted) {
            TermsEnum term = word.in(segment);
            if (term == null) return;
            postings.add(term.postings(null, PostingsEnum.NONE));
        }
        if (narrow) postings.add(shard.sieve().narrowestIn(segment));
        score(segment, action -> intersection.forEach(postings, segment.reader().maxDoc(), best.pulse, action));
    }

    void score(int[] docs, LeafReaderContext segment) throws IOException {
        score(segment, action -> {
            for (int doc : docs) action.accept(doc);
        });
    }

    private void score(LeafReaderContext segment, IOConsumer<Intersection.Action> docs) throws IOException {
        Sieve.Cursor sieve = shard.sieve().open(segment);
        Heat.Finisher finisher = (doc, score) -> contest.offer(score, doc, segment, sieve);
        if (heat == null) heat = new Heat(best, formula, words);
        Heat next = heat;
        docs.accept(doc -> {
            if (next.add(doc)) next.run(segment, finisher);
        });
        next.run(segment, finisher);
        next.leaveSegment();
    }
}
