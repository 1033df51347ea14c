package io.sluice.snapshot;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.Holds;
import io.sluice.catalog.SnapshotEntry;
import io.sluice.format.Keys;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says which of a shard's unused objects no snapshot and no restored index needs either.
 *
 * <p>A snapshot enters the catalog before it chooses its checkpoints, and a cleaner reads the catalog after it has found its
 * garbage. So either the cleaner sees the snapshot, or the snapshot's checkpoints are too new to use that garbage. How late
 * the delete then lands does not matter. For fibers only.
 */
public final class Pins {
    private static final Logger LOG = LoggerFactory.getLogger(Pins.class);
    /** An old list is safe, and a deleted index may have hundreds of borrowers to ask. */
    private static final int GRACES_PER_READ_OF_BORROWED = 5;

    private final Fibers fibers;
    private final Requests requests;
    private final long borrowedLastsMillis;
    private final Map<String, KeySet> bySnapshot = new HashMap<>();
    private final Map<ShardId, Reading> byBorrower = new HashMap<>();

    private record Reading(KeySet keys, long atMillis) {}

    public Pins(Fibers fibers, Requests requests, long graceMillis) {
        this.fibers = fibers;
        this.requests = requests;
        this.borrowedLastsMillis = GRACES_PER_READ_OF_BORROWED * graceMillis;
    }

    /**
     * Those of the objects that may be deleted. There are none while that cannot be told.
     *
     * @param garbage objects under shards' {@code segments/}, which no present or later checkpoint of their own shard uses
     */
    public List<String> unpinned(List<String> garbage) {
        if (garbage.isEmpty()) return garbage;
        try {
            Holds holds = readHolds();
            if (!holds.jobs().isEmpty()) return List.of();
            List<String> free = outside(holds, garbage);
            // A restored shard may have given an object back just after a snapshot of it pinned that object.
            return free.isEmpty() || holds.loans().isEmpty() || holds.equals(readHolds()) ? free : List.of();
        } catch (CorruptDataException e) {
            LOG.warn(
                    "cannot tell what snapshots need, so no shard's objects are deleted in this round: {}",
                    e.getMessage());
            return List.of();
        }
    }

    private List<String> outside(Holds holds, List<String> garbage) {
        bySnapshot.keySet().removeIf(uuid -> !holds.lists(uuid));
        byBorrower.values().removeIf(reading -> fibers.millis() - reading.atMillis() >= borrowedLastsMillis);
        List<String> free = new ArrayList<>(garbage);
        for (SnapshotEntry entry : holds.snapshots()) {
            if (entry.state() == SnapshotEntry.State.SUCCESS && !free.isEmpty())
                free.removeIf(pinnedBy(entry.uuid())::contains);
        }
        for (Holds.Loan loan : holds.loans()) free.removeIf(key -> isBorrowed(key, loan));
        return free;
    }

    private KeySet pinnedBy(String snapshotUuid) {
        return bySnapshot.computeIfAbsent(snapshotUuid, _ -> {
            SnapshotContent content = SnapshotContent.read(fibers, requests, snapshotUuid);
            return fibers.call(() -> new KeySet(content.keys()));
        });
    }

    /** A restored shard has the number of the shard that it came from. */
    private boolean isBorrowed(String key, Holds.Loan loan) {
        ShardId lender = Objects.requireNonNull(Keys.parseSegmentKey(key)).shard();
        if (!loan.lenders().contains(lender.indexUuid())) return false;
        return byBorrower
                .computeIfAbsent(
                        new ShardId(loan.borrower(), lender.number()),
                        borrower -> new Reading(
                                new KeySet(Borrowed.read(requests, borrower).value().keys().stream()), fibers.millis()))
                .keys()
                .contains(key);
    }

    private Holds readHolds() {
        BlobStore.Blob blob = requests.get(Keys.CATALOG);
        if (blob == null) throw new CorruptDataException("the catalog is missing from the bucket");
        return fibers.call(() -> CatalogObject.decode(blob.bytes())).catalog().holds();
    }
}
