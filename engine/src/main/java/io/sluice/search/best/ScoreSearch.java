package io.sluice.search.best;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;

/** Runs the {@link Passes} of one formula over one shard. */
final class ScoreSearch {
    /** Scoring a document that an intersection found costs about as much as reading this many postings of a filter. */
    private static final int POSTINGS_A_SCORE = 20;

    /** Intersecting with so common a word rules out little. If it is optional, it <i>rides</i> along in the passes over each other word. */
    private static final int DOCS_A_POSTING_OF_A_RIDER = 4;

    private final BestScores best;
    private final Formula formula;
    private final Contest contest;
    private final Shard shard;
    private final List<ShardWord> words = new ArrayList<>();
    private final Passes passes;
    private final int riders;
    private boolean maySweep;
    private @Nullable Heat heat;

    ScoreSearch(BestScores best, Contest contest, Formula formula) throws IOException {
        this.best = best;
        this.formula = formula;
        this.contest = contest;
        this.shard = contest.shard;
        float[] most = new float[formula.words().size()];
        int common = 0;
        for (int i = 0; i < most.length; i++) {
            ShardWord word = contest.open(formula.words().get(i));
            words.add(word);
            most[i] = word.most();
            if (word.docFreq() * DOCS_A_POSTING_OF_A_RIDER > shard.docs()) common |= 1 << i;
        }
        this.passes = new Passes(formula, most);
        this.riders = common & passes.optional();
        this.maySweep = most.length > 2 && passes.optional() != Passes.NONE;
    }

    float most() {
        return passes.most();
    }

    float promise() {
        return passes.promise(contest.least());
    }

    void runNextPass() throws IOException {
        int set = passes.choose(contest.least());
        List<ShardWord> wanted = wordsOf(set);
        boolean narrow = isWorthFilteringFirst(wanted);
        if (wanted.size() > 1 && !narrow && swept()) return;
        boolean ridden = !narrow && wanted.size() > 1 && Integer.bitCount(set & ~riders) == 1;
        if (ridden) {
            wanted = wordsOf(set & ~riders);
            passes.cover(set & ~riders, riders);
        } else {
            passes.cover(set, wanted.size() > 1 ? Passes.ANY : Passes.NONE);
        }
        for (LeafReaderContext segment : contest.unsearched()) {
            if (!areIn(wanted, segment)) continue;
            Gate gate = new Gate(best, contest, segment);
            if (ridden) findWithRiders(wanted.getFirst(), gate);
            else if (mostIn(wanted, segment) >= gate.leastFrom(0)) find(wanted, narrow, gate);
        }
    }

    /** In place of all passes over several words, if that is quicker. Only the first such pass asks. */
    private boolean swept() throws IOException {
        Sweep sweep = maySweep ? Sweep.of(formula, words, shard, best.scratch) : null;
        maySweep = false;
        if (sweep == null) return false;
        passes.coverAllButSingleWords();
        for (LeafReaderContext segment : contest.unsearched()) {
            Gate gate = new Gate(best, contest, segment);
            if (mostIn(words, segment) >= gate.leastFrom(0)) sweep.run(gate);
        }
        return true;
    }

    private List<ShardWord> wordsOf(int set) {
        List<ShardWord> some = new ArrayList<>();
        for (int i = 0; i < words.size(); i++) {
            if (Passes.has(set, i)) some.add(words.get(i));
        }
        return some;
    }

    private void find(List<ShardWord> wanted, boolean narrow, Gate gate) throws IOException {
        // A document that has more words is offered with too low a score here, and with its own by another pass.
        if (wanted.size() == 1 && !narrow) wanted.getFirst().findAlone(gate.segment, gate, best.scratch);
        else findTogether(wanted, narrow, gate);
    }

    /** Skips by the word's own scores, as if every document had all the riders at their best. */
    private void findWithRiders(ShardWord word, Gate gate) throws IOException {
        double allowance = mostOf(wordsOf(riders), gate.segment);
        Heat next = heat();
        ShardWord.Finds finds = new ShardWord.Finds() {
            @Override
            public float leastFrom(int doc) {
                return (float) Math.max(0, gate.leastFrom(doc) / Passes.SLACK - allowance);
            }

            @Override
            public void offer(float score, int doc) throws IOException {
                next.add(doc, gate);
            }

            @Override
            public void beat() {
                gate.beat();
            }
        };
        if (word.most(gate.segment) < finds.leastFrom(0)) return;
        // The heat uses the search's own while this is under way.
        word.findAlone(gate.segment, finds, new Scratch());
        next.finish(gate);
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
        return (float) (mostOf(words, segment) * Passes.SLACK);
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
        long filtered = shard.sieve().scanLength();
        return shard.sieve().narrows() && filtered < found * (wanted.size() == 1 ? 0.5 : POSTINGS_A_SCORE);
    }

    private void findTogether(List<ShardWord> wanted, boolean narrow, Gate gate) throws IOException {
        List<DocIdSetIterator> lists = new ArrayList<>();
        for (ShardWord word : wanted) lists.add(word.docs(gate.segment));
        if (narrow) lists.add(shard.sieve().narrowestIn(gate.segment));
        Heat next = heat();
        best.intersection.forEach(lists, gate.segment.reader().maxDoc(), best.pulse, doc -> next.add(doc, gate));
        next.finish(gate);
    }

    void score(int[] docs, LeafReaderContext segment) throws IOException {
        Gate gate = new Gate(best, contest, segment);
        for (int doc : docs) heat().add(doc, gate);
        heat().finish(gate);
    }

    private Heat heat() throws IOException {
        if (heat == null) heat = new Heat(formula, words, best.scratch);
        return heat;
    }
}
