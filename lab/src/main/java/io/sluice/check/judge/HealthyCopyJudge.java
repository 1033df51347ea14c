package io.sluice.check.judge;

import io.sluice.check.history.Event.Overload;
import io.sluice.check.history.Event.Search;
import io.sluice.check.history.Event.View;
import java.util.List;
import java.util.Set;

/**
 * Healthy replicas stay within 3 s. A copy is healthy in a stretch that began with a green cluster, if its shard's head
 * listed it then and since, no fault touches its node or its way to the store, and the machine has a processor for it.
 */
record HealthyCopyJudge(BucketReplay bucket, List<Overload> overloads, Verdict verdict, Limits limits) {
    private static final long LONGEST_LAG = 3 * Limits.SECOND;

    /** It began with a green cluster, and has no fault but on those nodes. */
    record Stretch(long start, long end, Set<String> faulty) {}

    void judge(Stretch stretch, List<Search> answered) {
        for (Search search : answered) {
            long asked = search.call().start();
            if (asked - LONGEST_LAG < stretch.start() || search.call().end() > stretch.end()) continue;
            for (View view : search.views()) {
                Timeline timeline = bucket.timeline(view.shard());
                if (!stretch.faulty().contains(view.node()) && timeline.wasListed(view.node(), stretch.start(), asked))
                    judge(search, asked - timeline.supersededAt(view.checkpoint()));
            }
        }
    }

    private void judge(Search search, long lag) {
        long asked = search.call().start();
        long since = asked - Math.max(lag, LONGEST_LAG);
        if (overloads.stream().anyMatch(overload -> overload.start() < asked && overload.end() > since)) {
            verdict.count("healthy_views_in_overload");
            return;
        }
        verdict.check(
                Rule.HEALTHY_COPY_KEEPS_UP,
                lag <= LONGEST_LAG + limits.clocks() + Limits.COMMIT,
                search,
                lag / Limits.MILLI + " ms behind");
        verdict.keepHighest("stalest_healthy_answer_ms", Math.max(0, lag) / Limits.MILLI);
    }
}
