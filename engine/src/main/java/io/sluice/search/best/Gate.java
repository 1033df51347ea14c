package io.sluice.search.best;

import io.sluice.query.score.Rescoring;
import io.sluice.search.match.Matcher;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** Takes what one pass finds in one segment, in ascending order, and lets those that pass the filters on to the podium. */
final class Gate implements ShardWord.Finds {
    /** Few get as far as the filters. */
    private static final int EXPECTED_CHECKS = 16;

    final LeafReaderContext segment;
    private final BestScores best;
    private final Contest contest;
    private final Sieve sieve;
    private final int base;
    private @Nullable Matcher narrowed;
    private @Nullable Matcher filters;
    private Rescoring.@Nullable Cursor functions;

    Gate(BestScores best, Contest contest, LeafReaderContext segment) {
        this.best = best;
        this.contest = contest;
        this.segment = segment;
        this.sieve = contest.shard.sieve();
        this.base = contest.shard.firstDoc() + segment.docBase;
    }

    @Override
    public float leastFrom(int doc) {
        return contest.functions == null ? best.leastFrom(base + doc) : contest.least();
    }

    @Override
    public void beat() {
        best.pulse.run();
    }

    /** The score may be too low, if another pass finds the document too. */
    @Override
    public void offer(float score, int doc) throws IOException {
        if (score < leastFrom(doc)) return;
        if (narrowed == null) narrowed = sieve.openNarrowed(segment, EXPECTED_CHECKS);
        if (!narrowed.matches(doc)) return;
        if (best.isKeeping()) contest.note(segment, doc, score);
        float result = rescored(score, doc);
        if (best.admits(result, base + doc) && passes(doc)) best.offer(result, base + doc);
    }

    private float rescored(float score, int doc) throws IOException {
        if (contest.functions == null) return score;
        if (functions == null) functions = contest.functions.rescoring().open(segment);
        return functions.score(doc, score);
    }

    private boolean passes(int doc) throws IOException {
        if (filters == null) filters = sieve.openTheRest(segment, EXPECTED_CHECKS);
        if (!filters.matches(doc)) {
            contest.onTurnedAway();
            return false;
        }
        return Sieve.positionOf(segment).isLive(doc);
    }
}
