package io.sluice.write.primary;

import io.sluice.index.LuceneStorage;
import io.sluice.index.folder.DiskHeadroom;
import io.sluice.shard.NoRoomException;
import java.io.IOException;

/** The disk that one primary's replay has claimed for what it has not written yet. It serves one thread at a time. */
final class ReplayDisk {
    private final LuceneStorage storage;
    private final ShardDocuments documents;
    private final long inheritedRowBytes;
    private DiskHeadroom.Use use = DiskHeadroom.Use.REPLAY;
    private long claimed;
    private long storedAtFirst;

    ReplayDisk(LuceneStorage storage, ShardDocuments documents) {
        this.storage = storage;
        this.documents = documents;
        this.inheritedRowBytes = documents.amendedBytes();
    }

    /** A try that ran out of room is not repeated, at the cost of live shards, until there is at least as much as it wanted. */
    void beginRewind() throws IOException {
        use = DiskHeadroom.Use.COPY;
        storedAtFirst = storage.storedBytes();
        long wanted = storage.rewindBytes();
        if (!storage.headroom().couldReserve(wanted, use)) throw refusal(wanted);
    }

    /** Whether it has room for so many more bytes of writes. It may flush, since writes are reckoned far larger than they turn out. */
    boolean tryCover(long bytes) throws IOException {
        if (tryClaim(needed(bytes))) return true;
        if (documents.unflushedBytes() == 0) return false;
        documents.flush();
        return tryClaim(needed(bytes));
    }

    private long needed(long bytes) {
        long rows = Math.max(0, documents.amendedBytes() - inheritedRowBytes);
        return Batch.DISK_COPIES * (documents.unflushedBytes() + bytes) + rows;
    }

    private boolean tryClaim(long bytes) {
        if (bytes < claimed) storage.headroom().release(claimed - bytes);
        else if (bytes > claimed && storage.headroom().tryReserve(bytes - claimed, use) != null) return false;
        claimed = bytes;
        return true;
    }

    /** For so many more bytes that {@link #tryCover} could not cover. */
    NoRoomException refusalOf(long bytes) {
        if (use != DiskHeadroom.Use.COPY) return storage.noRoomFor("the log", needs(needed(bytes)));
        // With a floor more, so that each try gets further than the last.
        long wanted = storage.storedBytes() - storedAtFirst + needed(bytes) + storage.diskFloorBytes();
        storage.setRewindBytes(wanted);
        return refusal(wanted);
    }

    private NoRoomException refusal(long wanted) {
        return storage.noRoomFor("the rewind", needs(wanted) + " beside what is kept for live shards");
    }

    private static String needs(long bytes) {
        return "it needs at least %,d bytes of disk".formatted(bytes);
    }

    /** The room stays claimed until the replay's last write is served, or the primary ends. */
    void keepUntilServed(long seqNo) {
        if (claimed > 0) storage.headroom().releaseOnceServed(seqNo, claimed);
        claimed = 0;
    }
}
