package io.sluice.shard;

import io.sluice.error.SluiceException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** A log in memory. It stores and admits merges at once, unless a test says otherwise. */
public final class FakeLink implements PrimaryLink {
    public final List<byte[]> records = new CopyOnWriteArrayList<>();
    public final List<Long> awaited = new CopyOnWriteArrayList<>();
    public final List<Throwable> failures = new CopyOnWriteArrayList<>();
    public final AtomicLong admittedBytes = new AtomicLong();
    public volatile CompletableFuture<Void> stored = CompletableFuture.completedFuture(null);
    public volatile CompletableFuture<Void> visible = CompletableFuture.completedFuture(null);
    public volatile long admittedAtLastAppend;
    public volatile long roomBytes = Long.MAX_VALUE;
    public volatile boolean full;
    public volatile boolean cannotPublish;
    public volatile CompletableFuture<Void> room = CompletableFuture.completedFuture(null);
    public volatile Function<List<IndexFile>, CompletableFuture<Void>> onMerge = _ -> CompletableFuture.allOf();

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
    public Admission admit(long bytes, boolean mayWait) {
        if (full && mayWait && !room.isDone()) return new Admission.Later(room);
        if (full || admittedBytes.get() + bytes > roomBytes) throw SluiceException.rejected("the log is full");
        admittedBytes.addAndGet(bytes);
        return new Admission.Granted(() -> admittedBytes.addAndGet(-bytes));
    }

    @Override
    public void requirePublishing() {
        if (cannotPublish) throw SluiceException.rejected("it cannot publish");
    }

    @Override
    public CompletableFuture<Void> append(byte[] record, long maxSeqNo) {
        records.add(record);
        admittedAtLastAppend = admittedBytes.get();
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
        return onMerge.apply(segment);
    }

    @Override
    public void fail(Throwable cause) {
        failures.add(cause);
    }
}
