package io.sluice.search.best;

import io.sluice.query.score.Rescoring;
import io.sluice.query.score.ScoreBound;
import io.sluice.search.plan.StrategyAbandoned;
import io.sluice.search.plan.Technique.Cache;
import io.sluice.search.term.ShardTerm;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.IndexReader.CacheKey;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** One shard's part in a search for the best scores: what it need not search again, and what it leaves for the next time. */
final class ShardScoreState {
    /** A query whose minimum competitive score lies on a plateau of equal scores has more, and is not worth keeping. */
    private static final int MAX_FINALISTS = 500;

    private static final int TURNED_AWAY_BEFORE_ASKING = 200;

    private static final int[] NO_DOCS = {};

    private record Finalist(int segment, int doc, float score) {}

    /** What {@code function_score} makes of the words' scores. */
    record Functions(Rescoring rescoring, ScoreBound bound) {}

    final CompetingShard shard;
    final @Nullable Functions functions;
    final List<ScoreSearch> searches = new ArrayList<>();

    private final BestScores best;
    private final Query words;
    private final Map<Formula.Word, TopHitsCache.Scale> scales = new HashMap<>();
    private final Map<Formula.Word, ShardWord> opened = new HashMap<>();
    private final List<Finalist> finalists = new ArrayList<>();
    private TopHitsCache.@Nullable Key key;
    private TopHitsCache.@Nullable Entry earlier;

    private final List<LeafReaderContext> unsearched;

    /** No document that is in neither the top hits nor the unsearched segments scores more. */
    private float ceiling;

    private int turnedAway;

    ShardScoreState(
            BestScores best, CompetingShard shard, Query words, List<Formula> formulas, @Nullable Functions functions)
            throws IOException {
        this.best = best;
        this.shard = shard;
        this.words = words;
        this.functions = functions;
        this.unsearched = new ArrayList<>(shard.segments());
        for (Formula formula : formulas) searches.add(new ScoreSearch(best, this, formula));
    }

    /** Several formulas may have it. */
    ShardWord open(Formula.Word word) throws IOException {
        ShardWord known = opened.get(word);
        if (known == null) {
            known = ShardWord.of(word, shard.searcher(), shard.termStates());
            opened.put(word, known);
        }
        return known;
    }

    /** No lower score from the words is of interest. */
    float least() {
        return functions == null ? best.least() : functions.bound.leastFor(best.least());
    }

    /** If so, Lucene is to find the document that makes the search fail. */
    boolean mayOverflow() {
        for (ScoreSearch search : searches) {
            if (functions != null && !(functions.bound.most(search.most()) < Float.MAX_VALUE)) return true;
        }
        return false;
    }

    List<LeafReaderContext> unsearched() {
        return unsearched;
    }

    /** Scores the last search's top hits again, which raises the minimum competitive score. Its words must all be terms. */
    void recall(TopHitsCache kept) throws IOException {
        if (!shard.accessFilter().narrowsForGood()) return;
        for (Map.Entry<Formula.Word, ShardWord> word : opened.entrySet()) {
            if (word.getValue() instanceof TermWord term && term.docFreq() > 0) scales.put(word.getKey(), term.scale());
        }
        ShardTerm among = shard.accessFilter().narrowingTerm();
        key = new TopHitsCache.Key(shard.termStates().identity(), words, among == null ? null : among.term());
        TopHitsCache.Entry entry = kept.get(key);
        earlier = entry;
        if (entry == null) return;
        for (ScoreSearch search : searches) {
            for (LeafReaderContext segment : unsearched) {
                int[] docs = entry.docs().getOrDefault(keyOf(segment), NO_DOCS);
                if (docs.length > 0) search.score(docs, segment);
            }
        }
    }

    /** Once every shard has recalled its top hits. */
    void skipWhatCannotWin() {
        TopHitsCache.Entry entry = earlier;
        if (entry == null) return;
        float leftOut = entry.ceiling(scales);
        if (entry.floor() > 0 && !(leftOut < best.bar())) return;
        shard.termStates().plan().onUsed(Cache.FINALISTS);
        ceiling = entry.floor() > 0 ? Math.nextUp(leftOut) : 0;
        unsearched.removeIf(segment -> entry.docs().containsKey(keyOf(segment)));
    }

    /** If a range leaves few documents the minimum competitive score never rises, and the passes would score every posting. */
    void onTurnedAway() throws IOException {
        if (++turnedAway == TURNED_AWAY_BEFORE_ASKING && shard.accessFilter().hasANarrowRange())
            throw new StrategyAbandoned("a range should lead");
    }

    void note(LeafReaderContext segment, int doc, float score) {
        if (key == null) return;
        finalists.add(new Finalist(segment.ord, doc, score));
        if (finalists.size() < 2 * MAX_FINALISTS) return;
        float least = best.least();
        finalists.removeIf(other -> other.score < least);
        if (finalists.size() > MAX_FINALISTS) best.stopKeeping();
    }

    void keep(TopHitsCache kept) {
        if (key == null) return;
        float floor = Math.max(ceiling, best.least());
        finalists.removeIf(finalist -> finalist.score < floor);
        finalists.sort(Comparator.comparingLong(finalist -> (long) finalist.segment << Integer.SIZE | finalist.doc));
        Map<CacheKey, int[]> docs = new HashMap<>();
        int[] own = new int[finalists.size()];
        int next = 0;
        for (LeafReaderContext segment : shard.segments()) {
            int count = 0;
            for (; next < own.length && finalists.get(next).segment == segment.ord; next++) {
                int doc = finalists.get(next).doc;
                if (count == 0 || own[count - 1] != doc) own[count++] = doc;
            }
            docs.put(keyOf(segment), count == 0 ? NO_DOCS : Arrays.copyOf(own, count));
        }
        kept.put(key, new TopHitsCache.Entry(docs, floor, scales));
    }

    private CacheKey keyOf(LeafReaderContext segment) {
        return shard.termStates().keyOf(segment);
    }
}
