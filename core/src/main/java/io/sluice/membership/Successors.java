package io.sluice.membership;

import io.sluice.transport.FailureTimers;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Ranks a controller's successors, and decides when it should invite one. Losing a controller takes longer than losing a writer, so one
 * that holds primaries passes the office on. So does one that is stopping, cannot keep the roll, or cannot be called.
 */
final class Successors {
    private static final long RANK_EVERY_MILLIS = 1_000;

    /** A successor that has not taken over by then gives way to the next. */
    private static final long TURN_MILLIS = 3_000;

    private static final long STORE_FAILING_MILLIS = 4_000;
    private static final long STORE_DOUBT_MILLIS = 1_000;

    private final MemberContext node;
    private final Poller poller;
    private List<PeerContact> ranked = List.of();
    private long rankedAt = PeerContact.NEVER;
    private long outageSeenAt = PeerContact.NEVER;
    private long callableAt;
    private long invitingSince = Long.MAX_VALUE;
    private @Nullable PeerContact invited;

    Successors(MemberContext node, Poller poller) {
        this.node = node;
        this.poller = poller;
        this.callableAt = poller.now();
    }

    boolean isInvited(PeerContact contact) {
        return contact.equals(invited);
    }

    /** If some nodes can call it and others cannot, a successor may be no better placed, and the office would go round for ever. */
    void onCalled() {
        callableAt = poller.now();
    }

    /** {@code settled} is whether a successor could make sure quickly that it is alone. */
    void review(boolean leaving, boolean settled, long rollFailingMillis) {
        long now = poller.now();
        if (now - rankedAt >= RANK_EVERY_MILLIS) rank(now);
        List<PeerContact> fit = ranked.stream().filter(Successors::isFit).toList();
        // In an outage nobody could do better, and afterwards this node gets its time to recover.
        if (2 * fit.size() <= ranked.size()) outageSeenAt = now;
        long patience = node.bucket().budget().wasRefusedLately()
                        || node.bucket().health().isVerySlow()
                ? MembershipTimes.THROTTLED_PATIENCE
                : STORE_FAILING_MILLIS;
        boolean failing = Math.min(rollFailingMillis, now - outageSeenAt) >= patience;
        PeerContact own = poller.contact(node.name());
        boolean writes = settled && own != null && own.holdsPrimaries();
        List<PeerContact> unheard =
                fit.stream().filter(heir -> cannotCall(heir, now)).toList();
        // One broken link may be the caller's fault.
        if (unheard.size() < 2) callableAt = now;
        List<PeerContact> heirs;
        if (leaving || failing) heirs = fit;
        else if (now - callableAt >= FailureTimers.COMPLAINT_LAG) heirs = unheard;
        else
            heirs = fit.stream()
                    .filter(heir -> writes && !heir.holdsPrimaries())
                    .toList();
        invitingSince = heirs.isEmpty() ? Long.MAX_VALUE : Math.min(invitingSince, now);
        invited = heirs.isEmpty() ? null : heirs.get((int) ((now - invitingSince) / TURN_MILLIS % heirs.size()));
    }

    private boolean cannotCall(PeerContact contact, long now) {
        return contact.response != null
                && contact.response.unreachable().contains(node.name())
                && now - contact.nudgedAt >= MembershipTimes.SILENCE;
    }

    private static boolean isFit(PeerContact contact) {
        HeartbeatResponse last = contact.response;
        return contact.answering
                && last != null
                && !last.leaving()
                && !last.outside()
                && last.status().storeFailingMillis() < STORE_DOUBT_MILLIS;
    }

    /** Nodes without primaries first. Among them one of each zone in turn, with the controller's zone last. */
    private void rank(long now) {
        rankedAt = now;
        Map<List<Object>, Integer> seen = new HashMap<>();
        Map<PeerContact, Integer> turns = new LinkedHashMap<>();
        for (PeerContact contact : poller.contacts()) {
            contact.rank = poller.contacts().size() + Candidacy.DEPUTIES;
            if (contact.answering && !contact.name.equals(node.name()))
                turns.put(contact, seen.merge(List.of(zoneOf(contact), contact.holdsPrimaries()), 1, Integer::sum));
        }
        ranked = turns.keySet().stream()
                .sorted(Comparator.comparing(PeerContact::holdsPrimaries)
                        .thenComparing(contact -> turns.getOrDefault(contact, 0))
                        .thenComparing(
                                contact -> zoneOf(contact).equals(node.self().zone())))
                .toList();
        for (int rank = 0; rank < ranked.size(); rank++) ranked.get(rank).rank = rank;
    }

    private static String zoneOf(PeerContact contact) {
        return contact.response == null ? "" : contact.response.process().zone();
    }
}
