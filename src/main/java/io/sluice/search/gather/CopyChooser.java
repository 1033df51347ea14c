package io.sluice.search.gather;

import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.index.LocalCopies;
import io.sluice.search.message.ShardRef;
import io.sluice.shard.Freshness;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.apache.lucene.internal.hppc.BitMixer;
import org.jspecify.annotations.Nullable;

/**
 * Picks the copy to ask next. The layout may be old and so may what is known of a node, so neither rules a copy out: a doubtful
 * one is asked last, and only the copy's own proof decides whether it serves.
 */
public final class CopyChooser {
    /** Added to the tier of a copy that will probably not answer. */
    private static final int DOUBTFUL = 10;

    private final ClusterView cluster;
    private final LocalCopies copies;
    private final Peers peers;
    private final BooleanSupplier localBacklog;

    /** A lower tier is better, whatever the cost. */
    record Choice(Peer peer, int tier) {}

    public CopyChooser(ClusterView cluster, LocalCopies copies, Peers peers, BooleanSupplier localBacklog) {
        this.cluster = cluster;
        this.copies = copies;
        this.peers = peers;
        this.localBacklog = localBacklog;
    }

    /**
     * The best copy that has not been tried, or null.
     *
     * @param called nodes that the search calls anyway, and that can take this shard in the same call
     */
    @Nullable
    Choice choose(Target target, Search search, Set<Peer> called) {
        ShardRef shard = target.shard();
        if (shard.pin() != null)
            return target.misses().isEmpty() ? new Choice(peers.get(shard.pin().node()), 0) : null;
        Layout layout = cluster.layout();
        Layout.Assignment assignment = layout.shards().get(shard.id());
        if (assignment == null) return null;
        Preference preference = search.preference();
        long now = System.nanoTime();
        Choice best = null;
        double bestCost = 0;
        for (String node : assignment.copies()) {
            boolean local = node.equals(cluster.localNode());
            int tier = preference.tier(node, node.equals(assignment.primary()), local);
            if (tier == Preference.EXCLUDED || target.tried(node)) continue;
            Peer peer = peers.get(node);
            boolean likely = local ? servesHere(shard, search) : looksWell(peer, shard, layout, assignment, now);
            if (!likely) tier += DOUBTFUL;
            if (best != null && tier > best.tier()) continue;
            double cost = cost(peer, local, preference, called, now);
            if (best == null || tier < best.tier() || cost < bestCost) {
                best = new Choice(peer, tier);
                bestCost = cost;
            }
        }
        return best;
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

    private double cost(Peer peer, boolean local, Preference preference, Set<Peer> called, long now) {
        // The shard is left out of the hash, so that shards with the same replicas share one call.
        if (preference.kind() == Preference.Kind.STICKY)
            return (double) BitMixer.mix64((long) preference.text().hashCode() << 32 ^ peer.name.hashCode());
        if (local && !localBacklog.getAsBoolean()) return -2;
        // The jitter keeps every gatherer from turning to the same node at once.
        return called.contains(peer)
                ? -1
                : peer.cost(now) * ThreadLocalRandom.current().nextDouble(1, 1.5);
    }
}
