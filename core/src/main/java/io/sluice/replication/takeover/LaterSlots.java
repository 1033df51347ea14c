package io.sluice.replication.takeover;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.runtime.Fibers;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a slot that the store has lost from the end of a log, by the slots after it. They are looked for in a listing, which
 * reaches past a gap of any length, and among the survey's reads ahead, which are never out of date. For fibers only.
 */
public final class LaterSlots {
    /** A store that lists nothing, or cannot read a key that was never written, must not stop a takeover. */
    private static final long PATIENCE_MILLIS = 2_000;

    private static final int LISTING_TRIES = 3;

    private final Fibers fibers;
    private final Requests requests;
    private final String writer;
    private final CompletableFuture<Long> lastListed;
    private final long listingDueMillis;
    private long lastAsked = -1;
    private long storedBelow;

    public LaterSlots(Fibers fibers, Requests requests, String writer) {
        this.fibers = fibers;
        this.requests = requests;
        this.writer = writer;
        this.listingDueMillis = fibers.millis() + PATIENCE_MILLIS;
        this.lastListed = fibers.supply(this::list);
    }

    /** Whether the slot, which was found free, is proven to have been stored. {@code reads} are of the slots right after it. */
    public boolean proveStored(long slot, List<CompletableFuture<Optional<BlobStore.Start>>> reads) {
        if (slot < storedBelow) return true;
        fibers.waitFor(CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new)), PATIENCE_MILLIS);
        if (fibers.millis() < listingDueMillis) fibers.waitFor(lastListed, listingDueMillis - fibers.millis());
        long last = resultOr(lastListed, -1L);
        for (int i = 0; i < reads.size(); i++) {
            if (resultOr(reads.get(i), Optional.empty()).isPresent()) last = Math.max(last, slot + 1 + i);
        }
        if (last > Math.max(slot, lastAsked)) {
            lastAsked = last;
            storedBelow = Math.max(storedBelow, provenBy(last));
        }
        return slot < storedBelow;
    }

    private static <T> T resultOr(CompletableFuture<T> future, T otherwise) {
        return future.isDone() && !future.isCompletedExceptionally() ? future.join() : otherwise;
    }

    private long provenBy(long slot) {
        String key = Keys.log(writer, slot);
        BlobStore.Blob stored = requests.get(key);
        if (stored == null) return 0;
        try {
            return fibers.call(() -> LogSlot.decoderAt(key).apply(stored.bytes()))
                    .provesStoredBelow(slot);
        } catch (CorruptDataException _) {
            return LogSlot.provenByNumber(slot);
        }
    }

    private long list() {
        return requests.givingUp((_, failures) -> failures >= LISTING_TRIES).list(Keys.logOf(writer)).stream()
                .map(Keys::parseWriterKey)
                .filter(Objects::nonNull)
                .mapToLong(Keys.WriterKey::number)
                .max()
                .orElse(-1);
    }
}
