package io.sluice.snapshot;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.PeriodicSteps;
import io.sluice.blob.Requests;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.CatalogPins;
import io.sluice.catalog.CopyRoom;
import io.sluice.catalog.RetentionHolds;
import io.sluice.format.Keys;
import io.sluice.format.Pin;
import io.sluice.format.PinnedObjects;
import io.sluice.id.ShardId;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.Fibers;
import io.sluice.shard.ShardHost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Finds the catalog's {@link Pin}s and their lists for a cleaner, and says which of its garbage they leave.
 *
 * <p>A snapshot enters the catalog before it chooses its checkpoints, and a cleaner reads the catalog after it has found its
 * garbage. So either the cleaner sees the snapshot, or the snapshot's checkpoints are too new to use that garbage. How late
 * the delete then lands does not matter.
 *
 * <p>Only a stored pin can name a pack or a log slot, and such a pin protects no more than its holder's progress. So those are judged by
 * the catalog that the node already has, which costs no request. For fibers only.
 */
public final class Pins implements PinnedObjects.Lists {
    /** An old list is safe, and a deleted index may have hundreds of borrowers to ask. */
    private static final int GRACES_PER_READ_OF_BORROWED = 5;

    private final Fibers fibers;
    private final Requests requests;
    private final ShardHost host;
    private final CopyRoom room;
    private final long borrowedLastsMillis;
    private final Map<String, KeySet> bySnapshot = new HashMap<>();
    private final Map<ShardId, Reading> byBorrower = new HashMap<>();

    private final PeriodicSteps<String> reads;

    private record Reading(KeySet keys, long atMillis) {}

    public Pins(Fibers fibers, Requests requests, ShardHost host, long graceMillis, MemoryBudget memory) {
        this.room = new CopyRoom(fibers, memory);
        this.fibers = fibers;
        this.requests = requests;
        this.host = host;
        this.borrowedLastsMillis = GRACES_PER_READ_OF_BORROWED * graceMillis;
        this.reads = requests.steps(PeriodicSteps.SHORT_MILLIS, graceMillis);
    }

    /**
     * Those of the objects that may be deleted. One stays while that cannot be told.
     *
     * @param garbage objects that no present or later checkpoint of their own shard uses
     */
    public List<String> unpinned(List<String> garbage) {
        if (garbage.stream().allMatch(key -> Keys.parseSegmentKey(key) == null))
            return host.unpinnedInKnownCatalog(garbage);
        Catalog catalog = readCatalog();
        RetentionHolds holds = catalog.holds();
        byBorrower.values().removeIf(reading -> fibers.millis() - reading.atMillis() >= borrowedLastsMillis);
        List<String> free = Pin.unpinned(garbage, CatalogPins.of(catalog), listsOf(catalog));
        // A restored shard may have given an object back just after a snapshot of it pinned that object.
        return free.isEmpty()
                        || holds.loans().isEmpty()
                        || holds.equals(readCatalog().holds())
                ? free
                : List.of();
    }

    /** It forgets the lists of other snapshots. */
    public PinnedObjects.Lists listsOf(Catalog catalog) {
        bySnapshot.keySet().removeIf(uuid -> !catalog.holds().lists(uuid));
        return this;
    }

    @Override
    public Predicate<String> ofSnapshot(String uuid) {
        if (!bySnapshot.containsKey(uuid))
            reads.run(Keys.snapshot(uuid), () -> {
                SnapshotContent.Held held = SnapshotContent.read(fibers, requests, uuid, room);
                try (MemoryClaim _ = held.claim()) {
                    bySnapshot.put(
                            uuid, fibers.call(() -> new KeySet(held.content().pinnedKeys())));
                }
            });
        if (!bySnapshot.containsKey(uuid))
            reads.run(Keys.pinList(uuid), () -> {
                PinList list = PinList.read(fibers, requests, uuid);
                if (list != null) bySnapshot.put(uuid, fibers.call(() -> new KeySet(list.keys().stream())));
            });
        KeySet known = bySnapshot.get(uuid);
        return known == null ? _ -> true : known::contains;
    }

    @Override
    public Predicate<String> borrowedBy(ShardId borrower) {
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
