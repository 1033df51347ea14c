package io.sluice.transport;

/**
 * The times by which nodes judge each other, in milliseconds. Five are chosen and the rest follow, so that no change to one can
 * make a healthy node look dead.
 *
 * @param tick how often the controller looks at what is due
 * @param probeEvery for a node with primaries
 * @param longestProbeGap for any node, in a large cluster
 * @param silence after which a node is taken to be gone
 * @param session after which the coordinator drops a node
 */
public record FailureTimers(long tick, long probeEvery, long longestProbeGap, long silence, long session) {
    public static final FailureTimers STANDARD = new FailureTimers(50, 200, 500, 3_000, 4_000);

    /** Writes must resume within 5 s of a pause, and a takeover needs the rest. */
    private static final long LONGEST_SILENCE = 3_500;

    public FailureTimers {
        require(tick > 0 && 2 * tick <= probeEvery, "a probe must be due less often than the controller looks");
        require(probeEvery <= longestProbeGap, "nodes with primaries must be probed most often");
        require(silence >= 4 * (longestProbeGap + tick), "a node must miss several probes before it is gone");
        require(silence <= LONGEST_SILENCE, "a paused writer would hold writes for over 5 s");
        require(session > silence, "a pause that costs no node its shards must not cost the controller its office");
    }

    /** How late a probe may be for no reason but the controller's rhythm. */
    public long probeSlack() {
        return 2 * tick;
    }

    /** Every node is probed within any stretch this long, so each can witness against a silent one. */
    public long witnessWindow() {
        return longestProbeGap + probeSlack();
    }

    /** A longer gap in the controller's work is a pause of its own, and a probe this late is missed. */
    public long stall() {
        return probeEvery + probeSlack();
    }

    /** How long a new controller waits for nodes that do not answer: until each has had a second probe. */
    public long gather() {
        return longestProbeGap + probeEvery;
    }

    /** By then the coordinator has dropped every node that is really dead. */
    public long dropped() {
        return session + session / 2;
    }

    /** For how long a node reports that it cannot reach another, so that several probes carry it. */
    public long complaintLasts() {
        return 4 * longestProbeGap;
    }

    /** By how much complaints about a node can outlive its return. */
    public long complaintLag() {
        return complaintLasts() + 2 * longestProbeGap;
    }

    private static void require(boolean holds, String rule) {
        if (!holds) throw new IllegalArgumentException(rule);
    }
}
