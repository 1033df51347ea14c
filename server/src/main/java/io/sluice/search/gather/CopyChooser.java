package io.sluice.search.gather;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.id.ShardId;
import io.sluice.index.LocalCopies;
import io.sluice.load.ExpectedWait;
import io.sluice.search.gather.Selector.Candidate;
import io.sluice.search.gather.Selector.Choice;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.ShardRef;
import io.sluice.shard.Freshness;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Tells the {@link Selector} what is known of a shard's copies. The layout may be old and so may what is known of a node, so
 * neither rules a copy out: a doubtful one is asked last, and only the copy's own proof decides whether it serves.
 */
public final class CopyChooser {
    /** Added to the tier of a copy that will probably not answer. */
    private static final int DOUBTFUL = 10;

    /**
     * One thread answers a call, and aggregations visit every match. So past this many shards a second node's call is worth
     * its cost. Other searches gain from one collector, which skips more with each shard.
     */
    private static final int AGGREGATED_SHARDS_PER_CALL = 6;

    /**
     * Counted against a primary's copy, so that it is asked only when every replica has a real queue. And against the last replica
     * of a shard in a wide search, since its quote does not show what all the group's clients cost its network thread.
     */
    private static final long RESERVE_WAIT_NANOS = ExpectedWait.NOTICEABLE_NANOS;

    /** Counted against a node that says it is slow. It is asked only once the others are overloaded. */
    private static final long SLOW_NODE_WAIT_NANOS = 20 * ExpectedWait.NOTICEABLE_NANOS;

    /** Counted against a copy that is still warming up. It is slow, but better than a refusal by the others. */
    private static final long COLD_COPY_WAIT_NANOS = 3 * ExpectedWait.NOTICEABLE_NANOS;

    /** A copy in a preferred zone always wins the draw, and loses a search only by a long wait. */
    private static final double LOT_AT_HOME = 1e-9;

    private final ClusterView cluster;
    private final LocalCopies copies;
    private final Peers peers;
    private final LongSupplier random;

    public CopyChooser(ClusterView cluster, LocalCopies copies, Peers peers, LongSupplier random) {
        this.cluster = cluster;
        this.copies = copies;
        this.peers = peers;
        this.random = random;
    }

    /** A wide search draws the same lots on every gatherer, so that it goes where its answer is kept. */
    long seedFor(ResolvedSearch search) {
        if (search.preference().kind() == Preference.Kind.STICKY)
            return search.preference().text().hashCode();
        return search.task().wide() ? seedOf(search.task().body()) : random.getAsLong();
    }

    /** All pages, orders and facets of a query share a kept answer. Searches with no query would share one replica too, so they go by their bodies. */
    static int seedOf(SearchBody body) {
        JsonNode query = body.request().query();
        return query == null || query.has("match_all") || query.has("match_none") ? body.hashCode() : query.hashCode();
    }

    /**
     * The best copy that has not been tried, or null.
     *
     * @param shardsOn how many of the search's shards a node has been given so far
     */
    @Nullable
    Choice choose(Target target, ResolvedSearch search, long seed, long now, ToIntFunction<Peer> shardsOn) {
        ShardRef shard = target.shard();
        if (shard.pin() != null) {
            return target.misses().isEmpty() ? new Choice(peers.get(shard.pin().node()), 0, SearchHost.ANY_WAIT) : null;
        }
        Layout layout = cluster.layout();
        Layout.Assignment assignment = layout.shards().get(shard.id());
        if (assignment == null || target.isSuspect()) return null;
        Preference preference = search.preference();
        boolean sticky = preference.kind() == Preference.Kind.STICKY;
        boolean aggregates = !search.task().body().aggregations().isEmpty();
        String home = preference.kind() == Preference.Kind.ZONE ? zoneOf(cluster.localNode(), layout) : null;
        boolean wide = search.task().wide();
        // The primary of a full shard draws lots too. Kept in reserve, it would idle while searches are refused.
        boolean full = peers.admission().levelOf(shard.id()) > 0;
        // Until then cheap searches stay with the replicas: passing one on costs as much as answering it.
        boolean primaryFillsIn = preference.letsPrimaryStandIn()
                && (full || (wide && (home != null || lacksReplica(layout, assignment, now))));
        boolean spareReplicas = wide && primaryFillsIn && layout.isShorthanded(assignment);
        List<Candidate> candidates = new ArrayList<>();
        for (String node : assignment.copies()) {
            boolean local = node.equals(cluster.localNode());
            boolean primary = !primaryFillsIn && node.equals(assignment.primary());
            int tier = preference.tier(node, primary, local);
            if (tier == Preference.EXCLUDED || target.tried(node)) continue;
            Peer peer = peers.get(node);
            boolean mayServe =
                    local ? servesHere(shard, search) : layout.isAlive(node) && peer.mayServe(shard.id(), now);
            boolean likely = mayServe && !assignment.loading().contains(node);
            boolean cold = mayServe && !likely && preference.letsPrimaryStandIn();
            Long quoted = target.declines().get(node);
            boolean reserve = primary && likely && preference.letsPrimaryStandIn();
            boolean spared = spareReplicas ? !node.equals(assignment.primary()) : reserve;
            long wait = quoted != null ? quoted : peer.waitNanos(wide, now);
            if (layout.isSlow(node)) wait += SLOW_NODE_WAIT_NANOS;
            else if (cold) wait += COLD_COPY_WAIT_NANOS;
            double odds = home != null && home.equals(zoneOf(node, layout)) ? LOT_AT_HOME : 1;
            candidates.add(new Candidate(
                    peer,
                    likely ? tier : tier + DOUBTFUL,
                    aggregates && !sticky ? shardsOn.applyAsInt(peer) / AGGREGATED_SHARDS_PER_CALL : 0,
                    sticky ? 0 : wait + (spared ? RESERVE_WAIT_NANOS : 0),
                    local && !sticky ? 0 : odds * Selector.lot(seed, node),
                    reserve || cold,
                    quoted != null));
        }
        return Selector.choose(candidates, preference::worstTierInHaste);
    }

