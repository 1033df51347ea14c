package io.sluice.memory;

/**
 * The most that each use may take of a node's heap, in bytes. Together they leave an eighth of it for the index's own
 * structures and the collector, even if all are full at once.
 */
public record HeapShares(long heapBytes) {
    public static HeapShares ofThisProcess() {
        return new HeapShares(Runtime.getRuntime().maxMemory());
    }

    /** The limit of the {@link MemoryBudget}. */
    public long requests() {
        return heapBytes / 8 * 3;
    }

    /** All that searches keep for later: caches, and what scrolls hold. */
    public long caches() {
        return heapBytes / 64 * 13;
    }

    /** What primaries have applied and not yet flushed or merged. */
    public long primaries() {
        return heapBytes / 16 * 3;
    }

    /** Log slots on their way to the store, or back from it. */
    public long log() {
        return heapBytes / 10;
    }
}
