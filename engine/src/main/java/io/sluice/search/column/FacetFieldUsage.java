package io.sluice.search.column;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.capacity.BusyTicker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** How often facets have lately asked for each field. These are what a new segment's rows hold. Any thread may call it. */
final class FacetFieldUsage {
    private static final int MOST_FIELDS = 1_024;

    private record Use(String field, long times) {}

    private final BusyTicker searching = new BusyTicker(System::nanoTime);
    private final Cache<ColumnKey, LongAdder> uses = Caffeine.newBuilder()
            .maximumSize(MOST_FIELDS)
            .expireAfterAccess(Duration.ofMinutes(10))
            .ticker(searching)
            .executor(Runnable::run)
            .build();

    void note(ColumnKey field) {
        LongAdder known = ColumnCache.notesThisUse() ? null : uses.policy().getIfPresentQuietly(field);
        if (known == null) {
            searching.onUse();
            known = uses.get(field, _ -> new LongAdder());
        }
        known.increment();
    }

    /** In a new list. */
    List<String> mostUsedFirst(String index) {
        List<Use> found = new ArrayList<>();
        for (Map.Entry<ColumnKey, LongAdder> used : uses.asMap().entrySet()) {
            if (used.getKey().index().equals(index))
                found.add(new Use(used.getKey().field(), used.getValue().sum()));
        }
        found.sort(Comparator.comparingLong(Use::times).reversed());
        return new ArrayList<>(found.stream().map(Use::field).toList());
    }
}
