package io.sluice.blob;

import java.util.concurrent.atomic.AtomicLong;

/** What the requests of one job share, such as the stripes of a download or the parts of an upload. */
final class Transfer {
    /** Higher for a later one. */
    final long number;

    private final AtomicLong moved = new AtomicLong();

    Transfer(long number) {
        this.number = number;
    }

    /** Any thread may call it. */
    void onMoved(long bytes) {
        moved.addAndGet(bytes);
    }

    /** A running total. */
    long moved() {
        return moved.get();
    }
}
