package io.sluice.blob;

import io.sluice.runtime.Clock;
import java.util.HashSet;
import java.util.Set;

/** What this node has seen of the store lately. For fibers only. */
public final class StoreHealth {
    private static final double RATE_WINDOW_MILLIS = 5_000;

    private final Clock clock;
    private final Set<Object> overdueReads = new HashSet<>();
    private long unansweredSince = -1;
    private long overdueSince;
    private double recentRequests;
    private long countedAt;

    StoreHealth(Clock clock) {
        this.clock = clock;
    }

    /**
     * For how long urgent requests have been sent with no answer to any, or some urgent read has been overdue. A 503 SlowDown is an
     * answer. The reads show a link that carries small requests and little else.
     */
    public long failingMillis() {
        long now = clock.millis();
        return Math.max(
                unansweredSince < 0 ? 0 : now - unansweredSince, overdueReads.isEmpty() ? 0 : now - overdueSince);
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

    void onReadOverdue(Object read) {
        if (overdueReads.isEmpty()) overdueSince = clock.millis();
        overdueReads.add(read);
    }

    void onReadEnded(Object read) {
        overdueReads.remove(read);
    }

    private void decay() {
        long now = clock.millis();
        recentRequests *= Math.exp((countedAt - now) / RATE_WINDOW_MILLIS);
        countedAt = now;
    }
}
