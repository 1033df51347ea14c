package io.sluice.index.folder;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Adds up a folder's files as they grow and go, without asking the disk. It is thread-safe. */
final class FileSizes {
    private final Map<String, Long> byName = new ConcurrentHashMap<>();
    private final AtomicLong total = new AtomicLong();
    private volatile Runnable listener = () -> {};

    void watch(Runnable onChange) {
        listener = onChange;
    }

    void add(String name, long bytes) {
        byName.merge(name, bytes, Long::sum);
        change(bytes);
    }

    void set(String name, long bytes) {
        Long before = bytes == 0 ? byName.remove(name) : byName.put(name, bytes);
        change(bytes - (before == null ? 0 : before));
    }

    private void change(long bytes) {
        if (bytes == 0) return;
        total.addAndGet(bytes);
        listener.run();
    }

    long total() {
        return total.get();
    }
}
