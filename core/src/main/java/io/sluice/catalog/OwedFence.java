package io.sluice.catalog;

import io.sluice.schema.Tag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a region that was promoted by force must do once it reaches the other. The promoted index's entry has it, and passes it on to {@link
 * Following} if it is deleted first.
 *
 * @param successor the promoted index, in the era in which it leads
 * @param leaderVersion of the other region's catalog, as that index last had it
 * @param names as in {@link Region.Promotion}
 */
public record OwedFence(
        @Tag(1) Region.Peer successor,
        @Tag(2) Region.Peer oldLeader,
        @Tag(3) long leaderVersion,
        @Tag(4) List<String> names) {
    public static List<OwedFence> allOf(Catalog catalog) {
        return Stream.concat(
                        catalog.indices().values().stream().flatMap(index -> Stream.ofNullable(of(index, catalog))),
                        catalog.extensions().following().owedFences().stream())
                .toList();
    }

    /** Null if the index owes none. */
    static @Nullable OwedFence of(IndexMetadata index, Catalog catalog) {
        Region region = index.region();
        Region.Promotion promotion = region != null && region.leads() ? region.promotion() : null;
        return region == null || promotion == null || promotion.settled()
                ? null
                : new OwedFence(
                        Region.Peer.of(catalog, index, region.era()),
                        region.peer(),
                        region.leaderVersion(),
                        promotion.names());
    }

    /** The catalog in which it is no longer owed. */
    public Catalog settledIn(Catalog catalog, boolean leaderWentBack) {
        IndexMetadata index = catalog.byUuid(successor.uuid());
        if (index != null && equals(of(index, catalog))) {
            Region region = index.requireRegion();
            return catalog.with(index.with(
                    region.with(Objects.requireNonNull(region.promotion()).asSettled(leaderWentBack))));
        }
        return catalog.with(
                catalog.extensions().with(catalog.extensions().following().without(this)));
    }

    /**
     * The other region's indices that have taken the old leader's place, and so take the writes that were meant for it: by a rebuild's switch
     * that this region has not followed, or by getting one of its names. Those that this has fenced already are among them.
     */
    public List<IndexMetadata> heirsIn(Catalog theirs, Catalog own) {
        if (!theirs.clusterUuid().equals(oldLeader.cluster())) return List.of();
        Map<String, IndexMetadata> heirs = new LinkedHashMap<>();
        for (String name : names) {
            IndexMetadata named = theirs.indices().get(name);
            IndexMetadata written = named != null ? named : theirs.writeIndexOf(name);
            if (written != null) heirs.put(written.uuid(), written);
        }
        List<String> sources = new ArrayList<>(List.of(oldLeader.uuid()));
        while (!sources.isEmpty()) {
            for (IndexMetadata heir : switchedFrom(sources.removeLast(), theirs)) {
                IndexMetadata follower = Region.pairedWith(heir.uuid(), own);
                if (follower != null && follower.requireRegion().follows()) continue;
                heirs.put(heir.uuid(), heir);
                sources.add(heir.uuid());
            }
        }
        return heirs.values().stream()
                .filter(heir -> !heir.uuid().equals(oldLeader.uuid()))
                .filter(heir -> heir.region() == null || heir.region().peer().equals(successor))
                .toList();
    }

    /** A clone of a target has the same origin, and was made later. */
    private List<IndexMetadata> switchedFrom(String uuid, Catalog theirs) {
        Map<Long, IndexMetadata> bySwitch = new LinkedHashMap<>();
        theirs.indices().values().stream()
                .filter(index -> index.isSwitchedFrom(uuid))
                .sorted(Comparator.comparingLong(IndexMetadata::createdMillis))
                .forEach(index -> bySwitch.putIfAbsent(
                        Objects.requireNonNull(index.origin().switchPoint()).catalogVersion(), index));
        bySwitch.keySet().removeIf(version -> version < leaderVersion);
        return List.copyOf(bySwitch.values());
    }
}
