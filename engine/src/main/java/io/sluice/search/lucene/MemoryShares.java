package io.sluice.search.lucene;

import io.sluice.error.SluiceException;

/** How searching divides a node's heap, in bytes. What it keeps must add up to no more than {@link HeapShares#caches}. */
public record MemoryShares(long heapBytes) {
    public static MemoryShares ofThisProcess() {
        return new MemoryShares(Runtime.getRuntime().maxMemory());
    }

    public long bodies() {
        return heapBytes / 128;
    }

    long plans() {
        return heapBytes / 128;
    }

    long hits() {
        return heapBytes / 128;
    }

    long terms() {
        return heapBytes / 128;
    }

    long facetTerms() {
        return heapBytes / 128;
    }

    long columns() {
        return heapBytes / 128 * 10;
    }

    long keptCounts() {
        return heapBytes / 128 * 3;
    }

    long filters() {
        return heapBytes / 128 * 2;
    }

    public long results() {
        return heapBytes / 64;
    }

    /** For the bodies of open scrolls and points in time. */
    public long scrolls() {
        return heapBytes / 64;
    }

    /** For the deletes, amendments and segments that only scrolls and points in time still use. */
    public long views() {
        return heapBytes / 64;
    }

    /** For one search's buckets, and again for its hits. */
    public long oneSearch() {
        return heapBytes / 32;
    }

    /** Beyond this, one thread's open clauses save memory where they can. */
    long openClauses() {
        return heapBytes / 16;
    }

    /** For the clauses of each thread that helps with a count. */
    long oneHelper() {
        return heapBytes / 256;
    }

    public void requireRoomForAnswer(long bytes) {
        if (bytes > oneSearch()) {
            throw SluiceException.illegalArgument("the hits come to more than the " + (oneSearch() >> 20)
                    + " MB that one answer may hold on this heap. Ask for a smaller [size] or less of [_source].");
        }
    }
}
