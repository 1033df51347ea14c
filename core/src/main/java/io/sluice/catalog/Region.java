package io.sluice.catalog;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.Formats;
import io.sluice.error.SluiceException;
import io.sluice.format.Pin;
import io.sluice.id.Ancestry;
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
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An index's part in a pair of regions. One that has never followed nor been fenced has none.
 *
 * @param era of its shards' terms, as in {@link io.sluice.id.Eras}. A primary of an earlier era gives way to one of this
 * @param leaderVersion of the leader's catalog from which its definition and aliases were last taken
 * @param filling whether the leader's index is a rebuild's target before its switch
 * @param reason why it is paused, or why its last promotion was given up
 * @param promotion from {@link Role#OPENING} until it follows again
 * @param leaderAuthor of {@code leaderVersion}, as in the {@link Ancestry} of the leader's catalog
 * @param orphaned whether it is paused because the leader's index was deleted. It is false below feature level 4
 * @param formerAliases those that the leader has moved from this follower to another. They are noted from feature level 4 on
 */
public record Region(
        @Tag(1) Role role,
        @Tag(2) long era,
        @Tag(3) Peer peer,
        @Tag(4) long leaderVersion,
        @Tag(5) boolean filling,
        @Tag(6) String reason,
        @Tag(7) @Nullable Promotion promotion,
        @Tag(8) long leaderAuthor,
        @Tag(9) boolean orphaned,
        @Tag(10) List<String> formerAliases) {
    /** A follower's pin in the leader's catalog is held by this and three uuids, with slashes between: of the leader's index, the follower's, and its cluster. */
    public static final String PIN_HOLDER = "follower/";

    /** The reason of a pause that was asked for. */
    public static final String BY_OPERATOR = "User initiated";

    /** The reason of a fence that a forced promotion has set. */
    private static final String BY_FORCE = "the other region was promoted by force";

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
     * @param era for a fenced index, that in which the other leads. For a follower, the last in which the other may come to lead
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
     * @param names under which clients sent the old leader its writes. They are noted by a forced promotion, from feature level 4 on
     * @param origins likewise, until it is settled: the leader's checkpoint that each shard had, if all had one
     * @param leaderWentBack whether the old leader, when it was fenced, had lost one of those, or has lost its fence since
     */
    public record Promotion(
            @Tag(1) boolean forced,
            @Tag(2) long completeAtMillis,
            @Tag(3) List<@PlusOne Long> lastSeqNos,
            @Tag(4) boolean settled,
            @Tag(5) String snapshot,
            @Tag(6) boolean hadFollowed,
            @Tag(7) List<String> names,
            @Tag(8) List<Origin> origins,
            @Tag(9) boolean leaderWentBack) {
        /** A checkpoint, with its author as in the {@link Ancestry} of the leader's shard. */
        public record Origin(
                @Tag(1) long term,
                @Tag(2) long number,
                @Tag(3) long author) {}

        public static Promotion byPlan(long completeAtMillis) {
            return new Promotion(false, completeAtMillis, List.of(), true, "", true, List.of(), List.of(), false);
        }

        public static Promotion byForce(
                long completeAtMillis, boolean hadFollowed, List<String> names, List<Origin> origins) {
            return new Promotion(true, completeAtMillis, List.of(), false, "", hadFollowed, names, origins, false);
        }

        public Promotion endingAt(List<Long> seqNos, String base) {
            return new Promotion(
                    forced, completeAtMillis, seqNos, settled, base, hadFollowed, names, origins, leaderWentBack);
        }

        public Promotion asSettled(boolean wentBack) {
            return new Promotion(
                    forced,
                    completeAtMillis,
                    lastSeqNos,
                    true,
                    snapshot,
                    hadFollowed,
                    names,
                    List.of(),
                    wentBack || leaderWentBack);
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

    /**
     * The index that it has replaced by a rebuild's switch, if that {@linkplain #remembersDeletesFrom remembers its deletes}. It then does too. A
     * line's start shows that its rebuild began at feature level 4, and so that no older node has been its primary.
     */
    public static @Nullable IndexMetadata promotedSourceOf(IndexMetadata index, Catalog catalog) {
        if (index.definition().damage() != null || index.origin().lineStart().isEmpty()) return null;
        IndexMetadata source = catalog.byUuid(index.origin().sourceUuid());
        return source != null && index.isSwitchedFrom(source.uuid()) && remembersDeletesFrom(source, catalog) > 0
                ? source
                : null;
    }

    /** Whether its primaries must forget no delete, for a later export of what was left behind or for the sending of one. */
    public static boolean needsEveryDelete(IndexMetadata index, Catalog catalog) {
        return remembersDeletesFrom(index, catalog) > 0
                || promotedSourceOf(index, catalog) != null
                || (index.region() != null && index.region().role == Role.FENCED);
    }

    /** The index that has taken the place of a promoted one or its target, by getting its alias or, if it had none, by a rebuild's switch. Or null. */
    public static @Nullable IndexMetadata replacementOf(IndexMetadata index, Catalog catalog) {
        Region region = Objects.requireNonNullElse(promotedSourceOf(index, catalog), index)
                .region();
        Promotion promotion = region == null ? null : region.promotion;
        List<String> aliases = promotion == null
                ? List.of()
                : promotion.names.stream()
                        .filter(name -> !catalog.byAlias(name).isEmpty())
                        .toList();
        Stream<IndexMetadata> others = aliases.isEmpty()
                ? catalog.indices().values().stream().filter(other -> other.isSwitchedFrom(index.uuid()))
                : aliases.stream()
                        .filter(alias -> !index.aliases().has(alias))
                        .flatMap(alias -> catalog.byAlias(alias).stream());
        return others.findFirst().orElse(null);
    }

    public static Region following(Peer leader) {
        return new Region(
                Role.FOLLOWING, leader.era() + 1, leader, 0, false, "", null, Ancestry.UNKNOWN, false, List.of());
    }

    /** An index that had no part before is given as null. */
    public static Region fenced(@Nullable Region before, Peer successor, boolean byForce) {
        String why = byForce ? BY_FORCE : "";
        return before == null
                ? new Region(Role.FENCED, 0, successor, 0, false, why, null, Ancestry.UNKNOWN, false, List.of())
                : new Region(
                        Role.FENCED,
                        before.era,
                        successor,
                        0,
                        false,
                        why,
                        before.promotion,
                        Ancestry.UNKNOWN,
                        false,
                        List.of());
    }

    /** A fenced index as it was before, for when its planned successor has given up. */
    public static IndexMetadata unfenced(IndexMetadata index) {
        Region fence = index.requireRegion();
        return new IndexMetadata(
                index.name(),
                index.uuid(),
                index.createdMillis(),
                index.shards(),
                index.replicas(),
                index.refreshMillis(),
                index.definition(),
                index.aliases(),
                fence.promotion == null ? null : fence.leading(fence.promotion),
                index.abandoned(),
                index.unknown());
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

    public boolean isPausedByOperator() {
        return role == Role.PAUSED && reason.equals(BY_OPERATOR);
    }

    /** Throws a 503 if the token may be of a write to an index that has taken the place of this one's leader. A paused one cannot tell. */
    void requireAnswerable(Token token, IndexMetadata index) {
        if (role != Role.PAUSED) return;
        for (ShardId shard : token.seqNos().keySet()) {
            if (shard.indexUuid().equals(index.uuid()) || shard.indexUuid().equals(peer.uuid)) continue;
            throw new SluiceException(
                    503,
                    "cluster_block_exception",
                    "index [" + index.name()
                            + "] may lack the token's writes, since it has stopped following its leader (" + reason
                            + ")");
        }
    }

    /** Whether it takes writes, or is about to. */
    public boolean leads() {
        return role == Role.OPENING || role == Role.LEADING;
    }

    /** Two promotions that know nothing of each other still get different eras, as model/region-promote.pml checks. */
    public long nextEra() {
        return Math.max(era, peer.era()) + 1;
    }

    /** A planned promotion that ends here may have left its fence. That fence's era is then used up, and no later step can pass for its own. */
    public Region as(Role next, String why) {
        boolean givesUp = role == Role.FENCING && next != role && Formats.atLevel(Formats.LINEAGE_LEVEL);
        Peer other = givesUp ? new Peer(peer.cluster, peer.uuid, peer.name, nextEra() + 1) : peer;
        return new Region(next, era, other, leaderVersion, filling, why, promotion, leaderAuthor, false, formerAliases);
    }

    /** Whether the fence in the leader's entry is that of a promotion which this follower has given up. */
    public boolean hasGivenUp(Region fence) {
        return mayHaveLeftFence() && fence.role == Role.FENCED && fence.peer.era < nextEra();
    }

    public boolean mayHaveLeftFence() {
        return imports() && role != Role.FENCING && peer.era > era;
    }

    public Region asOrphan(String why) {
        boolean isNoted = Formats.atLevel(Formats.LINEAGE_LEVEL);
        return new Region(
                Role.PAUSED,
                era,
                as(Role.PAUSED, why).peer,
                leaderVersion,
                filling,
                why,
                promotion,
                leaderAuthor,
                isNoted,
                formerAliases);
    }

    public Ancestry.Mark leaderMark() {
        return new Ancestry.Mark(leaderVersion, leaderAuthor);
    }

    public Region mirroring(Ancestry.Mark leader, boolean isFilling) {
        return new Region(
                role, era, peer, leader.number(), isFilling, reason, promotion, leader.author(), false, formerAliases);
    }

    public Region withFormerAliases(List<String> next) {
        return new Region(role, era, peer, leaderVersion, filling, reason, promotion, leaderAuthor, orphaned, next);
    }

    public Region opening(Promotion begun) {
        return new Region(
                Role.OPENING, nextEra(), peer, leaderVersion, false, "", begun, Ancestry.UNKNOWN, false, List.of());
    }

    public Region leading(Promotion ended) {
        return new Region(Role.LEADING, era, peer, leaderVersion, false, "", ended, Ancestry.UNKNOWN, false, List.of());
    }

    /** For one that leads, and whose old leader has lost its fence. Nothing says any longer what else that has lost. */
    public Region owingFenceAgain() {
        Promotion was = Objects.requireNonNull(promotion);
        return with(new Promotion(
                was.forced,
                was.completeAtMillis,
                was.lastSeqNos,
                false,
                was.snapshot,
                was.hadFollowed,
                was.names,
                List.of(),
                true));
    }

    Region with(Promotion next) {
        return new Region(role, era, peer, leaderVersion, filling, reason, next, leaderAuthor, orphaned, formerAliases);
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
     * replicas is its own, one that stands still may give up aliases, and the result has the definition that it had. But one that was fenced by force may be
     * opened and given other settings, so that it can be exported. Its successor's versions are far above any that it can reach.
     */
    static Catalog guard(Catalog before, Catalog after) {
        List<IndexMetadata> kept = new ArrayList<>();
        for (IndexMetadata index : after.indices().values()) {
            Region region = index.region();
            IndexMetadata old = region == null ? null : before.byUuid(index.uuid());
            if (region == null || old == null || !region.equals(old.region())) continue;
            SluiceException refusal = region.refusal(index.name());
            if (refusal == null) continue;
            boolean redefined = !index.definition().equals(old.definition())
                    && !(region.reason.equals(BY_FORCE)
                            && index.definition()
                                    .mappingsText()
                                    .equals(old.definition().mappingsText()));
            ObjectNode allowed = old.aliases().deepCopy();
            if (region.standsStill())
                allowed.retain(
                        index.aliases().propertyStream().map(Map.Entry::getKey).toList());
            if (!index.aliases().equals(allowed)
                    || (after.rebuildFrom(index.uuid()) != null && before.rebuildFrom(index.uuid()) == null)
                    || (redefined && !index.definition().saysTheSameAs(old.definition()))) throw refusal;
            if (redefined) kept.add(index.with(old.definition()));
        }
        return withFencesKept(before, after.withAll(kept));
    }

    /** What a deleted index owed the other region must still be done. */
    private static Catalog withFencesKept(Catalog before, Catalog after) {
        Catalog next = after;
        for (IndexMetadata index : before.indicesNotIn(after)) {
            if (index.region() == null || after.byUuid(index.uuid()) != null) continue;
            if (index.region().role == Role.FENCING)
                throw conflict("[" + index.name() + "] is being promoted, and its leader may be fenced already");
            OwedFence owed = OwedFence.of(index, before);
            if (owed == null) continue;
            Formats.requireLevel(
                    Formats.LINEAGE_LEVEL, "deleting [" + index.name() + "] before its old leader is fenced");
            next = next.with(
                    next.extensions().with(next.extensions().following().with(owed)));
        }
        return next;
    }

    public static SluiceException conflict(String reason) {
        return new SluiceException(409, "replication_conflict_exception", reason);
    }
}
