package io.sluice.replication.publish;

import io.sluice.error.SluiceException;
import io.sluice.runtime.Fibers;
import io.sluice.shard.Admission;
import io.sluice.shard.DeposedException;
import io.sluice.shard.IndexFile;
import io.sluice.shard.PrimaryLink;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A primary's way into its primary term, from whatever thread it runs on. */
record PrimaryTermLink(Fibers fibers, Writer writer, PrimaryTerm primaryTerm) implements PrimaryLink {
    @Override
    public Admission admit(long bytes, boolean mayWait) {
        String unsafe = writer.storeHealth().unsafe();
        if (unsafe != null) throw SluiceException.rejected(unsafe);
        requirePublishing();
        return writer.log().admit(bytes, primaryTerm.isBusy(), mayWait);
    }

    @Override
    public void requirePublishing() {
        String stalled = primaryTerm.publishingRefusal();
        if (stalled != null) throw WriterLog.backOff(stalled);
    }

    @Override
    public CompletableFuture<Void> append(byte[] record, long maxSeqNo) {
        return unlessFailed(() -> primaryTerm.append(record, maxSeqNo));
    }

    @Override
    public CompletableFuture<Void> confirm() {
        return unlessFailed(() -> primaryTerm.onceBegun(writer.log().confirm()));
    }

    @Override
    public CompletableFuture<Void> confirmWrites() {
        return confirm().thenCompose(_ -> primaryTerm.held().allAcknowledged());
    }

    @Override
    public CompletableFuture<Void> awaitVisible(long seqNo, boolean publishNow) {
        return fibers.run(() -> primaryTerm.awaitVisible(seqNo, publishNow));
    }

    @Override
    public CompletableFuture<Void> admitMerge(List<IndexFile> segment) {
        MergesAhead merges = primaryTerm.checkpoints().merges();
        if (merges.isSmall(segment)) return CompletableFuture.completedFuture(null);
        return fibers.run(() -> merges.admit(segment));
    }

    @Override
    public void onMergeEnded(List<IndexFile> segment) {
        MergesAhead merges = primaryTerm.checkpoints().merges();
        if (!merges.isSmall(segment)) fibers.start(() -> merges.onEnded(segment));
    }

    @Override
    public void publishSoon() {
        primaryTerm.publishSoon();
    }

    @Override
    public void fail(Throwable cause) {
        primaryTerm.fail(cause);
    }

    /** A failed primary may hold operations that it never logged, so nothing that it says from then on counts. */
    private CompletableFuture<Void> unlessFailed(Supplier<CompletableFuture<Void>> request) {
        return primaryTerm.failure() == null
                ? request.get()
                : CompletableFuture.failedFuture(
                        new DeposedException("the primary of " + primaryTerm.shard() + " has failed"));
    }
}
