package io.sluice.membership;

import io.sluice.transport.FailureTimers;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Decides which nodes are gone. A wrong verdict is safe but costs a failover, so it waits for witnesses: other nodes that have
 * answered since, which tells the node's trouble from the caller's own.
 */
final class FailureDetector {
    /** For a node that has never answered. A candidate first calls it some time after the controller was last heard. */
    private static final long FIRST_SILENCE = 1_500;

    /** Every node is probed within any stretch this long, so each can witness. */
    private static final long WITNESS_WINDOW = MembershipTimes.LONGEST_PROBE_GAP + 2 * MembershipTimes.TICK;

    /** One or two nodes that answer late are slow themselves. This many point at the caller. */
    private static final int LATE_NODES = 3;

    /** The others may then be silent this many times as long as those took. */
    static final int LATENESS_MARGIN = 3;

    static final long LATE = FIRST_SILENCE / LATENESS_MARGIN;

    static final long PAIR_PATIENCE = FailureTimers.PAIR_PATIENCE;
    static final long PAIR_MEMORY = FailureTimers.PAIR_MEMORY;

    private FailureDetector() {}

    /** Returns those that are newly gone, and notes that. */
    static List<PeerContact> convict(Collection<PeerContact> contacts, long now) {
        List<PeerContact> suspects = contacts.stream()
                .filter(contact -> !contact.gone && dueAt(contact, 0) <= now)
                .toList();
        if (suspects.isEmpty()) return suspects;
        long allowance = allowance(contacts, now);
        long present = contacts.stream().filter(contact -> !contact.gone).count();
        List<PeerContact> convicted = suspects.stream()
                .filter(suspect -> {
                    long dueAt = dueAt(suspect, allowance);
                    if (now < dueAt) return false;
                    long since = suspect.refuses() ? dueAt : dueAt - WITNESS_WINDOW;
                    // The caller's own node is one of them.
                    long witnesses = contacts.stream()
                            .filter(other -> other.answeredProbeSentAt >= since && other.refusals == 0)
                            .count();
                    return ((witnesses > 1 || suspect.refuses()) && 2 * witnesses >= present)
                            || (suspect.refuses() && witnesses > 1)
                            || now >= dueAt + MembershipTimes.MINORITY_DELAY;
                })
                .toList();
        convicted.forEach(contact -> contact.gone = true);
        return convicted;
    }

    private static long dueAt(PeerContact contact, long allowance) {
        if (contact.refuses()) return contact.refusedAt;
        if (contact.waitingSince == PeerContact.NEVER) return Long.MAX_VALUE;
        return contact.heardAt == PeerContact.NEVER
                ? contact.waitingSince + Math.max(FIRST_SILENCE, allowance)
                : Math.max(contact.heardAt, contact.waitingSince - MembershipTimes.LONGEST_PROBE_GAP)
                        + Math.max(MembershipTimes.SILENCE, allowance);
    }

    /** The silence that the caller's own slowness may explain. Nodes that never answer do not add to it. */
    private static long allowance(Collection<PeerContact> contacts, long now) {
        // In a pair nobody can say which of the two is slow, and a wrong verdict only adds to their work.
        if (contacts.size() < LATE_NODES)
            return contacts.stream().anyMatch(contact -> contact.lateBy > 0 && now - contact.lateAt < PAIR_MEMORY)
                    ? PAIR_PATIENCE
                    : 0;
        return contacts.stream()
                .filter(contact -> now - contact.lateAt < MembershipTimes.SILENCE)
                .map(contact -> contact.lateBy * LATENESS_MARGIN)
                .sorted(Comparator.reverseOrder())
                .skip(LATE_NODES - 1)
                .findFirst()
                .orElse(0L);
    }
}
