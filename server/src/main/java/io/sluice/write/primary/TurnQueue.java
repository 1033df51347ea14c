package io.sluice.write.primary;

import io.sluice.runtime.Clock;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Starts tasks oldest first, a limited number at a time. It never has more than that in any pool, and goes to the back after
 * each, so queues that share a pool take turns however long each of them is. Its callers bound it.
 */
final class TurnQueue {
    private final Queue<Task> waiting =
            new PriorityQueue<>(Comparator.comparingLong(Task::bornMillis).thenComparingLong(Task::number));
    private final SequencedSet<Task> byArrival = new LinkedHashSet<>();
    private final Clock clock;
    private long submitted;
    private int freeSlots;

    private record Task(Executor pool, Runnable work, long queuedMillis, long bornMillis, long number) {}

    TurnQueue(Clock clock, int slots) {
        this.clock = clock;
        freeSlots = slots;
    }

    void submit(Executor pool, Runnable work) {
        submit(pool, Duration.ZERO, work);
    }

    /** For a task that has already waited this long elsewhere. */
    void submit(Executor pool, Duration waited, Runnable work) {
        Task task;
        synchronized (this) {
            long now = clock.millis();
            task = new Task(pool, work, now, now - waited.toMillis(), submitted++);
            if (freeSlots == 0) {
                waiting.add(task);
                byArrival.add(task);
                return;
            }
            freeSlots--;
        }
        start(task);
    }

    /** The longest that a task now in line has waited here, or zero if none waits. */
    synchronized Duration delay() {
        if (byArrival.isEmpty()) return Duration.ZERO;
        return Duration.ofMillis(clock.millis() - byArrival.getFirst().queuedMillis());
    }

    private void start(Task task) {
        task.pool().execute(() -> {
            try {
                task.work().run();
            } finally {
                Task next = finish();
                if (next != null) start(next);
            }
        });
    }

    private synchronized @Nullable Task finish() {
        Task next = waiting.poll();
        if (next == null) freeSlots++;
        else byArrival.remove(next);
        return next;
    }
}
