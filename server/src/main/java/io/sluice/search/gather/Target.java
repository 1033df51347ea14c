package io.sluice.search.gather;

import io.sluice.error.SluiceException;
import io.sluice.search.message.ShardRef;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A shard that still needs an answer, and the copies that have not given one.
 *
 * @param declines the waits that nodes have quoted as they declined. Those may still be asked again
 * @param patient whether a copy was behind the token, so that from now on copies may wait for it
 */
record Target(ShardRef shard, List<Miss> misses, Map<String, Long> declines, boolean patient) {
    private static final int MAX_ENDED = 2;

    enum Why {
        NOT_READY,
        REFUSED,
        /** Its node worked on the search for a while, and then its connection closed. */
        ENDED,
        BUSY,
        TIMED_OUT
    }

    /** The reason follows the node's name in a sentence. */
    record Miss(String node, Why why, String reason) {
        static Miss timedOut(String node, Duration timeout) {
            return new Miss(node, Why.TIMED_OUT, "took longer than " + timeout.toMillis() + " ms");
        }
    }

    static Target of(ShardRef shard) {
        return new Target(shard, List.of(), Map.of(), false);
    }

    Target missed(Miss miss) {
        return new Target(shard, Stream.concat(misses.stream(), Stream.of(miss)).toList(), declines, patient);
    }

    Target declinedBy(String node, long waitNanos) {
        Map<String, Long> more = new HashMap<>(declines);
        more.put(node, waitNanos);
        return new Target(shard, misses, more, patient);
    }

    /** Copies that were not ready may be asked again. */
    Target afterAWhile() {
        return new Target(
                shard,
                misses.stream().filter(miss -> miss.why() != Why.NOT_READY).toList(),
                declines,
                patient);
    }

    Target madePatient() {
        return new Target(shard, misses, declines, true);
    }

    boolean tried(String node) {
        for (Miss miss : misses) {
            if (miss.node().equals(node)) return true;
        }
        return false;
    }

    boolean met(Why why) {
        return misses.stream().anyMatch(miss -> miss.why() == why);
    }

    /** Whether the search itself may be what ends nodes, so that no further copy must get it. */
    boolean isSuspect() {
        return misses.size() >= MAX_ENDED
                && misses.stream().filter(miss -> miss.why() == Why.ENDED).count() >= MAX_ENDED;
    }

    /** Whether a moment may bring a copy, as when an index is new or a shard has just moved. An overload is not waited out. */
    boolean mayComeSoon() {
        return misses.isEmpty() || (met(Why.NOT_READY) && !met(Why.BUSY) && !met(Why.TIMED_OUT) && !isSuspect());
    }

    SluiceException failure(Preference preference) {
        String story = misses.isEmpty()
                ? "none is assigned"
                        + (preference.text().isEmpty() ? "" : " that suits the preference [" + preference.text() + "]")
                : misses.stream().map(miss -> miss.node() + " " + miss.reason()).collect(Collectors.joining("; "));
        String reason = "no copy of " + shard + " answered: " + story;
        if (met(Why.TIMED_OUT))
            return new SluiceException(503, "search_phase_execution_exception", "Time exceeded, and " + reason);
        return met(Why.BUSY)
                ? SluiceException.rejected(reason)
                : new SluiceException(503, "no_shard_available_action_exception", reason);
    }
}
