package io.sluice.search.total;

import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.Mark;
import io.sluice.index.reader.Position;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.Thresholds;
import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.match.Scan;
import io.sluice.search.plan.Technique.Cache;
import io.sluice.search.term.ShardTermStates;
import io.sluice.search.total.TotalCache.Tally;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.IndexReader.CacheKey;
import org.apache.lucene.index.LeafReaderContext;

/**
 * One search's count in one shard. A count that passed the limit still does, until more documents have changed than it had to
 * spare.
 */
public final class Total {
    /** Counting to a lower limit is as quick as looking it up. */
    private static final int LEAST_LIMIT = 2_000;

    private static final int LEAST_SHARD_DOCS = 100_000;

    /** A count goes on for this part of its limit more, which lasts a few minutes of the standard updates. */
    private static final int LIMIT_PER_SPARE = 4;

    private final Condition condition;
    private final ShardTermStates termStates;
    private final List<LeafReaderContext> segments;
    private final Runnable checkCancelled;
    private final MatchBatch batch = new MatchBatch();

    private Total(Condition condition, Conditions shard, Runnable checkCancelled) {
        this.condition = condition;
        this.termStates = shard.termStates();
        this.segments = shard.searcher().getLeafContexts();
        this.checkCancelled = checkCancelled;
    }

    /** The number of matches, if that is at most the limit, or else some number above the limit that is no more than theirs. */
    public static long of(Condition condition, Conditions shard, long limit, TotalCache kept, Runnable checkCancelled)
            throws IOException {
        Total total = new Total(condition, shard, checkCancelled);
        boolean large = shard.plan().allows(Cache.TOTALS)
                && limit >= Thresholds.size(LEAST_LIMIT, 0)
                && shard.searcher().getIndexReader().maxDoc() >= Thresholds.size(LEAST_SHARD_DOCS, 1);
        ConditionKey conditionKey = large ? ConditionKey.of(total.termStates.identity(), condition) : null;
        return conditionKey == null ? total.afresh(limit) : total.with(kept, conditionKey, limit);
    }

    private long afresh(long limit) throws IOException {
        long count = 0;
        for (int i = 0; i < segments.size() && count <= limit; i++) count += scan(segments.get(i), limit - count);
        return count;
    }

    private long scan(LeafReaderContext segment, long limit) throws IOException {
        return new Scan(condition, segment, 0, segment.reader().maxDoc(), checkCancelled).count(limit, batch);
    }

    private long with(TotalCache kept, ConditionKey conditionKey, long limit) throws IOException {
        Map<CacheKey, Tally> earlier = kept.tallies.getIfPresent(conditionKey);
        long least = earlier == null ? 0 : leastNow(earlier, !isFixed(condition));
        if (least > limit) {
            termStates.plan().onUsed(Cache.TOTALS);
            return least;
        }
        Map<CacheKey, Tally> tallies = new HashMap<>();
        long goal = limit + limit / LIMIT_PER_SPARE;
        long count = 0;
        for (int i = 0; i < segments.size() && count <= goal; i++) {
            LeafReaderContext segment = segments.get(i);
            long here = scan(segment, goal - count);
            Tally tally = kept.tally(here, termStates.keyOf(segment), positionOf(segment));
            if (tally != null) tallies.put(termStates.keyOf(segment), tally);
            count += here;
        }
        if (count > limit) kept.tallies.put(conditionKey, tallies);
        return count;
    }

    /** As if every document that has changed since had matched, and no longer did. */
    private long leastNow(Map<CacheKey, Tally> earlier, boolean amendable) {
        long least = 0;
        for (LeafReaderContext segment : segments) {
            Tally tally = earlier.get(termStates.keyOf(segment));
            if (tally == null) continue;
            Position now = positionOf(segment);
            if (tally.mark().isAfter(Mark.of(now))) continue;
            long changed = (long) now.deletedCount() - tally.mark().deleted();
            if (amendable) changed += tally.amendmentCounter().atLeast(now.amendments()) - tally.reading();
            least += Math.max(0, tally.count() - changed);
        }
        return least;
    }

    private static Position positionOf(LeafReaderContext segment) {
        return LiveSegment.of(segment.reader()).position();
    }

    /** Whether no amendment can change what it matches. */
    private static boolean isFixed(Condition condition) {
        return switch (condition) {
            case Condition.HasTerm has -> has.term().isNeverAmended();
            case Condition.Everything _ -> true;
            case Condition.Any any -> any.members().stream().allMatch(Total::isFixed);
            case Condition.All all ->
                all.required().stream().allMatch(Total::isFixed)
                        && all.excluded().stream().allMatch(Total::isFixed);
            default -> ConditionKey.isPhrase(condition);
        };
    }
}
