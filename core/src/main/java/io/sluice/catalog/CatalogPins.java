package io.sluice.catalog;

import io.sluice.format.Keys;
import io.sluice.format.Pin;
import io.sluice.format.PinnedObjects;
import io.sluice.id.ShardId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads a catalog as {@link Pin}s: those that it stores as such, and its jobs, attachments, snapshots and loans, whichever format stored them. */
public final class CatalogPins {
    private static final List<PinnedObjects> OF_EVERY_INDEX =
            List.of(new PinnedObjects.Under(Keys.SHARDS), new PinnedObjects.Under(Keys.CHAPTERS));

    private CatalogPins() {}

    /** The jobs come first, since what they keep spares the reads of lists. */
    public static List<Pin> of(Catalog catalog) {
        RetentionHolds holds = catalog.holds();
        List<Pin> pins = new ArrayList<>();
        for (RetentionHolds.Job job : holds.jobs()) {
            Stream<PinnedObjects> definitions = job.prepared().stream()
                    .map(ShardId::indexUuid)
                    .distinct()
                    .map(uuid -> new PinnedObjects.Under(Keys.DEFINITIONS + uuid + "/"));
            pins.add(Pin.of(
                    "job/" + job.id(),
                    Stream.concat(mayRead(job, catalog).stream(), definitions).toArray(PinnedObjects[]::new)));
            // A snapshot will pin those that some later catalog names.
            if (holds.lists(job.id()))
                pins.add(Pin.of("attachments/" + job.id(), new PinnedObjects.Under(Keys.ATTACHMENTS)));
        }
        pins.addAll(catalog.extensions().pins());
        Set<String> attached =
                catalog.extensions().attachments().stream().map(Attachment::key).collect(Collectors.toSet());
        if (!attached.isEmpty()) pins.add(Pin.of("attachments", new PinnedObjects.Exact(attached)));
        for (SnapshotEntry entry : holds.snapshots()) {
            if (entry.state() == SnapshotEntry.State.SUCCESS)
                pins.add(Pin.of("snapshot/" + entry.uuid(), new PinnedObjects.OfSnapshot(entry.uuid())));
        }
        for (RetentionHolds.Loan loan : holds.loans())
            pins.add(Pin.of("index/" + loan.borrower(), new PinnedObjects.OnLoan(loan.borrower(), loan.lenders())));
        return pins;
    }

    /** A snapshot's entry names its indices, and any other job has a scope. A job whose indices cannot be told may read any. */
    private static List<PinnedObjects> mayRead(RetentionHolds.Job job, Catalog catalog) {
        RetentionHolds holds = catalog.holds();
        if (job.scope().isEmpty() && !holds.lists(job.id())) return OF_EVERY_INDEX;
        Set<String> uuids = new HashSet<>(job.scope());
        for (SnapshotEntry entry : holds.snapshots()) {
            if (!entry.uuid().equals(job.id())) continue;
            for (String name : entry.indices()) {
                IndexMetadata index = catalog.indices().get(name);
                if (index == null) return OF_EVERY_INDEX;
                holds.andLenders(index.uuid()).forEach(uuids::add);
            }
        }
        return List.of(new PinnedObjects.OfIndices(uuids));
    }
}
