package io.sluice.replication.publish;

import io.sluice.error.SluiceException;
import io.sluice.runtime.Fibers;
import io.sluice.shard.Freshness;
import io.sluice.shard.IndexFile;
import io.sluice.shard.PrimaryLink;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A primary's way into its tenure, from whatever thread it runs on. */
record TenureLink(Fibers fibers, Writer writer, Tenure tenure) implements PrimaryLink {
    @Override
    public void admit() {
        if (writer.log().full()) {
            throw SluiceException.rejected(
                    "the blob store is not keeping up with this node's log; retry with back-off");
        }
        long stalled = tenure.overdueMillis();
        if (stalled > Freshness.LIMIT_MILLIS) {
            throw SluiceException.rejected("shard " + tenure.shard() + " has not been able to publish for " + stalled
                    + " ms (limit " + Freshness.LIMIT_MILLIS
                    + " ms), so new writes could not be searched; retry with back-off");
        }
    }

    @Override
    public CompletableFuture<Void> append(byte[] record) {
        return writer.log().append(tenure.shard(), tenure.term(), record, fibers.millis() + tenure.refreshMillis());
    }

    @Override
    public CompletableFuture<Void> confirm() {
        return writer.log().confirm();
    }

    @Override
    public CompletableFuture<Void> awaitVisible(long seqNo, boolean publishNow) {
        return fibers.run(() -> tenure.awaitVisible(seqNo, publishNow));
    }

    @Override
    public CompletableFuture<Void> admitMerge(List<IndexFile> segment) {
        MergesAhead merges = tenure.checkpoints().merges();
        if (merges.isSmall(segment)) return CompletableFuture.completedFuture(null);
        return fibers.run(() -> merges.admit(segment));
    }

    @Override
    public void fail(Throwable cause) {
        fibers.start(() -> writer.fail(tenure, cause));
    }
}
