package io.sluice.search.best;

import io.sluice.index.reader.LiveSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.IndexReader.CacheKey;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** One shard's part in a search for the best scores: what it need not search again, and what it leaves for the next time. */
final class Contest {
    /** A query whose bar lies on a plateau of equal scores has more, and is not worth keeping. */
    private static final int MAX_FINALISTS = 1_000;

    private record Finalist(int segment, int doc, float score) {}

    final Shard shard;
    final List<ScoreSearch> searches = new ArrayList<>();

    private final BestScores best;
    private final KeptFinalists.@Nullable Key key;
    private final Map<Formula.Word, KeptFinalists.Scale> scales = new HashMap<>();
    private final List<Finalist> finalists = new ArrayList<>();
    private KeptFinalists.@Nullable Entry earlier;
    private List<LeafReaderContext> unsearched;

    /** No document that is in neither the finalists nor the unsearched segments scores more. */
    private float ceiling;

    Contest(BestScores best, Shard shard, Query words, List<Formula> formulas) throws IOException {
        this.best = best;
        this.shard = shard;
        this.unsearched = shard.searcher().getLeafContexts();
        for (Formula formula : formulas) {
            searches.add(new ScoreSearch(best, this, formula));
            searches.getLast().addScalesTo(scales);
        }
        this.key = unsearched.isEmpty() || !shard.sieve().narrowsForGood()
                ? null
                : new KeptFinalists.Key(
                        keyOf(unsearched.stream()
                                .max(Comparator.comparingInt(
                                        segment -> segment.reader().maxDoc()))
                                .orElseThrow()),
                        words,
                        shard.sieve().narrowingTerm());
    }

    List<LeafReaderContext> unsearched() {
        return unsearched;
    }

    /** Scores the last search's finalists again, which raises the bar. */
    void recall(KeptFinalists kept) throws IOException {
        KeptFinalists.Entry entry = key == null ? null : kept.get(key);
        earlier = entry;
        if (entry == null) return;
        for (LeafReaderContext segment : unsearched) {
            int[] docs = entry.docs().get(keyOf(segment));
            if (docs == null || docs.length == 0) continue;
            for (ScoreSearch search : searches) search.score(docs, segment);
        }
    }

    /** Once every shard has recalled its finalists. */
    void skipWhatCannotWin() {
        KeptFinalists.Entry entry = earlier;
        if (entry == null) return;
        float leftOut = entry.ceiling(scales);
        if (entry.floor() > 0 && !(leftOut < best.bar())) return;
        ceiling = entry.floor() > 0 ? Math.nextUp(leftOut) : 0;
        unsearched = unsearched.stream()
                .filter(segment -> !entry.docs().containsKey(keyOf(segment)))
                .toList();
    }

    /** The score may be too low, if another pass finds the document too. */
    void offer(float score, int doc, LeafReaderContext segment, Sieve.Cursor sieve) throws IOException {
        int numbered = shard.firstDoc() + segment.docBase + doc;
        if (score < best.leastFrom(numbered) || !sieve.passesNarrowing(doc)) return;
        if (best.isKeeping()) note(new Finalist(segment.ord, doc, score));
        if (best.admits(score, numbered) && sieve.passes(doc)) best.offer(score, numbered);
    }

    private void note(Finalist finalist) {
        finalists.add(finalist);
        if (finalists.size() < 2 * MAX_FINALISTS) return;
        float least = best.least();
        finalists.removeIf(other -> other.score < least);
        if (finalists.size() > MAX_FINALISTS) best.stopKeeping();
    }

    void keep(KeptFinalists kept) {
        if (key == null) return;
        float floor = Math.max(ceiling, best.least());
        finalists.removeIf(finalist -> finalist.score < floor);
        Map<CacheKey, int[]> docs = new HashMap<>();
        for (LeafReaderContext segment : shard.searcher().getLeafContexts()) {
            docs.put(
                    keyOf(segment),
                    finalists.stream()
                            .filter(finalist -> finalist.segment == segment.ord)
                            .mapToInt(Finalist::doc)
                            .sorted()
                            .distinct()
                            .toArray());
        }
        kept.put(key, new KeptFinalists.Entry(docs, floor, scales));
    }

    private static CacheKey keyOf(LeafReaderContext segment) {
        return LiveSegment.of(segment.reader()).coreKey().getKey();
    }
}
