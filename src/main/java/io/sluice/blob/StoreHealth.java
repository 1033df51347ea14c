package io.sluice.blob;

import io.sluice.runtime.Clock;

/** What this node has seen of the store lately. For fibers only. */
public final class StoreHealth {
    private static final double RATE_WINDOW_MILLIS = 5_000;

    private final Clock clock;
    private long unansweredSince = -1;
    private double recentRequests;
    private long countedAt;

    StoreHealth(Clock clock) {
        this.clock = clock;
    }

    /** For how long urgent requests have been sent with no answer to any. A 503 SlowDown is an answer. */
    public long failingMillis() {
        return unansweredSince < 0 ? 0 : clock.millis() - unansweredSince;
    }

    public double requestsPerSecond() {
        decay();
        return recentRequests * 1_000 / RATE_WINDOW_MILLIS;
    }

    void onSent(Priority priority) {
        decay();
        recentRequests++;
        if (priority == Priority.URGENT && unansweredSince < 0) unansweredSince = clock.millis();
    }

    void onAnswered(Priority priority) {
        if (priority == Priority.URGENT) unansweredSince = -1;
    }

    private void decay() {
        long now = clock.millis();
        recentRequests *= Math.exp((countedAt - now) / RATE_WINDOW_MILLIS);
        countedAt = now;
    }
}
