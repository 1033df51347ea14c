package io.sluice.bench.verify;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Follows one shard's marker, a document with a rising number, onto its replicas. It decides whom to poll and when a
 * marker is everywhere. Times are nanoseconds of one clock, and one thread uses it.
 *
 * <p>Only the last replica matters, so it polls one replica that lacks the marker, and the others once that one has
 * it. That costs a third of polling all, and adds one round trip to the result.
 */
public final class MarkerBoard {
    public static final long FINE_POLL_NANOS = 10_000_000;

    private static final long COARSE_POLL_NANOS = 50_000_000;
    private static final long AFTER_FAILURE_NANOS = 100_000_000;

    /** A marker that is everywhere. An abandoned copy was taken out of service before it showed the marker. */
    public record Arrival(long acknowledgedNanos, long freshnessNanos, int abandonedCopies) {}

    private static final class Marker {
        final long number;
        final long acknowledgedNanos;
        final Set<String> awaited;
        long lastAwaitedNanos;
        boolean seen;
        int abandoned;

        Marker(long number, long acknowledgedNanos, Collection<String> replicas) {
            this.number = number;
            this.acknowledgedNanos = acknowledgedNanos;
            this.awaited = new LinkedHashSet<>(replicas);
            this.lastAwaitedNanos = acknowledgedNanos;
        }
    }

    private static final class Replica {
        long highest;
        boolean polling;
        boolean failed;
        long failedAtNanos;
        long lagNanos;
    }

    private final long refreshNanos;
    private final Consumer<Arrival> arrivals;
    private final List<Marker> pending = new ArrayList<>();
    private final Map<String, Replica> replicas = new HashMap<>();
    private long nextPollNanos;
    private boolean progressed;

    public MarkerBoard(Duration refreshInterval, Consumer<Arrival> arrivals) {
        this.refreshNanos = refreshInterval.toNanos();
        this.arrivals = arrivals;
    }

    public void acknowledged(long number, List<String> serving, long now) {
        if (pending.isEmpty()) nextPollNanos = now;
        pending.add(new Marker(number, now, serving));
    }

    public boolean idle() {
        return pending.isEmpty();
    }

    /** The replicas to poll now. Each must be answered with {@link #polled} or {@link #pollFailed}. */
    public List<String> due(List<String> serving, long now) {
        settle(serving);
        if (pending.isEmpty() || (!progressed && now - nextPollNanos < 0)) return List.of();
        List<String> due = pending.stream()
                .flatMap(marker -> marker.awaited.stream().filter(node -> !progressed || marker.seen))
                .distinct()
                .filter(node -> mayPoll(replica(node), now))
                .limit(progressed ? Long.MAX_VALUE : 1)
                .toList();
        due.forEach(node -> replica(node).polling = true);
        progressed = false;
        nextPollNanos = now + pollInterval(now - pending.getFirst().acknowledgedNanos);
        return due;
    }

    /** Polls of one replica never overlap, so a lower number than before means that it went backward. */
    public void polled(String node, long number, long now) throws WrongAnswer {
        Replica replica = replica(node);
        replica.polling = false;
        replica.failed = false;
        long before = replica.highest;
        replica.highest = number;
        if (number < before) throw new WrongAnswer(node + " went backward from marker " + before + " to " + number);
        for (Marker marker : pending) {
            if (!marker.awaited.contains(node)) continue;
            // Time spent answering without the marker counts, even if the replica is then taken out of service.
            marker.lastAwaitedNanos = now;
            if (marker.number > number) continue;
            marker.awaited.remove(node);
            progressed |= !marker.seen;
            marker.seen = true;
            replica.lagNanos = now - marker.acknowledgedNanos;
        }
    }

    public void pollFailed(String node, long now) {
        Replica replica = replica(node);
        replica.polling = false;
        replica.failed = true;
        replica.failedAtNanos = now;
    }

    /** How long the replica took to show its latest marker, or how long it has lacked one if that is longer. */
    public Duration lagOf(String node, long now) {
        long waiting = pending.stream()
                .filter(marker -> marker.awaited.contains(node))
                .mapToLong(marker -> now - marker.acknowledgedNanos)
                .max()
                .orElse(0);
        return Duration.ofNanos(Math.max(waiting, replica(node).lagNanos));
    }

    /** Ends the wait. Each marker still missing counts with its age. Returns how many there were. */
    public int giveUp(long now) {
        int missing = pending.size();
        pending.forEach(marker -> arrivals.accept(
                new Arrival(marker.acknowledgedNanos, now - marker.acknowledgedNanos, marker.abandoned)));
        pending.clear();
        return missing;
    }

    private void settle(List<String> serving) {
        for (Iterator<Marker> markers = pending.iterator(); markers.hasNext(); ) {
            Marker marker = markers.next();
            int before = marker.awaited.size();
            marker.awaited.retainAll(serving);
            marker.abandoned += before - marker.awaited.size();
            if (!marker.awaited.isEmpty()) continue;
            if (marker.seen) {
                markers.remove();
                arrivals.accept(new Arrival(
                        marker.acknowledgedNanos,
                        marker.lastAwaitedNanos - marker.acknowledgedNanos,
                        marker.abandoned));
            } else {
                marker.awaited.addAll(serving);
            }
        }
    }

    /** Coarse while a marker is too young to matter to the p99, and within 1% of its age once it is old. */
    private long pollInterval(long ageNanos) {
        long untilFine = refreshNanos * 3 / 4 - ageNanos;
        return untilFine > 0 ? Math.min(COARSE_POLL_NANOS, untilFine) : Math.max(FINE_POLL_NANOS, ageNanos / 100);
    }

    private static boolean mayPoll(Replica replica, long now) {
        return !replica.polling && (!replica.failed || now - replica.failedAtNanos >= AFTER_FAILURE_NANOS);
    }

    private Replica replica(String node) {
        return replicas.computeIfAbsent(node, _ -> new Replica());
    }
}
