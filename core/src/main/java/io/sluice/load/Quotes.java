package io.sluice.load;

import java.util.Map;

/**
 * What a {@link SearchScheduler}'s queues held for each caller a moment ago. Every call reads this twice, and so takes no lock for it:
 * see journal/lock-convoy.md.
 *
 * @param ofHeavyCallers by the names that {@link HeavyCallers} gives them
 */
record Quotes(boolean threadIsFree, Quote common, Map<Caller, Quote> ofHeavyCallers) {
    static final Quotes NO_WAIT = new Quotes(true, new Quote(0, 0, Congestion.NONE), Map.of());

    record Quote(long routedNanos, long wideNanos, Congestion congestion) {
        long waitNanos(SearchJobKind kind) {
            return kind == SearchJobKind.WIDE ? wideNanos : routedNanos;
        }
    }

    boolean hasHeavyCallers() {
        return !ofHeavyCallers.isEmpty();
    }

    Quote of(Caller caller) {
        if (!hasHeavyCallers()) return common;
        Quote ofId = ofHeavyCallers.get(caller);
        return ofId != null ? ofId : ofHeavyCallers.getOrDefault(caller.withoutId(), common);
    }
}
