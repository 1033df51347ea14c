package io.sluice.blob;

import io.sluice.binary.Crc32c;
import io.sluice.blob.BlobException.Kind;
import io.sluice.blob.BlobStore.Upload;
import io.sluice.runtime.Fibers;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores one large object in parts, each retried alone. An upload that the store will not finish starts again, and
 * cleanup aborts what it leaves.
 */
record MultipartUpload(Sender sender, String key, Concatenation content, long partBytes) {
    private static final Logger LOG = LoggerFactory.getLogger(MultipartUpload.class);
    private static final int REFUSALS = 4;
    private static final int FAILURES_TO_COMPLETE = 8;
    private static final long FIRST_PAUSE_MILLIS = 1_000;
    private static final long MAX_PAUSE_MILLIS = 30_000;

    void store() {
        try (FailureStreak restarts = sender.watch(storeRequest(content.length()))) {
            for (long pause = FIRST_PAUSE_MILLIS; ; pause = Math.min(MAX_PAUSE_MILLIS, 2 * pause)) {
                try {
                    uploadOnce();
                    return;
                } catch (BlobException e) {
                    if (e.kind() == Kind.LOCAL) throw e;
                    sender.onFailure(restarts, e);
                    LOG.warn("starting the upload of {} again: {}", key, e.getMessage());
                    sender.pause(pause);
                }
            }
        }
    }

    private void uploadOnce() {
        Fibers fibers = sender.fibers();
        Upload upload = new Upload(key, sender.send(storeRequest(0), store -> store.startUpload(key)));
        // An outage must not cost the parts so far, so only a clear no ends a part.
        Sender partSender = orGivingUp((kind, failures) -> kind != Kind.UNKNOWN && failures >= REFUSALS);
        List<Concatenation> parts = new ArrayList<>();
        List<CompletableFuture<String>> sent = new ArrayList<>();
        for (long offset = 0; offset < content.length(); offset += partBytes) {
            Concatenation part = content.range(offset, Math.min(partBytes, content.length() - offset));
            parts.add(part);
            int number = parts.size();
            sent.add(fibers.supply(() ->
                    partSender.send(storeRequest(part.length()), store -> store.uploadPart(upload, number, part))));
        }
        List<String> receipts = fibers.awaitAll(sent);
        requireIntact(parts);
        try {
            complete(upload, receipts);
        } catch (BlobException e) {
            if (e.kind() != Kind.UNKNOWN) throw e;
            // The store has just answered a read, so if these tries fail too, it is not for an outage.
            complete(upload, receipts);
        }
    }

    /** The store has checked each part against what was read from the disk. This checks what was read. */
    private void requireIntact(List<Concatenation> parts) {
        try {
            if (sender.fibers().call(() -> content.isJoinOf(parts))) return;
            // A file that is read whole checks itself, and is dealt with if it is damaged.
            sender.fibers().call(() -> Crc32c.of(content.open()));
        } catch (UncheckedIOException e) {
            throw new BlobException(Kind.LOCAL, key + ": " + e.getCause(), e);
        }
        throw new BlobException(Kind.DAMAGED, "the parts of " + key + " were misread from the disk", null);
    }

    private void complete(Upload upload, List<String> receipts) {
        try {
            orGivingUp((kind, failures) -> failures >= (kind == Kind.UNKNOWN ? FAILURES_TO_COMPLETE : REFUSALS))
                    .send(storeRequest(0), store -> store.completeUpload(upload, receipts));
        } catch (BlobException e) {
            // A try whose reply was lost may have completed it, and the upload is then not found.
            if (!isStored()) throw e;
            return;
        }
        if (!isStored()) throw new BlobException(Kind.NOT_FOUND, key + " is missing though it was completed", null);
    }

    private boolean isStored() {
        return Requests.found(() -> sender.send(
                new StoreRequest(StoreRequest.Verb.GET, key, 1),
                store -> store.read(key, content.length() - 1, 1, (_, _, _) -> {})));
    }

    /** Starting again would only add to the load of a store that is throttling. */
    private Sender orGivingUp(RetryLimit also) {
        return sender.givingUp((kind, failures) -> (kind != Kind.THROTTLED && also.after(kind, failures))
                || sender.retryLimit().after(kind, failures));
    }

    private StoreRequest storeRequest(long bytes) {
        return new StoreRequest(StoreRequest.Verb.UPLOAD, key, bytes);
    }
}
