package io.sluice.snapshot;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.PeriodicSteps;
import io.sluice.blob.Requests;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.RetentionHolds;
import io.sluice.catalog.SnapshotEntry;
import io.sluice.format.Keys;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Says which of a shard's unused objects no snapshot and no restored index needs either.
 *
 * <p>A snapshot enters the catalog before it chooses its checkpoints, and a cleaner reads the catalog after it has found its
 * garbage. So either the cleaner sees the snapshot, or the snapshot's checkpoints are too new to use that garbage. How late
 * the delete then lands does not matter. For fibers only.
 */
public final class Pins {
    /** An old list is safe, and a deleted index may have hundreds of borrowers to ask. */
    private static final int GRACES_PER_READ_OF_BORROWED = 5;

    private final Fibers fibers;
    private final Requests requests;
    private final long borrowedLastsMillis;
    private final Map<String, KeySet> bySnapshot = new HashMap<>();
    private final Map<ShardId, Reading> byBorrower = new HashMap<>();

    private final PeriodicSteps<String> reads;

    private record Reading(KeySet keys, long atMillis) {}

    public Pins(Fibers fibers, Requests requests, long graceMillis) {
        this.fibers = fibers;
        this.requests = requests;
        this.borrowedLastsMillis = GRACES_PER_READ_OF_BORROWED * graceMillis;
        this.reads = requests.steps(PeriodicSteps.SHORT_MILLIS, graceMillis);
    }

    /**
     * Those of the objects that may be deleted. One stays while that cannot be told.
     *
     * @param garbage objects under shards' {@code segments/}, which no present or later checkpoint of their own shard uses
     */
    public List<String> unpinned(List<String> garbage) {
        if (garbage.isEmpty()) return garbage;
        Catalog catalog = readCatalog();
        RetentionHolds holds = catalog.holds();
        List<String> free = outside(holds, JobScopes.outside(catalog, garbage));
        // A restored shard may have given an object back just after a snapshot of it pinned that object.
        return free.isEmpty()
                        || holds.loans().isEmpty()
                        || holds.equals(readCatalog().holds())
                ? free
                : List.of();
    }

    private List<String> outside(RetentionHolds holds, List<String> garbage) {
        bySnapshot.keySet().removeIf(uuid -> !holds.lists(uuid));
        byBorrower.values().removeIf(reading -> fibers.millis() - reading.atMillis() >= borrowedLastsMillis);
        List<String> free = new ArrayList<>(garbage);
        for (SnapshotEntry entry : holds.snapshots()) {
            if (entry.state() == SnapshotEntry.State.SUCCESS && !free.isEmpty()) free.removeIf(pinnedBy(entry.uuid()));
        }
        for (RetentionHolds.Loan loan : holds.loans()) {
            Map<Integer, Predicate<String>> byShard = new HashMap<>();
            free.removeIf(key -> {
                ShardId lender =
                        Objects.requireNonNull(Keys.parseSegmentKey(key)).shard();
                // A restored shard has the number of the shard that it came from.
                return loan.lenders().contains(lender.indexUuid())
                        && byShard.computeIfAbsent(
                                        lender.number(), number -> borrowedBy(new ShardId(loan.borrower(), number)))
                                .test(key);
            });
        }
        return free;
    }

    private Predicate<String> pinnedBy(String uuid) {
        if (!bySnapshot.containsKey(uuid))
            reads.run(Keys.snapshot(uuid), () -> {
                SnapshotContent content = SnapshotContent.read(fibers, requests, uuid);
                bySnapshot.put(uuid, fibers.call(() -> new KeySet(content.keys())));
            });
        if (!bySnapshot.containsKey(uuid))
            reads.run(Keys.pinList(uuid), () -> {
                PinList list = PinList.read(fibers, requests, uuid);
                if (list != null) bySnapshot.put(uuid, fibers.call(() -> new KeySet(list.keys().stream())));
            });
        KeySet known = bySnapshot.get(uuid);
        return known == null ? _ -> true : known::contains;
    }

    private Predicate<String> borrowedBy(ShardId borrower) {
        if (!byBorrower.containsKey(borrower))
            reads.run(Keys.borrowed(borrower), () -> {
                KeySet keys = new KeySet(Borrowed.read(requests, borrower).value().keys().stream());
                byBorrower.put(borrower, new Reading(keys, fibers.millis()));
            });
        Reading known = byBorrower.get(borrower);
        return known == null ? _ -> true : known.keys()::contains;
    }

    private Catalog readCatalog() {
        BlobStore.Blob blob = requests.get(Keys.CATALOG);
        if (blob == null) throw new CorruptDataException("the catalog is missing from the bucket");
        return fibers.call(() -> CatalogObject.decode(blob.bytes())).catalog();
    }
}
