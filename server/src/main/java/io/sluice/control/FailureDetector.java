package io.sluice.control;

import io.sluice.transport.FailureTimers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which nodes are gone, from the fate of the controller's probes. A wrong verdict is safe but costs a failover, so a
 * node is convicted only once other nodes have answered probes that were sent after it failed. That tells its trouble from
 * the controller's own. A controller that is slow hears some nodes late and others later still, so late answers buy the
 * silent ones more time.
 */
final class FailureDetector {
    private static final long SILENCE_MILLIS = FailureTimers.STANDARD.silence();

    /** Witnesses against a silent node must have been asked within this much of the end of its time. */
    private static final long WITNESS_WINDOW_MILLIS = FailureTimers.STANDARD.witnessWindow();

    private static final long CUT_OFF_MILLIS = FailureTimers.STANDARD.dropped();

    /** One or two nodes that answer late are slow themselves. This many point at the controller. */
    private static final int LATE_NODES = 3;
    /** A node may be silent for this many times as long as those took. */
    private static final int LATENESS_MARGIN = 3;

    private static final class Contact {
        long heardAtMillis;
        long answeredProbeSentAtMillis = Long.MIN_VALUE;
        long firstRefusedAtMillis;
        long firstTimedOutSentAtMillis = Long.MAX_VALUE;
        /** The last wait for an answer that was long enough to count, and when it ended. */
        long lateByMillis;

        long lateAtMillis;
        int refusals;
        boolean gone;
        boolean everAnswered;

        /** One closed connection is not enough: the next attempt, which is made at once, tells whether it was the node. */
        boolean refuses() {
            return refusals >= 2;
        }

        boolean seemsAlive(long nowMillis) {
            return refusals == 0 && !gone && nowMillis - heardAtMillis < SILENCE_MILLIS;
        }
    }

    private final Map<String, Contact> contacts = new TreeMap<>();
    private boolean suspects;
    private long lastFirstAnswerAtMillis;

    /** Starts to watch a node, which is taken to be alive or gone until it shows otherwise. */
    void watch(String node, boolean alive, long nowMillis) {
        if (contacts.containsKey(node)) return;
        Contact contact = new Contact();
        contact.heardAtMillis = nowMillis;
        contact.gone = !alive;
        contacts.put(node, contact);
    }

    /** A newer layout has the node back, so its silence calls for a verdict after all. */
    void presumeAlive(String node) {
        Objects.requireNonNull(contacts.get(node)).gone = false;
    }

    void forget(String node) {
        contacts.remove(node);
    }

    void onAnswer(String node, long sentAtMillis, long nowMillis) {
        Contact contact = Objects.requireNonNull(contacts.get(node));
        if (!contact.everAnswered) lastFirstAnswerAtMillis = nowMillis;
        long waitedMillis = nowMillis - Math.min(sentAtMillis, contact.firstTimedOutSentAtMillis);
        contact.firstTimedOutSentAtMillis = Long.MAX_VALUE;
        if (!contact.gone && contact.refusals == 0 && waitedMillis * LATENESS_MARGIN > SILENCE_MILLIS) {
            contact.lateByMillis = waitedMillis;
            contact.lateAtMillis = nowMillis;
        }
        contact.everAnswered = true;
        contact.heardAtMillis = nowMillis;
        contact.answeredProbeSentAtMillis = sentAtMillis;
        contact.refusals = 0;
        contact.gone = false;
    }

    void onTimeout(String node, long sentAtMillis) {
        Contact contact = Objects.requireNonNull(contacts.get(node));
        contact.firstTimedOutSentAtMillis = Math.min(contact.firstTimedOutSentAtMillis, sentAtMillis);
    }

    /** Returns whether this is news, which calls for asking for witnesses at once. */
    boolean onRefusal(String node, long nowMillis) {
        Contact contact = Objects.requireNonNull(contacts.get(node));
        suspects |= !contact.gone;
        if (contact.refusals++ > 0) return false;
        contact.firstRefusedAtMillis = nowMillis;
        return !contact.gone;
    }

    /**
     * Returns the nodes that are newly gone.
     *
     * @param registered the nodes that the coordinator lists, or null unless it vouches for this controller
     * @param refilling whether live nodes may be missing from that list
     */
    List<String> convict(@Nullable Set<String> registered, boolean refilling, long nowMillis) {
        List<String> convicted = new ArrayList<>();
        long allowanceMillis = allowanceMillis(nowMillis);
        contacts.forEach((node, contact) -> {
            boolean silent = nowMillis - silentSince(contact) >= SILENCE_MILLIS
                    && nowMillis - contact.heardAtMillis >= allowanceMillis;
            if (contact.gone || !(contact.refuses() || silent)) return;
            boolean dropped = registered != null && !registered.contains(node) && (contact.refuses() || !refilling);
            if (dropped || hasWitnesses(contact, registered != null)) convicted.add(node);
        });
        convicted.forEach(node -> Objects.requireNonNull(contacts.get(node)).gone = true);
        suspects = count(contact -> !contact.gone && contact.refusals > 0) > 0;
        return convicted;
    }

    /** Whether a node refuses connections and only waits for witnesses. */
    boolean hasSuspects() {
        return suspects;
    }

    /** Without the coordinator's backing, a controller may act only while this holds, or two could fight over the shards. */
    boolean hearsMajority(long nowMillis) {
        return 2 * count(contact -> contact.seemsAlive(nowMillis)) > contacts.size();
    }

    /** While this holds, the rest cannot be another controller's majority. */
    boolean hasHeardHalf(long nowMillis) {
        return 2 * count(contact -> contact.everAnswered && contact.seemsAlive(nowMillis)) >= contacts.size();
    }

    /** Whether most nodes have been out of reach for longer than the coordinator takes to drop a dead one. */
    boolean isCutOff(long nowMillis) {
        return 2 * count(contact -> !contact.gone && nowMillis - silentSince(contact) >= CUT_OFF_MILLIS)
                > count(contact -> !contact.gone);
    }

    /** The silence that this controller's own slowness may explain. Nodes that never answer do not add to it. */
    private long allowanceMillis(long nowMillis) {
        return contacts.values().stream()
                .filter(contact -> contact.lateByMillis > 0 && nowMillis - contact.lateAtMillis < SILENCE_MILLIS)
                .map(contact -> contact.lateByMillis * LATENESS_MARGIN)
                .sorted(Comparator.reverseOrder())
                .skip(LATE_NODES - 1)
                .findFirst()
                .orElse(0L);
    }

    /** A new controller takes seconds to connect to hundreds of nodes. Those whose turn has not come are not silent. */
    private long silentSince(Contact contact) {
        return contact.everAnswered ? contact.heardAtMillis : Math.max(contact.heardAtMillis, lastFirstAnswerAtMillis);
    }

    /** The controller's own node is one of the contacts, and always answers. */
    private boolean hasWitnesses(Contact suspect, boolean backed) {
        long since = suspect.refuses()
                ? suspect.firstRefusedAtMillis
                : silentSince(suspect) + SILENCE_MILLIS - WITNESS_WINDOW_MILLIS;
        int witnesses = count(contact -> contact.answeredProbeSentAtMillis >= since && contact.refusals == 0);
        if (!backed) return 2 * witnesses > contacts.size();
        return 2 * witnesses >= count(contact -> !contact.gone) || (suspect.refuses() && witnesses > 1);
    }

    private int count(Predicate<Contact> test) {
        return (int) contacts.values().stream().filter(test).count();
    }
}
