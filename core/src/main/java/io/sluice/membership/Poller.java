package io.sluice.membership;

import io.sluice.cluster.Layout;
import io.sluice.error.Failures;
import io.sluice.format.Roll;
import io.sluice.runtime.Moment;
import io.sluice.transport.UnreachableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one probe at a time going to each node. A candidate hands it on to its term of office, so the connections are open by
 * then, and the silence of the nodes that were lost with the last controller has been counted.
 */
final class Poller {
    /** A first probe needs a handshake. Starting hundreds at once would get no answer from any for seconds. */
    private static final int GREETINGS_AT_ONCE = 32;

    private static final long GREETING_MILLIS = 2 * MembershipTimes.TICK;

    /** So many nodes can be probed at no real cost, which covers all of a small cluster. */
    private static final int A_FEW = 16;

    /** A longer gap in the work is a pause of this process, in which it could not have heard anyone. */
    private static final long LONGEST_STEP_MILLIS = MembershipTimes.PROBE_EVERY + 2 * MembershipTimes.TICK;

    private static final Duration HOLD_TIMEOUT = Duration.ofMinutes(1);

    interface Caller {
        Heartbeat summon(PeerContact contact);

        long gapMillis(PeerContact contact);

        void onResponse(PeerContact contact, HeartbeatResponse response, @Nullable HeartbeatResponse previous);

        void onRefusal();
    }

    private final MemberContext node;
    private final Map<String, PeerContact> contacts = new LinkedHashMap<>();
    private @Nullable Caller caller;
    private long readAt;
    private long witnessed;

    Poller(MemberContext node) {
        this.node = node;
        this.readAt = node.now();
    }

    /** Null to stop. */
    void callFor(@Nullable Caller next) {
        caller = next;
    }

    /** Time as this process has witnessed it. */
    long now() {
        long now = node.now();
        witnessed += Math.min(now - readAt, LONGEST_STEP_MILLIS);
        readAt = now;
        return witnessed;
    }

    Collection<PeerContact> contacts() {
        return contacts.values();
    }

    @Nullable
    PeerContact contact(String name) {
        return contacts.get(name);
    }

    /** Itself first, and then the writers, whose fate matters most. */
    void addAll(Roll roll, Layout layout) {
        add(node.name(), node.self().transportAddress(), true);
        Set<String> writers = layout.shards().values().stream()
                .flatMap(shard -> Stream.ofNullable(shard.primary()))
                .collect(Collectors.toSet());
        List<Roll.Entry> others = new ArrayList<>(roll.processes());
        others.removeIf(entry -> entry.name().equals(node.name()));
        // Names tend to go by zones, and those that are called first should not all be down.
        Collections.shuffle(others, node.fibers().random());
        others.sort(Comparator.comparing(
                        (Roll.Entry entry) -> !entry.name().equals(roll.office().controller()))
                .thenComparing(entry -> !entry.alive())
                .thenComparing(entry -> !writers.contains(entry.name())));
        others.forEach(entry -> add(entry.name(), entry.address(), entry.alive()));
    }

    PeerContact add(String name, String address, boolean alive) {
        PeerContact contact = contacts.computeIfAbsent(name, _ -> new PeerContact(name, address, !alive));
        contact.address = address;
        return contact;
    }

    void forget(String name) {
        contacts.remove(name);
    }

    void probeThoseDue() {
        Caller current = caller;
        if (current == null) return;
        long now = now();
        for (PeerContact contact : contacts.values()) {
            if (contact.sentAt != PeerContact.NEVER
                    && !contact.inFlight
                    && now - contact.sentAt >= current.gapMillis(contact)) probeNow(contact);
        }
        greet(now);
    }

    void probeAFew() {
        contacts.values().stream()
                .filter(contact -> contact.answering)
                .limit(A_FEW)
                .forEach(this::probeNow);
    }

    void probeNow(PeerContact contact) {
        if (caller == null) return;
        contact.wanted = contact.inFlight;
        if (contact.inFlight) return;
        contact.inFlight = true;
        contact.sentAt = now();
        if (contact.waitingSince == PeerContact.NEVER) contact.waitingSince = contact.sentAt;
        Moment askedAt = Moment.now(node.fibers());
        node.redirect(contact.name, contact.address);
        var _ = node.call(
                        contact.name,
                        MemberContext.PROBE,
                        caller.summon(contact).toBytes())
                .whenComplete(
                        (reply, failure) -> node.fibers().start(() -> onOutcome(contact, askedAt, reply, failure)));
    }

    private void greet(long now) {
        long greetings = contacts.values().stream()
                .filter(contact -> !contact.tried && now - contact.sentAt < GREETING_MILLIS)
                .count();
        for (PeerContact contact : contacts.values()) {
            if (contact.sentAt == PeerContact.NEVER && greetings++ < GREETINGS_AT_ONCE) probeNow(contact);
        }
    }

    private void onOutcome(PeerContact contact, Moment askedAt, byte[] reply, @Nullable Throwable failure) {
        Caller current = caller;
        if (current == null || !contact.equals(contacts.get(contact.name))) return;
        boolean first = !contact.tried;
        contact.tried = true;
        if (failure == null) {
            HeartbeatResponse previous = contact.answering ? contact.response : null;
            HeartbeatResponse response = HeartbeatResponse.fromBytes(reply, contact.response);
            noteAnswer(contact, response, askedAt);
            current.onResponse(contact, response, previous);
        } else {
            contact.answering = false;
            if (isRefusal(failure)) {
                if (contact.refusals++ == 0) askForWitnesses(contact);
                current.onRefusal();
            }
        }
        contact.inFlight = false;
        if (contact.wanted) probeNow(contact);
        if (first) greet(now());
    }

    private void noteAnswer(PeerContact contact, HeartbeatResponse response, Moment askedAt) {
        long now = now();
        if (!contact.gone && contact.refusals == 0 && now - contact.waitingSince > FailureDetector.LATE) {
            contact.lateBy = now - contact.waitingSince;
            contact.lateAt = now;
        }
        contact.response = response;
        contact.askedAt = askedAt;
        contact.answering = true;
        contact.gone = false;
        contact.refusals = 0;
        contact.heardAt = now;
        contact.answeredProbeSentAt = contact.sentAt;
        contact.waitingSince = PeerContact.NEVER;
        if (contact.holdsPrimaries() && !contact.held) hold(contact);
    }

    private void askForWitnesses(PeerContact contact) {
        contact.refusedAt = now();
        if (contact.gone) return;
        contact.wanted = true;
        probeAFew();
    }

    private void hold(PeerContact contact) {
        contact.held = true;
        var _ = node.transport()
                .call(contact.name, MemberContext.HOLD, MemberContext.EMPTY, HOLD_TIMEOUT)
                .whenComplete((_, _) -> node.fibers().start(() -> {
                    contact.held = false;
                    probeNow(contact);
                }));
    }

    private static boolean isRefusal(Throwable failure) {
        return Failures.unwrap(failure) instanceof UnreachableException unreachable && !unreachable.timedOut();
    }
}
