package io.sluice.search.lucene;

import io.sluice.error.SluiceException;

/** The most that one search may take of a heap, in bytes, however much room the node has. */
public record SearchLimits(long heapBytes) {
    public static SearchLimits ofThisProcess() {
        return new SearchLimits(Runtime.getRuntime().maxMemory());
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
