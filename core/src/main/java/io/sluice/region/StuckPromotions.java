package io.sluice.region;

import io.sluice.binary.Formats;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Region;
import io.sluice.runtime.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives the lead back to a leader that a planned promotion has fenced in vain, so that one region takes writes. The follower first notes that it
 * has given up, after which it can never open behind that fence. model/region-give-up.pml checks this. For the controller's fibers only.
 */
final class StuckPromotions {
    /** It counts only while the leader's catalog can be read, so a promotion outlasts a cut link. */
    private static final long PATIENCE_MILLIS = 30_000;

    private static final long PATIENCE_FOR_A_SHARD_MILLIS = 50;

    private final Clock clock;
    private final Leader leader;
    private final Promotions promotions;
    private Map<String, Long> triedSince = new HashMap<>();

    StuckPromotions(Clock clock, Leader leader, Promotions promotions) {
        this.clock = clock;
        this.leader = leader;
        this.promotions = promotions;
    }

    /** For a node that is not the controller. */
    void forget() {
        triedSince.clear();
    }

    void review(Catalog own) {
        Map<String, Long> before = triedSince;
        triedSince = new HashMap<>();
        List<IndexMetadata> concerned = own.indices().values().stream()
                .filter(index -> index.region() != null
                        && (index.region().role() == Region.Role.FENCING
                                || index.region().mayHaveLeftFence()))
                .toList();
        if (concerned.isEmpty() || !Formats.atLevel(Formats.LINEAGE_LEVEL)) return;
        Catalog theirs = leader.latest().catalog();
        for (IndexMetadata index : concerned) {
            if (!lifted(theirs, index).equals(theirs))
                leader.update(theirs.clusterUuid(), latest -> lifted(latest, index));
            if (index.requireRegion().role() != Region.Role.FENCING) continue;
            String attempt = Promotions.nameOfStep(index);
            long since = before.getOrDefault(attempt, clock.millis());
            triedSince.put(attempt, since);
            if (clock.millis() - since > PATIENCE_MILLIS + index.shards() * PATIENCE_FOR_A_SHARD_MILLIS)
                promotions.giveUp(index, "the leader's last writes did not arrive in time, so it leads again");
        }
    }

    private static Catalog lifted(Catalog theirs, IndexMetadata follower) {
        Region region = follower.requireRegion();
        IndexMetadata source = theirs.byUuid(region.peer().uuid());
        Region there = source == null ? null : source.region();
        return source != null
                        && there != null
                        && there.peer().uuid().equals(follower.uuid())
                        && region.hasGivenUp(there)
                ? theirs.with(Region.unfenced(source))
                : theirs;
    }
}
