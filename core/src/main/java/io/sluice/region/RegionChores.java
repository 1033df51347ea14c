package io.sluice.region;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobException;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.OwedFence;
import io.sluice.catalog.Region;
import io.sluice.error.SluiceException;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Changes;
import io.sluice.runtime.Fibers;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node does for its pair of regions unasked. Each chore has a fiber of its own, since it may wait for as long as the link is cut. */
final class RegionChores {
    private static final Logger LOG = LoggerFactory.getLogger(RegionChores.class);
    private static final long EVERY_MILLIS = 1_000;
    private static final long RETRY_MILLIS = 2_000;

    /** Of the leader's store, whose controller does not count this region's requests. */
    private static final double LEAST_SHARE = 50;

    private final NodeContext node;
    private final Fibers fibers;
    private final CatalogService catalogs;
    private final Leader leader;
    private final CatalogMirror mirror;
    private final Changes changes;
    private final Set<Object> underWay = new HashSet<>();

    /** The chores whose last try failed, each with its cause. */
    private final SortedMap<String, RuntimeException> failing = new TreeMap<>();

    /** @param changes announces each new catalog */
    RegionChores(NodeContext node, CatalogService catalogs, Leader leader, CatalogMirror mirror, Changes changes) {
        this.node = node;
        this.fibers = node.fibers();
        this.catalogs = catalogs;
        this.leader = leader;
        this.mirror = mirror;
        this.changes = changes;
    }

    /** A region that is lost is no problem of the one that has taken over, and a follower's copies show a cut link by themselves. */
    List<String> problems() {
        Stream<String> ofWrites = failing.entrySet().stream()
                .filter(chore -> chore.getValue() instanceof BlobException)
                .map(chore ->
                        "cannot " + chore.getKey() + ": " + chore.getValue().getMessage());
        return Stream.concat(ofWrites, mirror.omissions().stream()).toList();
    }

    void tendLink(BooleanSupplier isController, Importers importers, FollowerPins pins) {
        repeat("follow the leader's catalog", () -> {
            leader.bucket()
                    .budget()
                    .setShare(Math.max(LEAST_SHARE, node.bucket().budget().share() / 2));
            if (isController.getAsBoolean() && Region.followsAnything(catalogs.current())) mirror.sync();
            else if (importers.followAnything()) mirror.watch();
            else mirror.rest();
        });
        StandingFences fences = new StandingFences(fibers, catalogs, leader);
        repeat("see that the old leaders are still fenced", () -> {
            if (isController.getAsBoolean()) fences.reviewIfDue();
        });
        repeat("renew the pins in the leader's catalog", () -> {
            if (isController.getAsBoolean()) pins.renewIfDue(catalogs.current());
        });
    }

    void tendPromotions(BooleanSupplier isController, Promotions promotions) {
        StuckPromotions stuck = new StuckPromotions(fibers, leader, promotions);
        repeat("give the lead back to the other region", () -> {
            if (isController.getAsBoolean()) stuck.review(catalogs.current());
            else stuck.forget();
        });
        fibers.start(() -> {
            while (true) {
                Catalog seen = catalogs.current();
                if (isController.getAsBoolean()) startSteps(seen, promotions, isController);
                changes.await(() -> catalogs.current().version() != seen.version(), EVERY_MILLIS);
            }
        });
    }

    /** A step that still waits for the link must not hold up the one that a forced promotion puts in its place. */
    private void startSteps(Catalog seen, Promotions promotions, BooleanSupplier isController) {
        for (IndexMetadata index : seen.indices().values()) {
            if (!Promotions.isUnderWay(index)) continue;
            insist(
                    Promotions.nameOfStep(index),
                    "finish the promotion of [" + index.name() + "]",
                    () -> isController.getAsBoolean() && Promotions.stillAs(index, catalogs.current()) != null,
                    () -> promotions.step(index, isController));
        }
        for (OwedFence owed : OwedFence.allOf(seen)) {
            IndexMetadata successor = seen.byUuid(owed.successor().uuid());
            if (successor != null && Promotions.isUnderWay(successor)) continue;
            BooleanSupplier isDue = () -> isController.getAsBoolean()
                    && OwedFence.allOf(catalogs.current()).contains(owed);
            insist(
                    owed,
                    "fence the other region's [" + owed.oldLeader().name() + "]",
                    isDue,
                    () -> new Settlement(node, catalogs, leader).settle(owed, isDue));
        }
    }

    private void insist(Object key, String what, BooleanSupplier isDue, Runnable step) {
        if (!underWay.add(key)) return;
        fibers.start(() -> {
            while (isDue.getAsBoolean()) {
                attempt(what, step);
                if (isDue.getAsBoolean()) fibers.sleep(RETRY_MILLIS);
            }
            failing.remove(what);
            underWay.remove(key);
        });
    }

    private void repeat(String what, Runnable chore) {
        fibers.start(() -> {
            while (true) {
                long began = fibers.millis();
                attempt(what, chore);
                fibers.sleep(Math.max(1, began + EVERY_MILLIS - fibers.millis()));
            }
        });
    }

    private void attempt(String what, Runnable step) {
        try {
            step.run();
            failing.remove(what);
        } catch (SluiceException | BlobException | CorruptDataException | CancellationException e) {
            if (failing.put(what, e) == null) LOG.warn("cannot {} for now: {}", what, e.getMessage());
        }
    }
}
