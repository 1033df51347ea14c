package io.sluice.region;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogExtensions;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Region;
import io.sluice.format.Pin;
import io.sluice.format.PinnedObjects;
import io.sluice.replication.message.NodeContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps a pin in the leader's catalog for each followed index. It has the leader wait for this region with its merges, and while a shard is
 * far behind, it keeps the files that the shard is loading. No promise rests on it, so it expires unless it is renewed. For fibers only.
 */
final class FollowerPins {

    private static final int GRACES_OF_LIFE = 5;

    /** A follower that is too slow ever to catch up must not fill the leader's bucket either. */
    private static final int GRACES_OF_LOADING = 60;

    private final NodeContext node;
    private final Leader leader;
    private final Positions positions;
    private final Map<String, Long> loadingSince = new HashMap<>();
    private List<String> pinned = List.of();
    private long renewedAt;

    FollowerPins(NodeContext node, Leader leader, Positions positions) {
        this.node = node;
        this.leader = leader;
        this.positions = positions;
    }

    void renewIfDue(Catalog own) {
        List<IndexMetadata> followers = MirroredIndices.followers(own).toList();
        List<String> uuids = followers.stream().map(IndexMetadata::uuid).toList();
        if (uuids.equals(pinned) && (uuids.isEmpty() || node.now() - renewedAt < node.cleanupGraceMillis())) return;
        Map<String, Long> keepingUp = positions.of(followers).stream()
                .filter(Position::keepsUp)
                .collect(Collectors.groupingBy(each -> each.shard().indexUuid(), Collectors.counting()));
        loadingSince.keySet().retainAll(uuids);
        String suffix = "/" + own.clusterUuid();
        List<Pin> pins = followers.stream()
                .map(index -> pinFor(index, suffix, keepingUp.getOrDefault(index.uuid(), 0L) < index.shards()))
                .toList();
        leader.update(leader.latest().catalog().clusterUuid(), theirs -> {
            CatalogExtensions next = theirs.extensions()
                    .withoutPins(theirs.extensions().pins().stream()
                            .filter(pin -> pin.holder().startsWith(Region.PIN_HOLDER)
                                    && pin.holder().endsWith(suffix))
                            .toList());
            for (Pin pin : pins) next = next.with(pin);
            return theirs.with(next);
        });
        pinned = uuids;
        renewedAt = node.now();
    }

    private Pin pinFor(IndexMetadata index, String suffix, boolean loading) {
        String source = index.requireRegion().peer().uuid();
        if (!loading) loadingSince.remove(index.uuid());
        boolean keepsFiles = loading
                && node.now() - loadingSince.computeIfAbsent(index.uuid(), _ -> node.now())
                        < GRACES_OF_LOADING * node.cleanupGraceMillis();
        String holder = Region.PIN_HOLDER + source + "/" + index.uuid() + suffix;
        return (keepsFiles ? Pin.of(holder, new PinnedObjects.OfIndices(Set.of(source))) : Pin.of(holder))
                .expiring(
                        Math.max(0, node.fibers().wallReadings().latestNow()),
                        GRACES_OF_LIFE * node.cleanupGraceMillis());
    }
}
