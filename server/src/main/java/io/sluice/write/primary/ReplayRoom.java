package io.sluice.write.primary;

import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import java.io.IOException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.lucene.util.IORunnable;

/**
 * Keeps all of a node's replays within the memory that their writes took. A replay cannot refuse a document, so one that turns out
 * large waits until no other such is under way, and is flushed before the next goes on. Thread-safe.
 */
final class ReplayRoom {
    private static final int LARGE_BYTES = 1 << 20;
    /** So much plain text makes at most about {@link #LARGE_BYTES}. */
    private static final int TRUSTED_CHARACTERS = LARGE_BYTES / PrimaryMemory.MOST_BYTES_FOR_A_CHARACTER;

    private final PrimaryMemory memory;
    private final Lock oneLarge = new ReentrantLock(true);

    ReplayRoom(PrimaryMemory memory) {
        this.memory = memory;
    }

    /** For one thread's run of documents. */
    final class Lane {
        private final ShardDocuments documents;
        private final MemoryBudget budget;
        private long unrelievedBytes;
        private boolean roomToAmend = memory.hasRoomToAmend();

        Lane(ShardDocuments documents, MemoryBudget budget) {
            this.documents = documents;
            this.budget = budget;
        }

        /** Runs the work that parses and indexes one document. Requests are refused in place of a large one. */
        void index(int sourceBytes, IORunnable work) throws IOException {
            try (MemoryClaim claim = budget.open()) {
                AnalysisMeter meter = AnalysisMeter.forAcceptedDocument(
                        new AnalysisMeter.Shared(TRUSTED_CHARACTERS), made -> cover(made, claim));
                try {
                    cover(sourceBytes, claim);
                    meter.run(() -> {
                        work.run();
                        return true;
                    });
                    took(meter.bytes() + (long) PrimaryMemory.MOST_BYTES_FOR_A_CHARACTER * sourceBytes);
                } finally {
                    if (claim.bytes() > 0) oneLarge.unlock();
                }
            }
        }

        /** Notes about how much heap a write has left unflushed, and may flush. */
        void took(long bytes) {
            unrelievedBytes += bytes;
            if (unrelievedBytes > LARGE_BYTES) relieve();
        }

        private void cover(long bytes, MemoryClaim claim) {
            if (bytes <= Math.max(LARGE_BYTES, claim.bytes())) return;
            if (claim.bytes() == 0) oneLarge.lock();
            claim.force(bytes - claim.bytes());
        }

        /** Call it at the end of the run too. */
        void relieve() {
            unrelievedBytes = 0;
            documents.measureBuffers();
            memory.relieve(documents, true);
            roomToAmend = memory.hasRoomToAmend();
        }

        /** As of the last {@link #relieve}. */
        boolean hasRoomToAmend() {
            return roomToAmend;
        }
    }
}
