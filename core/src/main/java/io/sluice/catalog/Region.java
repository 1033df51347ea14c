package io.sluice.catalog;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.format.Pin;
import io.sluice.id.Eras;
import io.sluice.id.ShardId;
import io.sluice.id.Token;
import io.sluice.runtime.SafetyTimes;
import io.sluice.schema.PlusOne;
import io.sluice.schema.Tag;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An index's part in a pair of regions. One that has never followed nor been fenced has none.
 *
 * @param era of its shards' terms, as in {@link io.sluice.id.Eras}. A primary of an earlier era gives way to one of this
 * @param leaderVersion of the leader's catalog from which its definition and aliases were last taken
 * @param filling whether the leader's index is a rebuild's target before its switch
 * @param reason why it is paused, or why its last promotion was given up
 * @param promotion from {@link Role#OPENING} until it follows again
 */
public record Region(
        @Tag(1) Role role,
        @Tag(2) long era,
        @Tag(3) Peer peer,
        @Tag(4) long leaderVersion,
        @Tag(5) boolean filling,
        @Tag(6) String reason,
        @Tag(7) @Nullable Promotion promotion) {
    /** A follower's pin in the leader's catalog is held by this and three uuids, with slashes between: of the leader's index, the follower's, and its cluster. */
    public static final String PIN_HOLDER = "follower/";

    /** The order is stored. */
    public enum Role {
        FOLLOWING,
        PAUSED,
        /** It still follows, while the leader is fenced and its last writes arrive. */
        FENCING,
        /** It has stopped following, and takes writes once every shard has a primary of its era. */
        OPENING,
        LEADING,
        /** The other region has taken the lead. This one keeps its documents as they are. */
        FENCED
    }

    /**
     * The index in the other region.
     *
     * @param era for a fenced index, that in which the other leads
     */
    public record Peer(
            @Tag(1) String cluster,
            @Tag(2) String uuid,
            @Tag(3) String name,
            @Tag(4) long era) {
        public static Peer of(Catalog catalog, IndexMetadata index, long era) {
            return new Peer(catalog.clusterUuid(), index.uuid(), index.name(), era);
        }

        public ShardId shard(int number) {
            return new ShardId(uuid, number);
        }
    }

    /**
     * How the index came to lead.
     *
     * @param completeAtMillis it has every write that was acknowledged by then, by this region's wall clocks. 0 if unknown
     * @param lastSeqNos each shard's last write from before, once it leads
     * @param settled whether the other region is known to take no writes
     * @param snapshot the name of one that holds the index as a forced promotion left it, or empty
     * @param hadFollowed whether every shard had a checkpoint of the leader that it took over from
     */
    public record Promotion(
            @Tag(1) boolean forced,
            @Tag(2) long completeAtMillis,
            @Tag(3) List<@PlusOne Long> lastSeqNos,
            @Tag(4) boolean settled,
            @Tag(5) String snapshot,
            @Tag(6) boolean hadFollowed) {
        public static Promotion byPlan(long completeAtMillis) {
            return new Promotion(false, completeAtMillis, List.of(), true, "", true);
        }

        public static Promotion byForce(long completeAtMillis, boolean hadFollowed) {
            return new Promotion(true, completeAtMillis, List.of(), false, "", hadFollowed);
        }

        public Promotion endingAt(List<Long> seqNos, String base) {
            return new Promotion(forced, completeAtMillis, seqNos, settled, base, hadFollowed);
        }

        public Promotion asSettled() {
            return new Promotion(forced, completeAtMillis, lastSeqNos, true, snapshot, hadFollowed);
        }
    }

    /** Whether another region follows an index of this catalog, or did so within a pin's lifetime. */
    public static boolean isFollowed(Catalog catalog, String uuid) {
        List<Pin> pins = catalog.extensions().pins();
        return !pins.isEmpty() && pins.stream().anyMatch(pin -> pin.holder().startsWith(uuid, PIN_HOLDER.length()));
    }

    /** This cluster's index that is paired with the other region's of that uuid, or null. */
    public static @Nullable IndexMetadata pairedWith(String peerUuid, Catalog catalog) {
        return catalog.indices().values().stream()
                .filter(index ->
                        index.region() != null && index.region().peer().uuid().equals(peerUuid))
                .findFirst()
                .orElse(null);
    }

    public static boolean followsAnything(Catalog catalog) {
        return !catalog.extensions().following().patterns().isEmpty()
                || catalog.indices().values().stream()
                        .anyMatch(index ->
                                index.region() != null && index.region().follows());
    }

    /**
     * Whether a region that this node has never heard of may have taken the lead since its last read of the catalog. Nobody tells it of a pin
     * or a fence. Call it before using that catalog.
     */
    public static boolean mayLackFence(CatalogService catalogs) {
        return catalogs.freshness().ageMillis() > SafetyTimes.UNFENCED_LEASE;
    }

    /** Whether the token may name an index that followed one of this catalog, and so may have fenced it since. */
    static boolean namesFollower(Token token, Catalog catalog, boolean mayLackFence) {
        return token.seqNos().keySet().stream()
                .map(ShardId::indexUuid)
                .distinct()
                .filter(uuid -> catalog.byUuid(uuid) == null)
                .anyMatch(uuid -> {
                    IndexMetadata paired = pairedWith(uuid, catalog);
                    return paired != null
                            ? paired.requireRegion().leads()
                            : mayLackFence
                                    || catalog.extensions().pins().stream()
                                            .anyMatch(pin -> pin.holder().contains("/" + uuid + "/"));
                });
    }

    /** Whether the token may be from the leader, and has not been through a search here. Its version is then of the leader's catalog. */
    static boolean isLeaders(Token token, Catalog catalog) {
        Set<String> unknown = new HashSet<>();
        Set<String> covered = new HashSet<>();
        for (ShardId shard : token.seqNos().keySet()) {
            IndexMetadata own = catalog.byUuid(shard.indexUuid());
            if (own == null) unknown.add(shard.indexUuid());
            else if (own.region() != null) covered.add(own.region().peer().uuid());
        }
        return !covered.containsAll(unknown) && followsAnything(catalog);
    }

    /**
     * The first term after the index's forced promotion, for as long as what that left behind may be sent to it, and otherwise 0. Its primaries
     * forget no delete meanwhile. That ends for good with the promotion's snapshot, or with its lead.
     */
    public static long remembersDeletesFrom(IndexMetadata index, Catalog catalog) {
        Region region = index.region();
        Promotion promotion = region != null && region.leads() ? region.promotion : null;
        if (region == null || promotion == null || !promotion.forced) return 0;
        return promotion.snapshot.isEmpty()
                        || catalog.holds().snapshot(promotion.snapshot).isPresent()
                ? Eras.firstTerm(region.era)
                : 0;
    }

    public static Region following(Peer leader) {
        return new Region(Role.FOLLOWING, leader.era() + 1, leader, 0, false, "", null);
    }

    /** An index that had no part before is given as null. */
    public static Region fenced(@Nullable Region before, Peer successor) {
        return before == null
                ? new Region(Role.FENCED, 0, successor, 0, false, "", null)
                : new Region(Role.FENCED, before.era, successor, 0, false, "", before.promotion);
    }

    /** Whether its shards have importers in place of primaries. */
    public boolean imports() {
        return role == Role.FOLLOWING || role == Role.PAUSED || role == Role.FENCING;
    }

    /** Whether it reads the leader's bucket now. */
    public boolean follows() {
        return role == Role.FOLLOWING || role == Role.FENCING;
    }

    /** Whether it stays as it is until an operator acts. */
    public boolean standsStill() {
        return role == Role.PAUSED || role == Role.FENCED;
    }

    /** Whether it takes writes, or is about to. */
    public boolean leads() {
        return role == Role.OPENING || role == Role.LEADING;
    }

    /** Two promotions that know nothing of each other still get different eras, as model/region-promote.pml checks. */
    public long nextEra() {
        return Math.max(era, peer.era()) + 1;
    }

    public Region as(Role next, String why) {
        return new Region(next, era, peer, leaderVersion, filling, why, promotion);
    }

    public Region mirroring(long version, boolean isFilling) {
        return new Region(role, era, peer, version, isFilling, reason, promotion);
    }

    public Region opening(Promotion begun) {
        return new Region(Role.OPENING, nextEra(), peer, leaderVersion, false, "", begun);
    }

    public Region leading(Promotion ended) {
        return new Region(Role.LEADING, era, peer, leaderVersion, false, "", ended);
    }

    /** Why the index takes no writes and no changes, or null if it does. */
    public @Nullable SluiceException refusal(String index) {
        String why = switch (role) {
            case LEADING -> null;
            case FOLLOWING, PAUSED -> "follows [" + peer.name() + "] in another region. Send this to the leader";
            case FENCING, OPENING -> "is being promoted, and takes writes in a moment";
            case FENCED -> "is fenced, since [" + peer.name() + "] in another region was promoted. Send this there";
        };
        return why == null ? null : new SluiceException(403, "cluster_block_exception", "index [" + index + "] " + why);
    }

    /**
     * Throws a 403 if a change touches what an index has from its leader. Whatever may do that changes the index's region too. Its number of
     * replicas is its own, one that stands still may give up aliases, and the result has the definition that it had.
     */
    static Catalog guard(Catalog before, Catalog after) {
        List<IndexMetadata> kept = new ArrayList<>();
        for (IndexMetadata index : after.indices().values()) {
            Region region = index.region();
            IndexMetadata old = region == null ? null : before.byUuid(index.uuid());
            if (region == null || old == null || !region.equals(old.region())) continue;
            SluiceException refusal = region.refusal(index.name());
            if (refusal == null) continue;
            boolean redefined = !index.definition().equals(old.definition());
            ObjectNode allowed = old.aliases().deepCopy();
            if (region.standsStill())
                allowed.retain(
                        index.aliases().propertyStream().map(Map.Entry::getKey).toList());
            if (!index.aliases().equals(allowed)
                    || (after.rebuildFrom(index.uuid()) != null && before.rebuildFrom(index.uuid()) == null)
                    || (redefined && !index.definition().saysTheSameAs(old.definition()))) throw refusal;
            if (redefined) kept.add(index.with(old.definition()));
        }
        return after.withAll(kept);
    }
}
