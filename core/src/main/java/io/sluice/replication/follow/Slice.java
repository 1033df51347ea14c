package io.sluice.replication.follow;

import io.sluice.format.Extent;
import io.sluice.format.Pointer;
import io.sluice.format.StoredFile;
import java.util.concurrent.CompletableFuture;

/** A checkpoint's slice on its way into memory. The request behind it may cover other shards' slices too. */
record Slice(Pointer pointer, long requestOffset, CompletableFuture<byte[]> requestBytes) {
    boolean holds(StoredFile file) {
        return pointer.slice().contains(file.extent());
    }

    /** Where an extent of the slice starts in {@link #requestBytes}. */
    int positionOf(Extent extent) {
        return Math.toIntExact(extent.offset() - requestOffset);
    }
}
