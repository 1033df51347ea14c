package io.sluice.index.folder;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;

/** A sum whose parts each count for the same time. It is thread-safe. */
final class TimedBytes {
    private record Part(long untilNanos, long bytes) {}

    private final long lastsNanos;
    private final Deque<Part> parts = new ConcurrentLinkedDeque<>();
    private final AtomicLong sum = new AtomicLong();

    TimedBytes(long lastsNanos) {
        this.lastsNanos = lastsNanos;
    }

    void add(long bytes) {
        sum.addAndGet(bytes);
        parts.add(new Part(System.nanoTime() + lastsNanos, bytes));
    }

    long bytes() {
        for (Part first = parts.peek();
                first != null && first.untilNanos() - System.nanoTime() <= 0;
                first = parts.peek()) {
            if (parts.remove(first)) sum.addAndGet(-first.bytes());
        }
        return sum.get();
    }
}
