package io.sluice.search.best;

import io.sluice.query.score.FunctionScoreQuery;
import io.sluice.query.score.ScoreBound;
import io.sluice.search.column.Thresholds;
import io.sluice.search.match.OpeningCost;
import io.sluice.search.plan.StrategyAbandoned;
import io.sluice.search.plan.Technique.Cache;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.jspecify.annotations.Nullable;

/**
 * The best-scoring documents of some shards, for a query of words in fields.
 *
 * <p>Lucene goes through documents in order, and scores every posting of a word until the minimum competitive score has risen above that word.
 * Here the most promising combination of words comes first, in whichever field and shard. Finding it reads no frequencies or
 * norms, and what it finds usually rules out the long postings altogether.
 */
public final class BestScores {
    /** Top hits score at least this share of the minimum competitive score, which leaves room for scores to shift and for hits to be deleted. */
    private static final float SHARE_OF_A_FINALIST = 0.97f;

    /** Words are tried in pairs, so more would cost more than Lucene's one pass. */
    private static final int MAX_WORDS = 6;

    /** A smaller shard is searched as quickly as its top hits are scored again. */
    private static final int LEAST_DOCS_TO_KEEP = 100_000;

    final PostingsBatch postingsBatch = new PostingsBatch();
    final Intersection intersection = new Intersection();
    private final HitQueue hitQueue;
    private boolean keeping = true;

    private BestScores(int wanted) {
        this.hitQueue = new HitQueue(wanted);
    }

    /**
     * Best first.
     *
     * @throws StrategyAbandoned if Lucene would do as well
     */
    public static ScoreDoc[] find(Query query, List<CompetingShard> shards, int wanted, TopHitsCache kept)
            throws IOException {
        BestScores best = new BestScores(wanted);
        List<ShardScoreState> scoreStates = new ArrayList<>();
        List<ScoreSearch> searches = new ArrayList<>();
        for (CompetingShard shard : shards) {
            ShardScoreState scoreState = best.enter(query, shard);

            scoreStates.add(scoreState);
            searches.addAll(scoreState.searches);
        }
        if (best.keeping) {
            for (ShardScoreState scoreState : scoreStates) scoreState.recall(kept);
            for (ShardScoreState scoreState : scoreStates) scoreState.skipWhatCannotWin();
        }
        for (ScoreSearch next; (next = mostPromising(searches)) != null; ) next.runNextPass();
        if (best.keeping) {
            for (ShardScoreState scoreState : scoreStates) scoreState.keep(kept);
        }
        List<ScoreDoc> found = new ArrayList<>();
        for (HitQueue.Place place : best.hitQueue.places()) found.add(new ScoreDoc(place.doc(), scoreOf(place.key())));
        return found.toArray(ScoreDoc[]::new);
    }

    private ShardScoreState enter(Query query, CompetingShard shard) throws IOException {
        IndexSearcher searcher = shard.searcher();
        Query words = searcher.rewrite(query);
        ShardScoreState.Functions functions = null;
        if (words instanceof FunctionScoreQuery rescored) {
            ScoreBound bound = rescored.bound(searcher.getIndexReader());
            if (bound == null || !OpeningCost.areLow(rescored.filters()))
                throw new StrategyAbandoned("the functions have no cheap bound");
            functions = new ShardScoreState.Functions(rescored.functions(searcher), bound);
            words = rescored.query();
        }
        List<Formula> formulas = Formula.alternatives(words, MAX_WORDS);
        if (!OpeningCost.isLow(words) || (functions == null && isOneForLucene(formulas)))
            throw new StrategyAbandoned("the words are not terms");
        // Other words are costly to prepare, beside which estimating a range is nothing.
        boolean plain = functions == null;
        for (Formula formula : formulas) plain &= formula.hasOnlyTerms();
        if (!plain && shard.accessFilter().hasANarrowRange()) throw new StrategyAbandoned("a range should lead");
        keeping &= shard.termStates().plan().allows(Cache.FINALISTS)
                && functions == null
                && isWorthKeeping(formulas, shard);
        ShardScoreState scoreState = new ShardScoreState(this, shard, words, formulas, functions);
        if (scoreState.mayOverflow()) throw new StrategyAbandoned("a score may overflow");
        return scoreState;
    }

    private static boolean isOneForLucene(List<Formula> formulas) {
        return formulas.size() == 1
                && formulas.getFirst().words().size() == 1
                && !formulas.getFirst().hasOnlyTerms();
    }

    /** Only a steady word's scores move by a known bound. One word's minimum competitive score lies on a plateau of equal scores, and is soon found. */
    private static boolean isWorthKeeping(List<Formula> formulas, CompetingShard shard) {
        boolean several = false;
        for (Formula formula : formulas) {
            for (Formula.Word word : formula.words()) {
                if (!word.isSteady()) return false;
            }
            several |= formula.words().size() > 1;
        }
        return several && shard.docs() >= Thresholds.size(LEAST_DOCS_TO_KEEP, 1);
    }

    private static @Nullable ScoreSearch mostPromising(List<ScoreSearch> searches) {
        ScoreSearch chosen = null;
        float most = Formula.ABSENT;
        for (ScoreSearch search : searches) {
            float promise = search.promise();
            if (promise > most) {
                most = promise;
                chosen = search;
            }
        }
        return chosen;
    }

    /** No lower score can get a place. */
    float bar() {
        return hitQueue.isFull() ? scoreOf(hitQueue.lastKey()) : 0;
    }

    /** No lower score is of interest. */
    float least() {
        return keeping ? bar() * SHARE_OF_A_FINALIST : bar();
    }

    /** The same for this document and all later ones, which may lose a tie. */
    float leastFrom(int doc) {
        return keeping || hitQueue.admits(hitQueue.lastKey(), doc) ? least() : Math.nextUp(least());
    }

    boolean isKeeping() {
        return keeping;
    }

    void stopKeeping() {
        keeping = false;
    }

    boolean admits(float score, int doc) {
        return hitQueue.admits(keyOf(score), doc);
    }

    void offer(float score, int doc) {
        hitQueue.offer(keyOf(score), doc);
    }

    private static long keyOf(float score) {
        return -(long) Float.floatToIntBits(score);
    }

    private static float scoreOf(long key) {
        return Float.intBitsToFloat((int) -key);
    }
}
