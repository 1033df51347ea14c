package io.sluice.write;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks one at a time, in order. It has at most one task in any pool, and goes to the back after each, so queues
 * that share a pool take turns however long each of them is. Its callers bound it.
 */
final class SerialQueue {
    private final Queue<Task> tasks = new ArrayDeque<>();

    private record Task(Executor pool, Runnable work) {}

    void submit(Executor pool, Runnable work) {
        Task task = new Task(pool, work);
        synchronized (this) {
            tasks.add(task);
            if (tasks.size() > 1) return;
        }
        start(task);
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
        tasks.remove();
        return tasks.peek();
    }
}
