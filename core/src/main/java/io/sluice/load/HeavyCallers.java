package io.sluice.load;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the callers who fill much of a queue, at the expense of one who does not. Only those get flows of their own, so a client gains
 * nothing by giving each request a new id, and a thousand small clients do not make a thousand queues.
 */
final class HeavyCallers {
    private static final int LEAST_JOBS = 4;
    static final int MOST_CALLERS = 8;
    private static final long LIGHT_CALLER_REMEMBERED_NANOS = 1_000_000_000;

    /** The waiting jobs of each name. */
    private static final class Tally {
        private final Map<Caller, Integer> waiting = new HashMap<>();
        private int total;
        private long sumOfSquares;
        private boolean hasLightCaller;
        private long lightCallerAt;

        void change(Caller name, int jobs) {
            sumOfSquares += (2L * of(name) + jobs) * jobs;
            total += jobs;
            waiting.merge(name, jobs, (before, more) -> before + more == 0 ? null : before + more);
        }

        private int of(Caller name) {
            return waiting.getOrDefault(name, 0);
        }

        /**
         * Equals crowd out nobody, as when several servers of one shop send its searches. Dividing their queue would let some of them
         * pass, by chance, and keep the rest waiting several times as long.
         */
        void onArrival(Caller name, long now) {
            if (total < LEAST_JOBS) return;
            int own = of(name);
            // That many are waiting for the caller of a typical job. Chance alone leaves an equal some square roots
            // below it.
            double typical = (double) sumOfSquares / total;
            if (own < Math.min(typical / 2, typical - 3 * Math.sqrt(typical)) || (own == 0 && 2 * typical > total)) {
                hasLightCaller = true;
                lightCallerAt = now;
            }
        }

        boolean isHeavy(Caller name, long now) {
            return hasLightCaller
                    && now - lightCallerAt <= LIGHT_CALLER_REMEMBERED_NANOS
                    && of(name) >= Math.max(LEAST_JOBS, total / MOST_CALLERS);
        }
    }

    private final Tally ofIds = new Tally();
    private final Tally ofClients = new Tally();

    /** For so many more of the caller's jobs waiting, or fewer. */
    void change(Caller caller, int jobs) {
        ofIds.change(caller, jobs);
        ofClients.change(caller.withoutId(), jobs);
    }

    /** For a job that has just come. */
    void onArrival(Caller caller, long now) {
        ofIds.onArrival(caller, now);
        ofClients.onArrival(caller.withoutId(), now);
    }

    /** The narrowest name under which the caller crowds the queue, or null. */
    @Nullable
    Caller nameOf(Caller caller, long now) {
        if (ofIds.isHeavy(caller, now)) return caller;
        Caller client = caller.withoutId();
        return ofClients.isHeavy(client, now) ? client : null;
    }
}
