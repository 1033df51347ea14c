package io.sluice.load;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the callers who fill much of a queue. Only those get flows of their own, so a client gains nothing by giving each request
 * a new id, and a thousand small clients do not make a thousand queues.
 */
final class HeavyCallers {
    private static final int LEAST_JOBS = 4;
    static final int MOST_CALLERS = 8;
    private static final long ALONE_AFTER_NANOS = 1_000_000_000;

    private final Map<Caller, Integer> waiting = new HashMap<>();
    private int total;
    private @Nullable Caller latest;
    private boolean shared;
    private long changedAt;

    /** For so many more of the caller's jobs waiting, or fewer. */
    void change(Caller caller, int jobs) {
        total += jobs;
        count(caller, jobs);
        if (!caller.opaqueId().isEmpty()) count(caller.withoutId(), jobs);
    }

    private void count(Caller name, int jobs) {
        waiting.merge(name, jobs, (before, more) -> before + more == 0 ? null : before + more);
    }

    /** For a job that has just come. */
    void onArrival(Caller caller, long now) {
        if (caller.equals(latest)) return;
        shared = latest != null;
        latest = caller;
        changedAt = now;
    }

    /** The narrowest name under which the caller crowds the queue, or null. One who is alone crowds out nobody. */
    @Nullable
    Caller nameOf(Caller caller, long now) {
        if (total < LEAST_JOBS || !shared || now - changedAt > ALONE_AFTER_NANOS) return null;
        if (crowds(caller)) return caller;
        Caller client = caller.withoutId();
        return crowds(client) ? client : null;
    }

    private boolean crowds(Caller name) {
        return waiting.getOrDefault(name, 0) >= Math.max(LEAST_JOBS, total / MOST_CALLERS);
    }
}