    /** A layout tells of a node that is frozen or cut off only seconds after it has fallen silent. */
    private boolean lacksReplica(Layout layout, Layout.Assignment shard, long now) {
        for (String node : shard.replicas()) {
            if (!shard.loading().contains(node) && peers.get(node).silent(now)) return true;
        }
        return layout.missingReplicas(shard) > 0;
    }

    /** Now and then, the primary that would stand in for the node that these shards are asked of. See {@link PracticeCall}. */
    @Nullable
    Peer understudyOf(Peer asked, List<Target> targets, ResolvedSearch search) {
        if (!search.task().wide()
                || search.task().lease() != null
                || !search.preference().letsPrimaryStandIn()) return null;
        long draw = random.getAsLong();
        if (draw % PracticeCall.ONE_IN_WHILE_BUSY != 0) return null;
        Layout layout = cluster.layout();
        if (draw % PracticeCall.ONE_IN != 0
                && !needsMorePractice(targets.getFirst().shard().id(), layout)) return null;
        String primary = null;
        for (Target target : targets) {
            Layout.Assignment placed = layout.shards().get(target.shard().id());
            if (placed == null || placed.primary() == null || target.shard().pin() != null) return null;
            if (primary != null && !primary.equals(placed.primary())) return null;
            primary = placed.primary();
        }
        return primary == null || primary.equals(asked.name) ? null : peers.get(primary);
    }

    /** This node's own load stands for the replicas'. A primary that already draws lots has real searches. */
    private boolean needsMorePractice(ShardId shard, Layout layout) {
        Layout.Assignment placed = layout.shards().get(shard);
        return peers.ownSearchShare() >= PracticeCall.BUSY_SHARE
                && placed != null
                && layout.missingReplicas(placed) == 0
                && peers.admission().isCalm();
    }

    /** If not, its index is new or deleted, and this node's catalog or layout will soon say so. */
    boolean isInLayout(Target target) {
        return cluster.layout().shards().containsKey(target.shard().id());
    }

    /** Null for a search that is gathered directly. */
    @Nullable
    Sections sectionsOf(ResolvedSearch search) {
        Layout layout = cluster.layout();
        long seed = search.task().wide() ? seedFor(search) : 0;
        long now = peers.now();
        return Sections.of(search, layout, target -> {
            Choice choice = choose(target, search, seed, now, _ -> 0);
            return choice == null ? "" : zoneOf(choice.peer().name, layout);
        });
    }

    private static String zoneOf(String node, Layout layout) {
        Layout.Member member = layout.nodes().get(node);
        return member == null ? "" : member.zone();
    }

    /**
     * The shard whose copy is to relay for them all. It is drawn at random, so that the relaying of a popular search is shared out,
     * and from those whose nodes are not already doing the work of others. A full group may be what limits the whole cluster, and
     * relaying is a fifth of its work, so it is drawn again. With more draws, all gatherers would fill the same other group.
     */
    Target hostOfRelay(List<Target> targets) {
        Target first = drawWellStaffed(targets);
        double level = peers.admission().levelOf(first.shard().id());
        if (level == 0) return first;
        Target second = drawWellStaffed(targets);
        return peers.admission().levelOf(second.shard().id()) < level ? second : first;
    }

    private Target drawWellStaffed(List<Target> targets) {
        Layout layout = cluster.layout();
        Target drawn = targets.getFirst();
        for (int i = 0; i < targets.size(); i++) {
            drawn = targets.get(Math.floorMod(random.getAsLong(), targets.size()));
            Layout.Assignment placed = layout.shards().get(drawn.shard().id());
            if (placed != null && !layout.isShorthanded(placed)) break;
        }
        return drawn;
    }

    private boolean servesHere(ShardRef shard, ResolvedSearch search) {
        Freshness proof = copies.freshness(shard.id());
        return proof != null && proof.ageMillis() <= search.task().maxAgeMillis();
    }
}
