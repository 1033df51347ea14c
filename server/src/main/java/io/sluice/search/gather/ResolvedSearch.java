package io.sluice.search.gather;

import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.Moment;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.SearchContext;
import io.sluice.search.message.ShardRef;
import io.sluice.search.request.SearchRequest;
import java.time.Duration;
import java.util.List;

/**
 * A search with its indices and routing resolved.
 *
 * @param shards each at the position of its rank
 * @param started when its first try began, from which the timeout counts
 * @param memory is given what the nodes answer, and the answer that is made of that
 */
public record ResolvedSearch(
        SearchContext task,
        List<ShardRef> shards,
        Preference preference,
        boolean allowPartial,
        Duration timeout,
        Moment started,
        MemoryClaim memory) {
    /** A search of more shards than this is costly. */
    public static final int MAX_NARROW_SHARDS = 4;

    private static final int MIN_SPREAD_SHARDS = 32;

    /** A call may count this many times its even share of the matches that the request counts. */
    private static final int UNEVENNESS = 4;

    /** The same search, for which no shard is asked. */
    public ResolvedSearch outOfTime() {
        return new ResolvedSearch(task, shards, preference, allowPartial, Duration.ZERO, started, memory);
    }

    public ResolvedSearch with(SearchBody body) {
        return new ResolvedSearch(task.with(body), shards, preference, allowPartial, timeout, started, memory);
    }

    public Duration timeLeft() {
        return timeout.minusMillis(started.ageMillis());
    }

    /** Whether it calls so many nodes that the slowest decides, and each holds a small share of its matches. */
    boolean spread() {
        return shards.size() >= MIN_SPREAD_SHARDS;
    }

    /**
     * How far a call for so many of the shards counts at first. Lucene skips nothing while it counts, and the answer only needs
     * all calls together to pass the limit.
     */
    int countLimitFor(int shardCount) {
        int limit = task.body().request().countLimit();
        // A second round would have no time left after a first that timed out in part.
        if (!spread() || allowPartial || task.lease() != null || limit <= 0 || limit == SearchRequest.COUNT_ALL)
            return limit;
        return (int) Math.min(limit, (long) UNEVENNESS * limit * shardCount / shards.size());
    }

    /** The search that opens a fixed view. It must be whole, or every later page would lack a shard without saying so. */
    public ResolvedSearch under(SearchContext.Lease lease) {
        return new ResolvedSearch(
                new SearchContext(
                        task.body(),
                        task.nowMillis(),
                        task.maxAgeMillis(),
                        task.wide(),
                        lease,
                        null,
                        false,
                        task.caller()),
                shards,
                preference,
                false,
                timeout,
                started,
                memory);
    }
}
