package io.sluice.probe;

import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.runtime.Fibers;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/** A random number that stands for one process, which stores it in its bucket for a stranger to find. For fibers only. */
final class Nonce {
    /** It is stored again for a later stranger, since {@link ProbeKeys} may have removed it. */
    private static final long FRESH_MILLIS = 10_000;

    /** If the write takes longer, an earlier one may do. */
    private static final long WRITE_WAIT_MILLIS = 1_000;

    private static final long PATIENCE_MILLIS = 3_000;

    private final Fibers fibers;
    private final Bucket bucket;
    private long value;
    private long freshUntil = Long.MIN_VALUE;
    private CompletableFuture<Void> write = CompletableFuture.completedFuture(null);

    Nonce(Fibers fibers, Bucket bucket) {
        this.fibers = fibers;
        this.bucket = bucket;
    }

    long value() {
        while (value == 0) value = fibers.random().nextLong();
        return value;
    }

    /** It may return without having succeeded, which costs only this try to connect. */
    void store() {
        if (write.isDone() && fibers.millis() >= freshUntil) {
            write = fibers.run(() -> {
                requests().putWhole(Keys.nonce(value()), BlobStore.Body.of(new byte[1]));
                freshUntil = fibers.millis() + FRESH_MILLIS;
            });
        }
        fibers.waitFor(write, WRITE_WAIT_MILLIS);
    }

    /** Whether this process's bucket has another's nonce. Empty if the store does not say. */
    Optional<Boolean> isStored(long theirs) {
        try {
            return Optional.of(requests().get(Keys.nonce(theirs)) != null);
        } catch (CancellationException | BlobException _) {
            return Optional.empty();
        }
    }

    private Requests requests() {
        long deadline = fibers.millis() + PATIENCE_MILLIS;
        return bucket.requests(Priority.URGENT, () -> fibers.millis() < deadline);
    }
}
