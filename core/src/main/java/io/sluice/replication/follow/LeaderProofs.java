package io.sluice.replication.follow;

import io.sluice.format.Manifest;
import io.sluice.runtime.Moment;
import io.sluice.shard.Freshness;
import io.sluice.shard.Imported;
import io.sluice.shard.LeaderProof;
import io.sluice.shard.ShardHost;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a copy's freshness by the region that leads its index, if that is another. The shard's importer reads the leader's bucket, and says
 * which checkpoint was current there. That is true even of a deposed importer, and counts once this copy has the checkpoint. Any thread may
 * call {@link #limit}.
 */
final class LeaderProofs {
    private final ShardHost host;
    private final Moment longAgo;
    private final Proofs proofs = new Proofs(Long.MIN_VALUE);
    private volatile @Nullable Manifest applied;

    /** How fresh the copy was when it was last seen not to be superseded. */
    private volatile Moment lastCurrent;

    LeaderProofs(ShardHost host, Moment now) {
        this.host = host;
        this.longAgo = now.plus(-Freshness.UNKNOWN_AGE_MILLIS);
        this.lastCurrent = longAgo;
    }

    void onAnswer(LeaderProof proof, Moment askedAt) {
        proofs.onRead(proof.checkpoint(), askedAt.plus(-proof.ageMillis()));
    }

    /** Called after the reader is swapped. */
    void onApplied(Manifest manifest) {
        Imported imported = manifest.imported();
        if (imported != null) proofs.onApplied(imported.origin());
        applied = manifest;
    }

    void review(Moment own) {
        Manifest served = applied;
        if (served != null && !isSuperseded(served)) lastCurrent = limit(own);
    }

    /** When the copy was current in every region, given when it was in this one. */
    Moment limit(Moment own) {
        Manifest served = applied;
        if (served == null) return own;
        // This node may have read of that only some seconds after it happened.
        if (isSuperseded(served)) return own.orEarlier(lastCurrent.plus(-Freshness.LIMIT_MILLIS - 1));
        if (served.imported() == null) return own;
        // The documents that it lacks may be of any age.
        if (host.lacksCopies(served.shard(), served.maxSeqNo())) return longAgo;
        return own.orEarlier(Objects.requireNonNullElse(proofs.proven(), longAgo));
    }

    private boolean isSuperseded(Manifest served) {
        return host.isFenced(served.shard())
                || host.isSuperseded(served.shard(), served.id().term());
    }
}
