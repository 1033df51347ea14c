package io.sluice.blob;

import io.sluice.runtime.Fibers;
import io.sluice.runtime.Signal;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Spends a node's share of the store's request cap. Urgent requests go at once and use the share up; the others queue
 * by priority for what is left. For fibers only.
 */
public final class RequestBudget {
    private static final double BURST_SECONDS = 2;
    private static final double MIN_BURST = 8;

    /** Background work gets a request this often even with no share left, so that it always ends. */
    private static final long STARVATION_MILLIS = 1_000;

    /** Merges leave streams free, so that a wave of them cannot keep a new copy waiting. */
    private static final int MERGE_STREAMS = 8;

    static final int ALL_STREAMS = 16;

    private record Ticket(Priority priority, long order, Signal turn) {}

    private final Fibers fibers;
    private final Pressure pressure = new Pressure();
    private final PriorityQueue<Ticket> queue =
            new PriorityQueue<>(Comparator.comparing(Ticket::priority).thenComparingLong(Ticket::order));
    private double sharePerSecond = 10;
    private double tokens = MIN_BURST;
    private long refilledAt;
    private long grantedAt;
    private long tickets;
    private int streams;

    RequestBudget(Fibers fibers) {
        this.fibers = fibers;
    }

    public void setShare(double requestsPerSecond) {
        refill();
        sharePerSecond = requestsPerSecond;
    }

    /** By how much the log's interval should be stretched, from 1 up. */
    public double logStretch() {
        return pressure.logStretch(fibers.millis());
    }

    boolean underPressure() {
        return pressure.level(fibers.millis()) > 0;
    }

    void onThrottled() {
        pressure.onThrottled(fibers.millis());
        tokens = 0;
    }

    /** Waits for the right to send one request. The caller then calls {@link #release}. */
    void acquire(Priority priority, Runnable checkWanted) {
        if (priority != Priority.URGENT) awaitTurn(priority, checkWanted);
        refill();
        tokens = Math.max(0, tokens - 1);
    }

    void release(Priority priority) {
        if (priority == Priority.URGENT) return;
        streams--;
        wakeFirst();
    }

    private void awaitTurn(Priority priority, Runnable checkWanted) {
        Ticket ticket = new Ticket(priority, tickets++, new Signal(fibers));
        int streamLimit = priority == Priority.MERGE ? MERGE_STREAMS : ALL_STREAMS;
        queue.add(ticket);
        try {
            while (true) {
                checkWanted.run();
                boolean next = ticket.equals(queue.peek()) && streams < streamLimit;
                long wait = next ? millisUntilToken() : STARVATION_MILLIS;
                if (wait <= 0) break;
                ticket.turn().await(wait);
            }
            streams++;
            grantedAt = fibers.millis();
        } finally {
            queue.remove(ticket);
            wakeFirst();
        }
    }

    private long millisUntilToken() {
        refill();
        long starving = grantedAt + STARVATION_MILLIS - fibers.millis();
        return tokens >= 1 ? 0 : Math.min(starving, (long) Math.ceil((1 - tokens) / tokensPerMilli()));
    }

    private void refill() {
        long now = fibers.millis();
        double burst = Math.max(MIN_BURST, sharePerSecond * BURST_SECONDS);
        tokens = Math.min(burst, tokens + (now - refilledAt) * tokensPerMilli());
        refilledAt = now;
    }

    private double tokensPerMilli() {
        return sharePerSecond * pressure.shareFactor(fibers.millis()) / 1_000;
    }

    private void wakeFirst() {
        Ticket first = queue.peek();
        if (first != null) first.turn().raise();
    }
}
