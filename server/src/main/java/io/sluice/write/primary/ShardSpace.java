package io.sluice.write.primary;

import io.sluice.error.SluiceException;
import io.sluice.index.LuceneStorage;
import io.sluice.index.ShardView;
import io.sluice.index.folder.DiskHeadroom;
import io.sluice.index.writer.DocumentLimit;
import io.sluice.index.writer.ShardWriter;
import io.sluice.shard.Crowding;
import io.sluice.shard.PrimaryLink;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a primary from acknowledging writes that it could not publish, or that a successor could not replay, for want of disk or
 * because of Lucene's {@link DocumentLimit}. Only the shard's turns use it. See journal/room-for-writes.md.
 */
final class ShardSpace {
    /** The Lucene documents that one batch has added. */
    private record Added(long lastSeqNo, long docs) {}

    private final LuceneStorage storage;
    private final ShardWriter writer;

    /** Of the batches that the served checkpoint may lack, oldest first. */
    private final Deque<Added> unpublished = new ArrayDeque<>();

    private long unpublishedDocs;
    private CompletableFuture<?> publishing = CompletableFuture.completedFuture(null);

    ShardSpace(LuceneStorage storage, ShardWriter writer) {
        this.storage = storage;
        this.writer = writer;
    }

    /** @param ofCopies whether the batch is a rebuild's */
    Claim claim(boolean ofCopies) {
        try (ShardView served = storage.acquire()) {
            if (served == null) return new Claim(ofCopies, writer.docsInShard());
            while (!unpublished.isEmpty() && unpublished.getFirst().lastSeqNo() <= served.maxSeqNo())
                unpublishedDocs -= unpublished.removeFirst().docs();
            // A successor starts from the checkpoint, which still has the documents that a merge has dropped since.
            long afterReplay = served.reader().maxDoc() + unpublishedDocs;
            return new Claim(ofCopies, Math.max(afterReplay, writer.docsInShard()));
        }
    }

    /**
     * A delete frees room only after a checkpoint has flushed it, and another has replaced its segment by the merged one. A full shard
     * does not wait a long refresh interval for each. Call it every few seconds while something is unpublished.
     */
    void publishIfFull(PrimaryLink link, long maxSeqNo) {
        boolean full = storage.headroom().pressure() == Crowding.FULL
                || DocumentLimit.pressureAt(writer.docsInShard()) == Crowding.FULL;
        if (full && publishing.isDone()) publishing = link.awaitVisible(maxSeqNo, true);
    }

    static SluiceException refusalFor(DiskHeadroom.Shortage shortage) {
        String node = shortage.replicaNode() == null
                ? "the node that has this shard's primary"
                : "node [" + shortage.replicaNode() + "], which has a replica of this shard,";
        return SluiceException.rejected("the disk of " + node + " is full, so this write was not applied."
                + " Delete documents or indices, or add disk or nodes, and send it again");
    }

    /** What one batch takes. Closing it gives that back, unless the batch was {@linkplain #onApplied applied}. */
    final class Claim implements AutoCloseable {
        private final boolean ofCopies;
        private final long docsBefore;

        private long docs;
        private long diskBytes;

        private Claim(boolean ofCopies, long docsBefore) {
            this.ofCopies = ofCopies;
            this.docsBefore = docsBefore;
        }

        /** Takes room for so many more Lucene documents, or returns the refusal: a 429 if merges are making room, and otherwise a 400. */
        @Nullable
        SluiceException tryAddDocs(int more) {
            long limit = DocumentLimit.forWrites();
            if (docsBefore + docs + more <= limit) {
                docs += more;
                return null;
            }
            String full = "the shard is full: it can hold %,d documents, counting nested objects and deleted documents"
                    .formatted(limit);
            return DocumentLimit.isWorthReclaiming(writer.liveDocs() + docs + more)
                    ? SluiceException.rejected(
                            full + ". Merges are dropping the deleted ones, so send this write again shortly")
                    : SluiceException.illegalArgument(
                            full + " that no merge has dropped. Delete documents, or split the index");
        }

        /** Has that much disk in all set aside on every copy's node, and returns null. Or it keeps what it had. */
        DiskHeadroom.@Nullable Shortage tryCoverDisk(long bytes, boolean onlyDeletes) {
            if (bytes <= diskBytes) return null;
            DiskHeadroom.Use use =
                    onlyDeletes ? DiskHeadroom.Use.DELETE : ofCopies ? DiskHeadroom.Use.COPY : DiskHeadroom.Use.WRITE;
            DiskHeadroom.Shortage shortage = storage.headroom().tryReserve(bytes - diskBytes, use);
            if (shortage == null) diskBytes = bytes;
            return shortage;
        }

        boolean allowsIdleMarkers(long bytes) {
            return storage.headroom().allowsIdleMarkers(bytes);
        }

        /** The batch keeps its room until it is published, and at least that much disk, whether or not there is any. */
        void onApplied(long lastSeqNo, long leastDiskBytes) {
            storage.headroom().forceReserve(Math.max(0, leastDiskBytes - diskBytes));
            storage.headroom().releaseOnceServed(lastSeqNo, Math.max(diskBytes, leastDiskBytes));
            diskBytes = 0;
            if (docs > 0) unpublished.add(new Added(lastSeqNo, docs));
            unpublishedDocs += docs;
        }

        @Override
        public void close() {
            storage.headroom().release(diskBytes);
        }
    }
}
