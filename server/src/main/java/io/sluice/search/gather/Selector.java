package io.sluice.search.gather;

import io.sluice.load.ExpectedWait;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.internal.hppc.BitMixer;
import org.jspecify.annotations.Nullable;

/**
 * Ranks a shard's copies by their expected waits. It has no state, clock or randomness of its own.
 *
 * <p>What a gatherer knows of a node is seconds old, and hundreds of gatherers know the same. If all took the shortest wait they
 * would swamp it. So they draw lots, and a copy's chance falls as its wait grows. Each call also says how long it would
 * wait elsewhere, and the node declines if it knows that it would take much longer.
 */
final class Selector {
    /**
     * @param tier a lower one is better, whatever the wait
     * @param fullCalls how many calls' worth of this search it has already. Fewer is better, whatever the wait
     * @param lot from {@link #lot}, or 0 for a copy that is to be asked first
     * @param reserve whether it takes what better copies decline, whatever its tier
     * @param declined whether it has declined this search, so that its wait is known
     */
    record Candidate(
            Peer peer, int tier, int fullCalls, long waitNanos, double lot, boolean reserve, boolean declined) {}

    record Choice(Peer peer, int tier, long longestWaitNanos) {}

    private static final Comparator<Candidate> BY_LOT = Comparator.comparingInt(Candidate::tier)
            .thenComparingInt(Candidate::fullCalls)
            .thenComparingDouble(Selector::score);

    private Selector() {}

    /** The one measure of haste: a wait or a call is too long beyond this, where another would take that. */
    static long muchLongerThan(long nanos) {
        return 2 * nanos + ExpectedWait.NOTICEABLE_NANOS;
    }

    /**
     * A node's lot in one search. It leaves the shard out, so that shards with the same replicas share a call. It is exponentially
     * distributed, so the least of several, each times a weight, falls to a node in inverse proportion to its weight.
     */
    static double lot(long seed, String node) {
        long mixed = BitMixer.mix64(BitMixer.mix64(seed) ^ node.hashCode());
        return -Math.log((double) ((mixed >>> 11) + 1) * 0x1p-53);
    }

    /** @param hasteTier gives the worst tier that may stand in for a tier's copy that is slow, or a negative one for none */
    static @Nullable Choice choose(List<Candidate> candidates, IntUnaryOperator hasteTier) {
        Candidate best = null;
        for (Candidate candidate : candidates) {
            if (best == null || BY_LOT.compare(candidate, best) < 0) best = candidate;
        }
        if (best == null) return null;
        int worstTier = hasteTier.applyAsInt(best.tier());
        Candidate other = quickestBesides(best, candidates, worstTier);
        if (other != null && (best.declined() ? other.waitNanos() < best.waitNanos() : wouldDecline(best, other))) {
            best = other;
            other = quickestBesides(best, candidates, worstTier);
        }
        return new Choice(
                best.peer(),
                best.tier(),
                other == null || best.declined() ? SearchHost.ANY_WAIT : muchLongerThan(other.waitNanos()));
    }

    private static boolean wouldDecline(Candidate asked, Candidate other) {
        return asked.waitNanos() > muchLongerThan(other.waitNanos());
    }

    private static @Nullable Candidate quickestBesides(Candidate chosen, List<Candidate> candidates, int worstTier) {
        Candidate quickest = null;
        for (Candidate other : candidates) {
            if (other.peer().equals(chosen.peer()) || (other.tier() > worstTier && !other.reserve())) continue;
            if (quickest == null || other.waitNanos() < quickest.waitNanos()) quickest = other;
        }
        return quickest;
    }

    private static double score(Candidate candidate) {
        return candidate.lot() * (double) (ExpectedWait.NOTICEABLE_NANOS + candidate.waitNanos());
    }
}
