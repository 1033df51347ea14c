package io.sluice.search.best;

import io.sluice.query.limit.RequestWork;
import io.sluice.query.score.Rescoring;
import io.sluice.search.match.Matcher;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** Takes what one pass finds in one segment, in ascending order, and lets those that pass the filters on to the hit queue. */
final class FilteringCollector implements ShardWord.Finds {
    /** Few get as far as the filters. */
    private static final int EXPECTED_CHECKS = 16;

    final LeafReaderContext segment;
    private final BestScores best;
    private final ShardScoreState scoreState;
    private final RandomAccessFilter accessFilter;
    private final int base;
    private @Nullable Matcher narrowed;
    private @Nullable Matcher filters;
    private Rescoring.@Nullable Cursor functions;

    FilteringCollector(BestScores best, ShardScoreState scoreState, LeafReaderContext segment) {
        this.best = best;
        this.scoreState = scoreState;
        this.segment = segment;
        this.accessFilter = scoreState.shard.accessFilter();
        this.base = scoreState.shard.firstDoc() + segment.docBase;
    }

    @Override
    public float leastFrom(int doc) {
        return scoreState.functions == null ? best.leastFrom(base + doc) : scoreState.least();
    }

    @Override
    public void beat() {
        RequestWork.checkIn();
    }

    /** The score may be too low, if another pass finds the document too. */
    @Override
    public void offer(float score, int doc) throws IOException {
        if (score < leastFrom(doc)) return;
        if (narrowed == null) narrowed = accessFilter.openNarrowed(segment, EXPECTED_CHECKS);
        if (!narrowed.matches(doc)) return;
        if (best.isKeeping()) scoreState.note(segment, doc, score);
        float result = rescored(score, doc);
        if (best.admits(result, base + doc) && passes(doc)) best.offer(result, base + doc);
    }

    private float rescored(float score, int doc) throws IOException {
        if (scoreState.functions == null) return score;
        if (functions == null) functions = scoreState.functions.rescoring().open(segment);
        return functions.score(doc, score);
    }

    private boolean passes(int doc) throws IOException {
        if (filters == null) filters = accessFilter.openTheRest(segment, EXPECTED_CHECKS);
        if (!filters.matches(doc)) {
            scoreState.onTurnedAway();
            return false;
        }
        return RandomAccessFilter.positionOf(segment).isLive(doc);
    }
}
