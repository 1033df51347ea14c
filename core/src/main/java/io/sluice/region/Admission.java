package io.sluice.region;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobException;
import io.sluice.error.SluiceException;
import io.sluice.format.Owner;
import io.sluice.format.Stored;
import io.sluice.id.Ancestry;
import io.sluice.id.CheckpointId;
import io.sluice.replication.follow.Copy;
import io.sluice.shard.Imported;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets an importer have only those of the leader's terms that {@linkplain Descent descend} from what it has, and pauses its index at one that
 * does not. Such a term's files may have the names of others. It costs one request for each term. For fibers only.
 */
final class Admission {
    /** A copy whose writer is missing from the bucket hears of no other term, so one without proofs is looked at this often. */
    private static final long REVIEW_MILLIS = 5_000;

    private final Importers importers;
    private final Importer importer;

    /** The bucket may have been put back since an earlier copy was closed. */
    private @Nullable Copy admittedFor;

    private long term;
    private Ancestry ancestry = Ancestry.NONE;
    private CompletableFuture<?> review = CompletableFuture.completedFuture(true);
    private long reviewedAt;

    Admission(Importers importers, Importer importer) {
        this.importers = importers;
        this.importer = importer;
        this.reviewedAt = importers.node().now();
    }

    /** As {@link io.sluice.shard.ImportHost#requireDescent}. */
    void require(CheckpointId checkpoint) {
        // A writer's head may still have an entry from the shard's earlier stay there.
        if (importer.imported().origin().isAfter(checkpoint) && !covers(checkpoint.term()))
            throw new CancellationException(checkpoint + " is older than what this region has");
        if (covers(checkpoint.term())) return;
        Copy copy = importers.copyOf(importer);
        Owner owner = readOwner();
        if (owner == null || owner.isTombstone() || owner.term() < checkpoint.term())
            throw new CancellationException("the leader's owner record does not lead to " + checkpoint);
        admittedFor = copy;
        term = checkpoint.term();
        ancestry = owner.ancestry();
    }

    boolean covers(long leadersTerm) {
        return admittedFor != null && admittedFor.equals(importers.copyOf(importer)) && leadersTerm == term;
    }

    /** For a checkpoint that was admitted. */
    long authorOf(CheckpointId checkpoint) {
        return ancestry.authorOf(checkpoint.number());
    }

    /** It does not wait. */
    void review() {
        Copy copy = importers.copyOf(importer);
        long now = importers.node().now();
        if (copy == null || copy.hasRecentProof() || !review.isDone() || now - reviewedAt < REVIEW_MILLIS) return;
        reviewedAt = now;
        if (importer.imported().hasOrigin()) review = importers.node().fibers().supply(this::readOwner);
    }

    /** Null if there is none. It throws {@link CancellationException} at a fork, or if it cannot tell. */
    private @Nullable Owner readOwner() {
        Imported had = importer.imported();
        try {
            Stored<Owner> stored = Stored.owner(importers.leader().requests(), importer.source());
            if (stored == null) return null;
            String fork = Descent.forkOf(importer.shard().number(), had, stored.value());
            if (fork == null) return stored.value();
            importer.tail().clear();
            importers.pause(importer, had.era(), fork);
            throw new CancellationException(fork);
        } catch (BlobException | CorruptDataException | SluiceException e) {
            throw new CancellationException(e.getMessage());
        }
    }
}
