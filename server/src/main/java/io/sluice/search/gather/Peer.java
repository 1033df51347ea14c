package io.sluice.search.gather;

import io.sluice.id.ShardId;
import io.sluice.search.message.ShardSearcher;
import java.util.HashMap;
import java.util.Map;

/** One node as a place to send searches, and how it has been doing. Times are from {@link System#nanoTime}. Thread-safe. */
final class Peer {
    /** A node that owes a ping's answer for this long is taken to be paused or cut off. */
    static final long SILENCE_NANOS = 250_000_000;

    private static final long MIN_SLOW_NANOS = 10_000_000;
    private static final long PING_INTERVAL_NANOS = 100_000_000;
    private static final long REFUSAL_MEMORY_NANOS = 500_000_000;
    private static final long STRAGGLE_MEMORY_NANOS = 40_000_000_000L;
    private static final double HALF_LIFE_NANOS = 1e9;
    private static final double WEIGHT_OF_LATEST = 0.1;
    private static final double FLOOR_NANOS = 200_000;

    final String name;
    final ShardSearcher searcher;

    private final Map<ShardId, Long> refusedAt = new HashMap<>();
    private double narrowNanos;
    private double wideNanos;
    private int outstanding;
    private long lastHeard;
    private long lastMeasured;
    private long lastPinged;
    private boolean pinging;
    private boolean owesPing;
    private long owedSince;
    private long straggledAt;

    Peer(String name, ShardSearcher searcher, long now) {
        this.name = name;
        this.searcher = searcher;
        this.lastHeard = now;
        this.straggledAt = now - STRAGGLE_MEMORY_NANOS;
        this.lastMeasured = now;
        this.lastPinged = now - PING_INTERVAL_NANOS;
    }

    synchronized void callStarted() {
        outstanding++;
    }

    synchronized void callEnded() {
        outstanding--;
    }

    synchronized void measured(long tookNanos, boolean wide, long now) {
        if (wide) {
            wideNanos = average(wideNanos, tookNanos);
        } else {
            narrowNanos = average(recentNanos(now), tookNanos);
            lastMeasured = now;
        }
    }

    private static double average(double soFar, long latest) {
        return soFar == 0 ? (double) latest : soFar + WEIGHT_OF_LATEST * ((double) latest - soFar);
    }

    /** An old measurement fades, or a node that was slow once would never be tried again. */
    private double recentNanos(long now) {
        return narrowNanos * Math.pow(0.5, (double) (now - lastMeasured) / HALF_LIFE_NANOS);
    }

    synchronized void heard(long now) {
        lastHeard = now;
        owesPing = false;
    }

    /** The expected wait, for comparing nodes. */
    synchronized double cost(long now) {
        return (FLOOR_NANOS + recentNanos(now)) * (1 + outstanding) + (owesPing ? (double) (now - owedSince) : 0);
    }

    /**
     * It was later than a search's other nodes, or too busy. Each time adds a quarter, which takes ten seconds to forget: one
     * gatherer of hundreds calls a node only every few seconds, and must remember for longer than that to spare it anything.
     */
    synchronized void straggled(long now) {
        double after = Math.min(2, straggling(now) + 0.25);
        straggledAt = now + (long) ((after - 1) * STRAGGLE_MEMORY_NANOS);
    }

    /** From 0 if it has not straggled lately, up to 2. */
    synchronized double straggling(long now) {
        return Math.max(0, 1 - (double) (now - straggledAt) / STRAGGLE_MEMORY_NANOS);
    }

    /** How long one more cheap call would take, allowing for calls whose delay has not been measured yet. */
    synchronized double expectedNanos(long now) {
        return recentNanos(now) + FLOOR_NANOS * (1 + outstanding) + (owesPing ? (double) (now - owedSince) : 0);
    }

    /** How long a call may take before it counts as slow. */
    synchronized long slowNanos(boolean wide) {
        return Math.max(MIN_SLOW_NANOS, (long) (wide ? 3 * wideNanos : 4 * narrowNanos));
    }

    /** Whether to ping now, given that something has been expected from it since then. If so, call {@link #pingEnded}. */
    synchronized boolean startPing(long expectedSince, long now) {
        if (pinging || now - lastPinged < PING_INTERVAL_NANOS || (!owesPing && lastHeard - expectedSince > 0))
            return false;
        pinging = true;
        lastPinged = now;
        if (!owesPing) owedSince = now;
        owesPing = true;
        return true;
    }

    synchronized void pingEnded() {
        pinging = false;
    }

    /** Its connection failed, which needs no further waiting to believe. */
    synchronized void unreachable(long now) {
        owesPing = true;
        owedSince = now - SILENCE_NANOS;
    }

    synchronized boolean silent(long now) {
        return owesPing && now - owedSince >= SILENCE_NANOS;
    }

    synchronized void refused(ShardId shard, long now) {
        refusedAt.values().removeIf(then -> now - then > REFUSAL_MEMORY_NANOS);
        refusedAt.put(shard, now);
        straggled(now);
    }

    synchronized boolean refusedLately(ShardId shard, long now) {
        Long then = refusedAt.isEmpty() ? null : refusedAt.get(shard);
        return then != null && now - then <= REFUSAL_MEMORY_NANOS;
    }
}
