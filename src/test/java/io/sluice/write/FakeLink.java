package io.sluice.write;

import io.sluice.common.SluiceException;
import io.sluice.shard.DeposedException;
import io.sluice.shard.IndexFile;
import io.sluice.shard.PrimaryLink;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** A log in memory. It stores at once, unless a test holds it or seals it. */
public final class FakeLink implements PrimaryLink {
    public final List<byte[]> records = new CopyOnWriteArrayList<>();
    public final List<Long> awaited = new CopyOnWriteArrayList<>();
    volatile CompletableFuture<Void> stored = CompletableFuture.completedFuture(null);
    public volatile CompletableFuture<Void> visible = CompletableFuture.completedFuture(null);
    public volatile boolean full;
    public volatile @Nullable Throwable failure;

    public void hold() {
        stored = new CompletableFuture<>();
    }

    public void seal() {
        DeposedException deposed = new DeposedException("sealed");
        stored.completeExceptionally(deposed);
        visible.completeExceptionally(deposed);
        stored = CompletableFuture.failedFuture(deposed);
    }

    @Override
    public void admit() {
        if (full) throw SluiceException.rejected("the log is full");
    }

    @Override
    public CompletableFuture<Void> append(byte[] record) {
        records.add(record);
        return stored;
    }

    @Override
    public CompletableFuture<Void> confirm() {
        return stored;
    }

    @Override
    public CompletableFuture<Void> awaitVisible(long seqNo, boolean publishNow) {
        awaited.add(seqNo);
        return visible;
    }

    @Override
    public CompletableFuture<Void> admitMerge(List<IndexFile> segment) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void fail(Throwable cause) {
        failure = cause;
    }
}
