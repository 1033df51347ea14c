package io.sluice.search.lucene;

/** Counts memory that one step of a search takes bit by bit, and that is free or counted otherwise once the step ends. */
final class GrowingHold {
    private static final int STEP_BYTES = 64 << 10;

    private final CancellationCheck cancellation;
    private long bytes;
    private long heldBytes;

    GrowingHold(CancellationCheck cancellation) {
        this.cancellation = cancellation;
    }

    long bytes() {
        return bytes;
    }

    /** Throws if the node has no room, or the search is over. */
    void add(long more) {
        bytes += more;
        if (bytes - heldBytes < STEP_BYTES) return;
        cancellation.check();
        cancellation.holdBriefly(bytes);
        heldBytes = bytes;
    }
}
