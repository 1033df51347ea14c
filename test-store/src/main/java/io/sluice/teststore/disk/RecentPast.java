package io.sluice.teststore.disk;

import java.time.Duration;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/** What each path held before its recent changes, for listings that are out of date on purpose. */
final class RecentPast {
    private record Replaced(long atNanos, String path, Optional<StoredObject> before) {}

    private final long retentionNanos;
    private final Deque<Replaced> newestFirst = new ConcurrentLinkedDeque<>();

    RecentPast(Duration retention) {
        retentionNanos = retention.toNanos();
    }

    /** Called by one thread, just before the path changes. */
    void add(String path, @Nullable StoredObject before) {
        long now = System.nanoTime();
        newestFirst.addFirst(new Replaced(now, path, Optional.ofNullable(before)));
        while (!newestFirst.isEmpty() && now - newestFirst.getLast().atNanos > retentionNanos) newestFirst.removeLast();
    }

    /** The paths under the prefix that changed within that time, each with what it held before. */
    NavigableMap<String, Optional<StoredObject>> before(Duration ago, String prefix) {
        NavigableMap<String, Optional<StoredObject>> past = new TreeMap<>(StoreContents.PATH_ORDER);
        if (ago.isZero()) return past;
        long cutoff = System.nanoTime() - ago.toNanos();
        for (Replaced replaced : newestFirst) {
            if (replaced.atNanos - cutoff < 0) break;
            if (replaced.path.startsWith(prefix)) past.put(replaced.path, replaced.before);
        }
        return past;
    }
}
