package io.sluice.search.gather;

import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.index.LocalCopies;
import io.sluice.search.message.ShardRef;
import io.sluice.shard.Freshness;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import org.apache.lucene.internal.hppc.BitMixer;
import org.jspecify.annotations.Nullable;

/**
 * Picks the copy to ask next. The layout may be old and so may what is known of a node, so neither rules a copy out: a doubtful
 * one is asked last, and only the copy's own proof decides whether it serves.
 */
public final class CopyChooser {
    /** Added to the tier of a copy that will probably not answer. */
    private static final int DOUBTFUL = 10;

    /** Past this delay in its queue, a node looks for a replica that would be quicker than its own copy. */
    private static final long BACKLOG_NANOS = 10_000_000;

    /**
     * One thread answers a call, and aggregations visit every match. So past this many shards a second node's call is worth
     * its cost. Other searches gain from one collector, which skips more with each shard.
     */
    private static final int AGGREGATED_SHARDS_PER_CALL = 6;

    /** More than any node's recent latency. */
    private static final double COST_OF_A_FULL_CALL = 1e15;

    private final ClusterView cluster;
    private final LocalCopies copies;
    private final Peers peers;
    private final LongSupplier localDelayNanos;

    /** A lower tier is better, whatever the cost. */
    record Choice(Peer peer, int tier) {}

    public CopyChooser(ClusterView cluster, LocalCopies copies, Peers peers, LongSupplier localDelayNanos) {
        this.cluster = cluster;
        this.copies = copies;
        this.peers = peers;
        this.localDelayNanos = localDelayNanos;
    }

    /**
     * The best copy that has not been tried, or null.
     *
     * @param shardsOn how many of the search's shards a node has been given so far. This one can join them in one call
     */
    @Nullable
    Choice choose(Target target, Search search, ToIntFunction<Peer> shardsOn) {
        ShardRef shard = target.shard();
        if (shard.pin() != null)
            return target.misses().isEmpty() ? new Choice(peers.get(shard.pin().node()), 0) : null;
        Layout layout = cluster.layout();
        Layout.Assignment assignment = layout.shards().get(shard.id());
        if (assignment == null) return null;
        Preference preference = search.preference();
        long now = peers.now();
        PrimaryUse primaryUse = PrimaryUse.of(assignment, preference);
        // A writer that is slow with searches has no time to spare, and its writes come first.
        if (primaryUse != PrimaryUse.AS_PREFERRED
                && assignment.primary() != null
                && peers.get(assignment.primary()).straggling(now) > 0) primaryUse = PrimaryUse.AS_PREFERRED;
        Choice best = null;
        double bestCost = 0;
        for (String node : assignment.copies()) {
            boolean local = node.equals(cluster.localNode());
            boolean primary = node.equals(assignment.primary());
            int tier = preference.tier(node, primary && primaryUse == PrimaryUse.AS_PREFERRED, local);
            if (tier == Preference.EXCLUDED || target.tried(node)) continue;
            Peer peer = peers.get(node);
            boolean likely = local
                    ? servesHere(shard, search) && !assignment.loading().contains(node)
                    : looksWell(peer, shard, layout, assignment, now);
            if (!likely) tier += DOUBTFUL;
            if (best != null && tier > best.tier()) continue;
            double cost = primary && primaryUse == PrimaryUse.IN_RESERVE
                    ? costInReserve(peer, search, now)
                    : cost(peer, local, search, shardsOn.applyAsInt(peer), now);
            if (best == null || tier < best.tier() || cost < bestCost) {
                best = new Choice(peer, tier);
                bestCost = cost;
            }
        }
        if (best == null || !best.peer().name.equals(cluster.localNode()) || !preference.letsReplicasRelieve())
            return best;
        long delayNanos = localDelayNanos.getAsLong();
        Choice relief =
                delayNanos > BACKLOG_NANOS ? quickerReplica(target, search, layout, assignment, delayNanos) : null;
        return relief != null ? relief : best;
    }

    /** It must be much quicker. When every node is behind, passing searches around only adds to the work. */
    private @Nullable Choice quickerReplica(
            Target target, Search search, Layout layout, Layout.Assignment assignment, long delayNanos) {
        long now = peers.now();
        Peer quickest = null;
        double leastWait = delayNanos / 2.0;
        boolean replicasOnly = PrimaryUse.of(assignment, search.preference()) == PrimaryUse.AS_PREFERRED;
        for (String node : replicasOnly ? assignment.replicas() : assignment.copies()) {
            if (node.equals(cluster.localNode()) || target.tried(node)) continue;
            Peer peer = peers.get(node);
            double wait = peer.expectedNanos(now);
            if (wait < leastWait && looksWell(peer, target.shard(), layout, assignment, now)) {
                quickest = peer;
                leastWait = wait;
            }
        }
        return quickest == null
                ? null
                : new Choice(quickest, search.preference().tier(quickest.name, false, false));
    }

    private boolean servesHere(ShardRef shard, Search search) {
        Freshness proof = copies.freshness(shard.id());
        return proof != null && proof.ageMillis() <= search.task().maxAgeMillis();
    }

    private static boolean looksWell(Peer peer, ShardRef shard, Layout layout, Layout.Assignment assignment, long now) {
        Layout.Member member = layout.nodes().get(peer.name);
        return member != null
                && member.alive()
                && !assignment.loading().contains(peer.name)
                && !peer.silent(now)
                && !peer.refusedLately(shard.id(), now);
    }

    private double cost(Peer peer, boolean local, Search search, int shardsGiven, long now) {
        Preference preference = search.preference();
        // The shard is left out of the hash, so that shards with the same replicas share one call.
        if (preference.kind() == Preference.Kind.STICKY)
            return (double) BitMixer.mix64((long) preference.text().hashCode() << 32 ^ peer.name.hashCode());
        if (shardsGiven >= AGGREGATED_SHARDS_PER_CALL
                && !search.task().body().aggregations().isEmpty()) return COST_OF_A_FULL_CALL * shardsGiven;
        if (local) return -2;
        if (search.spread() && shardsGiven == 0) return 2 * peer.straggling(now) + affinity(peer, search);
        // The jitter keeps every gatherer from turning to the same node at once.
        return shardsGiven > 0
                ? -1
                : peer.cost(now) * ThreadLocalRandom.current().nextDouble(1, 1.5);
    }

    /** More than {@link #cost} gives for a replica that keeps up. */
    private static double costInReserve(Peer peer, Search search, long now) {
        return search.spread() ? 1 + 2 * peer.straggling(now) : BACKLOG_NANOS + peer.cost(now);
    }

    /** From 0 to 1, and the same on every gatherer, so that a popular search goes where its result and filters are cached. */
    private static double affinity(Peer peer, Search search) {
        long mixed = BitMixer.mix64((long) search.task().body().hashCode() << 32 ^ peer.name.hashCode());
        return (double) (mixed >>> 11) * 0x1p-53;
    }
}
