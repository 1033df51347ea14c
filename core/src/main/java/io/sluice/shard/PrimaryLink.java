package io.sluice.shard;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What replication offers a {@link Primary}. Any thread may call it, and no call blocks. Futures complete on threads
 * that must not be kept busy, and fail with {@link DeposedException} when the outcome is unknown.
 */
public interface PrimaryLink {
    /**
     * Asks for room for a record of about that size, before its writes are applied. Throws a 429 while checkpoints are not being
     * published, or the log is full. If the caller {@code mayWait} and the log has only just filled, it is told to come back, so
     * a load that outruns publishing is slowed down without a refusal.
     */
    Admission admit(long bytes, boolean mayWait);

    /** Throws a 429 while the last checkpoint lacks a write whose refresh is overdue by more than {@link Freshness#LIMIT_MILLIS}. */
    default void requirePublishing() {}

    /**
     * Completes once the record and all before it are in the remote log, and it may be acknowledged. While the store
     * throttles, that can wait some seconds for its checkpoint. Call it in the order of applying.
     *
     * @param maxSeqNo the shard's highest sequence number, with this record's writes
     */
    CompletableFuture<Void> append(byte[] record, long maxSeqNo);

    /** Completes once all records so far are stored, and the log was unsealed at some instant after this call. */
    CompletableFuture<Void> confirm();

    /** As {@link #confirm}, and every {@link #append} so far has completed. An answer that acknowledges earlier writes needs this. */
    default CompletableFuture<Void> confirmWrites() {
        return confirm();
    }

    /**
     * Completes once every copy that may serve has the operation.
     *
     * @param publishNow whether to publish at once, and not wait for the next refresh. It then also covers every other
     *     change so far, such as a finished merge.
     */
    CompletableFuture<Void> awaitVisible(long seqNo, boolean publishNow);

    /** Has what has changed published without waiting for the next refresh. */
    default void publishSoon() {}

    /** Completes when a merged segment may enter a commit point. A large one is on the replicas by then. */
    CompletableFuture<Void> admitMerge(List<IndexFile> segment);

    /** Follows each {@link #admitMerge}, once every capture that begins has the segment, or none ever will. */
    default void onMergeEnded(List<IndexFile> segment) {}

    /** Reports that the index is broken, as after a disk error. The shard is taken over again from the bucket. */
    void fail(Throwable cause);
}
