package io.sluice.region;

import io.sluice.binary.Formats;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Region;
import io.sluice.runtime.Fibers;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks whether each old leader is still fenced, since its bucket may be put back from before that. Its fence is then owed again, as after a
 * forced promotion. For the controller's fibers only.
 */
final class StandingFences {
    private static final Logger LOG = LoggerFactory.getLogger(StandingFences.class);

    /** An old leader whose nodes have started on such a bucket may take writes until the next look. */
    private static final long EVERY_MILLIS = 3_000;

    private final Fibers fibers;
    private final CatalogService catalogs;
    private final Leader leader;
    private long dueAt;

    StandingFences(Fibers fibers, CatalogService catalogs, Leader leader) {
        this.fibers = fibers;
        this.catalogs = catalogs;
        this.leader = leader;
    }

    void reviewIfDue() {
        if (fibers.millis() < dueAt || !Formats.atLevel(Formats.LINEAGE_LEVEL)) return;
        dueAt = fibers.millis() + EVERY_MILLIS;
        // These are noted before the read, so their fences were stored before it.
        List<IndexMetadata> successors = catalogs.current().indices().values().stream()
                .filter(StandingFences::hasFenced)
                .toList();
        if (successors.isEmpty()) return;
        Catalog theirs = leader.latest().catalog();
        for (IndexMetadata index : successors) {
            if (!leadsAgain(index.requireRegion(), theirs)) continue;
            LOG.warn("the old leader of [{}] has lost its fence, and will be fenced again", index.name());
            fibers.await(catalogs.update(catalog -> Promotions.changed(
                    catalog, index, now -> now.with(now.requireRegion().owingFenceAgain()))));
        }
    }

    private static boolean hasFenced(IndexMetadata index) {
        Region region = index.region();
        return region != null
                && region.role() == Region.Role.LEADING
                && Objects.requireNonNull(region.promotion()).settled();
    }

    /** One that has taken the lead back has a later era. */
    private static boolean leadsAgain(Region successor, Catalog theirs) {
        IndexMetadata old = theirs.byUuid(successor.peer().uuid());
        if (old == null || !theirs.clusterUuid().equals(successor.peer().cluster())) return false;
        Region there = old.region();
        return there == null || (there.leads() && there.era() < successor.era());
    }
}
