package io.sluice.replication.publish;

import io.sluice.blob.BlobException;
import io.sluice.blob.Requests;
import io.sluice.format.Bundle;
import io.sluice.format.Extent;
import io.sluice.runtime.Fibers;
import io.sluice.shard.CommitPoint;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** One pack, and the checkpoints in it. A shard whose files cannot be read loses its term, and the others are still stored. */
final class SharedPack {
    /** A disk that fails every upload and no read of a single slice cannot be pinned on one shard. */
    private static final int UNEXPLAINED_FAILURES = 3;

    private final Fibers fibers;
    private final Bundle bundle;
    private final Map<PrimaryTerm, Checkpoints.Staged> checkpoints = new LinkedHashMap<>();

    SharedPack(Fibers fibers, String key) {
        this.fibers = fibers;
        this.bundle = new Bundle(key);
    }

    void add(PrimaryTerm primaryTerm, CommitPoint commitPoint) {
        checkpoints.put(primaryTerm, primaryTerm.checkpoints().writeInto(bundle, commitPoint));
    }

    long length() {
        return bundle.length();
    }

    void upload(Requests requests) {
        for (int unexplained = 0; !checkpoints.isEmpty(); ) {
            try {
                bundle.upload(requests);
                return;
            } catch (BlobException e) {
                if (e.kind() != BlobException.Kind.LOCAL) throw e;
                if (!dropUnreadable() && ++unexplained == UNEXPLAINED_FAILURES)
                    List.copyOf(checkpoints.keySet()).forEach(primaryTerm -> drop(primaryTerm, e));
            }
        }
    }

    /** For a pack that is stored. */
    void stage() {
        checkpoints.forEach((primaryTerm, staged) -> primaryTerm.checkpoints().stage(staged));
    }

    private boolean dropUnreadable() {
        int before = checkpoints.size();
        for (PrimaryTerm primaryTerm : List.copyOf(checkpoints.keySet())) {
            Extent slice = sliceOf(primaryTerm);
            try {
                fibers.perform(() -> bundle.read(slice));
            } catch (RuntimeException e) {
                drop(primaryTerm, e);
            }
        }
        return checkpoints.size() < before;
    }

    /** The other slices keep their places, so it does not matter if an earlier try has landed or lands later. */
    private void drop(PrimaryTerm primaryTerm, Throwable cause) {
        bundle.blank(sliceOf(primaryTerm));
        checkpoints.remove(primaryTerm);
        primaryTerm.onSnapshotLost(cause);
    }

    private Extent sliceOf(PrimaryTerm primaryTerm) {
        return Objects.requireNonNull(checkpoints.get(primaryTerm)).pointer().slice();
    }
}
