package io.sluice.replication.follow;

import io.sluice.format.Head;
import io.sluice.runtime.Fibers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Decodes heads for a follower. One of thousands of shards takes a worker, and is kept for a while, since the hints and proofs of an idle
 * writer bring the same bytes again and again. For fibers only.
 */
final class DecodedHeads {
    /** About 300 shards. */
    private static final int LARGE_BYTES = 32 << 10;

    /** One for each writer of a group. */
    private static final int MOST_KEPT = 4;

    private static final long KEPT_MILLIS = 5_000;

    private record Kept(byte[] bytes, Head head, long usedAt) {}

    private final Fibers fibers;
    private final List<Kept> kept = new ArrayList<>();

    DecodedHeads(Fibers fibers) {
        this.fibers = fibers;
    }

    Head decode(byte[] bytes) {
        if (bytes.length < LARGE_BYTES) return Head.decode(bytes);
        Head head = kept.stream()
                .filter(known -> Arrays.equals(known.bytes(), bytes))
                .map(Kept::head)
                .findAny()
                .orElseGet(() -> fibers.call(() -> Head.decode(bytes)));
        kept.removeIf(known -> known.head().writer().equals(head.writer()));
        if (kept.size() == MOST_KEPT) kept.removeFirst();
        kept.add(new Kept(bytes, head, fibers.millis()));
        return head;
    }

    void tidy() {
        kept.removeIf(known -> fibers.millis() - known.usedAt() > KEPT_MILLIS);
    }
}
