package io.sluice.search.best;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;

/** Runs the {@link ScorePasses} of one formula over one shard. */
final class ScoreSearch {
    /** Scoring a document that an intersection found costs about as much as reading this many postings of a filter. */
    private static final int POSTINGS_A_SCORE = 20;

    /** Intersecting with so common a word rules out little. If it is optional, it <i>rides</i> along in the passes over each other word. */
    private static final int DOCS_A_POSTING_OF_A_RIDER = 4;

    private final BestScores best;
    private final Formula formula;
    private final ShardScoreState scoreState;
    private final CompetingShard shard;
    private final List<ShardWord> words = new ArrayList<>();
    private final ScorePasses passes;
    private final int riders;
    private boolean maySweep;
    private @Nullable BatchScorer batchScorer;

    ScoreSearch(BestScores best, ShardScoreState scoreState, Formula formula) throws IOException {
        this.best = best;
        this.formula = formula;
        this.scoreState = scoreState;
        this.shard = scoreState.shard;
        float[] most = new float[formula.words().size()];
        int common = 0;
        for (int i = 0; i < most.length; i++) {
            ShardWord word = scoreState.open(formula.words().get(i));
            words.add(word);
            most[i] = word.most();
            if (word.docFreq() * DOCS_A_POSTING_OF_A_RIDER > shard.docs()) common |= 1 << i;
        }
        this.passes = new ScorePasses(formula, most);
        this.riders = common & passes.optional();
        this.maySweep = most.length > 2 && passes.optional() != ScorePasses.NONE;
    }

    float most() {
        return passes.most();
    }

    float promise() {
        return passes.promise(scoreState.least());
    }

    void runNextPass() throws IOException {
        int set = passes.choose(scoreState.least());
        List<ShardWord> wanted = wordsOf(set);
        boolean narrow = isWorthFilteringFirst(wanted);
        if (wanted.size() > 1 && !narrow && swept()) return;
        boolean ridden = !narrow && wanted.size() > 1 && Integer.bitCount(set & ~riders) == 1;
        if (ridden) {
            wanted = wordsOf(set & ~riders);
            passes.cover(set & ~riders, riders);
        } else {
            passes.cover(set, wanted.size() > 1 ? ScorePasses.ANY : ScorePasses.NONE);
        }
        for (LeafReaderContext segment : scoreState.unsearched()) {
            if (!areIn(wanted, segment)) continue;
            FilteringCollector collector = new FilteringCollector(best, scoreState, segment);
            if (ridden) findWithRiders(wanted.getFirst(), collector);
            else if (mostIn(wanted, segment) >= collector.leastFrom(0)) find(wanted, narrow, collector);
        }
    }

    /** In place of all passes over several words, if that is quicker. Only the first such pass asks. */
    private boolean swept() throws IOException {
        TermSweep sweep = maySweep ? TermSweep.of(formula, words, shard, best.postingsBatch) : null;
        maySweep = false;
        if (sweep == null) return false;
        passes.coverAllButSingleWords();
        for (LeafReaderContext segment : scoreState.unsearched()) {
            FilteringCollector collector = new FilteringCollector(best, scoreState, segment);
            if (mostIn(words, segment) >= collector.leastFrom(0)) sweep.run(collector);
        }
        return true;
    }

    private List<ShardWord> wordsOf(int set) {
        List<ShardWord> some = new ArrayList<>();
        for (int i = 0; i < words.size(); i++) {
            if (ScorePasses.has(set, i)) some.add(words.get(i));
        }
        return some;
    }

    private void find(List<ShardWord> wanted, boolean narrow, FilteringCollector collector) throws IOException {
        // A document that has more words is offered with too low a score here, and with its own by another pass.
        if (wanted.size() == 1 && !narrow)
            wanted.getFirst().findAlone(collector.segment, collector, best.postingsBatch);
        else findTogether(wanted, narrow, collector);
    }

    /** Skips by the word's own scores, as if every document had all the riders at their best. */
    private void findWithRiders(ShardWord word, FilteringCollector collector) throws IOException {
        double allowance = mostOf(wordsOf(riders), collector.segment);
        BatchScorer next = batchScorer();
        ShardWord.Finds finds = new ShardWord.Finds() {
            @Override
            public float leastFrom(int doc) {
                return (float) Math.max(0, collector.leastFrom(doc) / ScorePasses.SLACK - allowance);
            }

            @Override
            public void offer(float score, int doc) throws IOException {
                next.add(doc, collector);
            }

            @Override
            public void beat() {
                collector.beat();
            }
        };
        if (word.most(collector.segment) < finds.leastFrom(0)) return;
        // The heat uses the search's own while this is under way.
        word.findAlone(collector.segment, finds, new PostingsBatch());
        next.finish(collector);
    }

    private static boolean areIn(List<ShardWord> wanted, LeafReaderContext segment) throws IOException {
        for (ShardWord word : wanted) {
            if (!word.isIn(segment)) return false;
        }
        return true;
    }

    /** A pass over several words answers for the documents that have others too. */
    private float mostIn(List<ShardWord> wanted, LeafReaderContext segment) throws IOException {
        if (wanted.size() == 1) return wanted.getFirst().most(segment);
        return (float) (mostOf(words, segment) * ScorePasses.SLACK);
    }

    private static double mostOf(List<ShardWord> some, LeafReaderContext segment) throws IOException {
        double most = 0;
        for (ShardWord word : some) most += Math.max(0, word.most(segment));
        return most;
    }

    private boolean isWorthFilteringFirst(List<ShardWord> wanted) throws IOException {
        double docs = shard.docs();
        double found = docs;
        for (ShardWord word : wanted) found *= word.docFreq() / docs;
        long filtered = shard.accessFilter().scanLength();
        return shard.accessFilter().narrows() && filtered < found * (wanted.size() == 1 ? 0.5 : POSTINGS_A_SCORE);
    }

    private void findTogether(List<ShardWord> wanted, boolean narrow, FilteringCollector collector) throws IOException {
        List<DocIdSetIterator> lists = new ArrayList<>();
        for (ShardWord word : wanted) lists.add(word.docs(collector.segment));
        if (narrow) lists.add(shard.accessFilter().narrowestIn(collector.segment));
        BatchScorer next = batchScorer();
        best.intersection.forEach(lists, collector.segment.reader().maxDoc(), doc -> next.add(doc, collector));
        next.finish(collector);
    }

    void score(int[] docs, LeafReaderContext segment) throws IOException {
        FilteringCollector collector = new FilteringCollector(best, scoreState, segment);
        for (int doc : docs) batchScorer().add(doc, collector);
        batchScorer().finish(collector);
    }

    private BatchScorer batchScorer() throws IOException {
        if (batchScorer == null) batchScorer = new BatchScorer(formula, words, best.postingsBatch);
        return batchScorer;
    }
}
