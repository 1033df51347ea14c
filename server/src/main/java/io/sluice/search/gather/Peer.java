package io.sluice.search.gather;

import io.sluice.id.ShardId;
import io.sluice.load.ExpectedWait;
import java.util.HashMap;
import java.util.Map;

/** One node as a place to send searches, and the last that was heard of it. Times are from {@link Peers#now}. Thread-safe. */
final class Peer {
    /** A node that owes a ping's answer for this long is taken to be paused or cut off. */
    static final long SILENCE_NANOS = 250_000_000;

    private static final long REFUSAL_MEMORY_NANOS = 500_000_000;

    /** Among hundreds of nodes, a gatherer calls each only every few seconds. */
    private static final double LONG_MEMORY_NANOS = 10e9;

    /** A replica that remembers a long wait elsewhere lets its own queue grow, and makes no call that would correct it. */
    private static final double SHORT_MEMORY_NANOS = 1e9;

    /** So much of a wide search's wait may come from a slow host or a large shard, which last. More comes from an event. */
    private static final long LASTING_WIDE_NANOS = 20_000_000;

    /**
     * When queues form everywhere at once, each copy's usual wait is still short. Every search would try them all, and that keeps the
     * network threads from the processors that would shorten the queues. So what a node quoted as it declined holds for a moment.
     */
    private static final double DECLINE_MEMORY_NANOS = 0.1e9;

    /** It fades, or a node that was slow once would never be tried again. */
    private record Wait(long nanos, long asOf) {
        long at(long now, long mostLastingNanos) {
            long lasting = Math.min(nanos, mostLastingNanos);
            return faded(lasting, now, LONG_MEMORY_NANOS) + faded(nanos - lasting, now, SHORT_MEMORY_NANOS);
        }

        long faded(long part, long now, double memoryNanos) {
            return part == 0 ? 0 : (long) ((double) part * Math.exp(Math.min(0, (double) (asOf - now)) / memoryNanos));
        }
    }

    final String name;
    final SearchHost host;

    private final Map<ShardId, Long> refusedAt = new HashMap<>();
    private volatile Wait narrowWait = new Wait(0, 0);
    private volatile Wait wideWait = new Wait(0, 0);
    private volatile Wait narrowDecline = new Wait(0, 0);
    private volatile Wait wideDecline = new Wait(0, 0);
    private long lastHeard;
    private boolean pinging;
    private boolean owesPing;
    private long owedSince;

    Peer(String name, SearchHost host, long now) {
        this.name = name;
        this.host = host;
        this.lastHeard = now;
    }

    long waitNanos(boolean wide, long now) {
        Wait declined = wide ? wideDecline : narrowDecline;
        return Math.max(
                wide ? wideWait.at(now, LASTING_WIDE_NANOS) : narrowWait.at(now, 0),
                declined.faded(declined.nanos(), now, DECLINE_MEMORY_NANOS));
    }

    void declined(boolean wide, long quotedNanos, long now) {
        if (wide) wideDecline = new Wait(quotedNanos, now);
        else narrowDecline = new Wait(quotedNanos, now);
    }

    void expectWait(boolean wide, long nanos, long now) {
        if (wide) wideWait = new Wait(nanos, now);
        else narrowWait = new Wait(nanos, now);
    }

    synchronized void heard(long now) {
        lastHeard = now;
        owesPing = false;
    }

    /** Whether to ping now, given that something has been expected from it since then. If so, call {@link #pingEnded}. */
    synchronized boolean startPing(long expectedSince, long now) {
        if (pinging || (!owesPing && lastHeard - expectedSince > 0)) return false;
        pinging = true;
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

    /** Whether its late calls are late because it reads nothing, and not because they are long or queued. */
    synchronized boolean stalled(long now) {
        return owesPing && now - owedSince >= ExpectedWait.NOTICEABLE_NANOS;
    }

    synchronized boolean silent(long now) {
        return owesPing && now - owedSince >= SILENCE_NANOS;
    }

    synchronized boolean fellSilentWithin(long nanos, long now) {
        return silent(now) && now - owedSince < nanos;
    }

    synchronized void refused(ShardId shard, long now) {
        refusedAt.values().removeIf(then -> now - then > REFUSAL_MEMORY_NANOS);
        refusedAt.put(shard, now);
    }

    synchronized boolean mayServe(ShardId shard, long now) {
        Long refused = refusedAt.isEmpty() ? null : refusedAt.get(shard);
        return !silent(now) && (refused == null || now - refused > REFUSAL_MEMORY_NANOS);
    }
}
