package io.sluice.index.reader;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.capacity.BusyTicker;
import java.io.IOException;
import java.time.Duration;
import org.apache.lucene.util.IOConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How to build what a shard's searches have lately used of its segments, so that a merged one has it before they see it. Thread-safe. */
final class Recipes {
    private static final Logger LOG = LoggerFactory.getLogger(Recipes.class);

    private static final int MOST = 2_048;
    private static final Duration KEPT_FOR = Duration.ofMinutes(10);

    private final BusyTicker searching = new BusyTicker(System::nanoTime);
    private final Cache<Object, IOConsumer<LiveSegment>> recent = Caffeine.newBuilder()
            .maximumSize(MOST)
            .ticker(searching)
            .expireAfterAccess(KEPT_FOR)
            .executor(Runnable::run)
            .build();

    void note(Object key, IOConsumer<LiveSegment> build) {
        searching.onUse();
        if (recent.getIfPresent(key) == null) recent.put(key, build);
    }

    /** A search builds whatever is missing, so no failure here holds the merge back. */
    void applyTo(LiveSegment merged) {
        for (IOConsumer<LiveSegment> build : recent.asMap().values()) {
            try {
                build.accept(merged);
            } catch (IOException | RuntimeException e) {
                LOG.debug("cannot prepare {}", merged, e);
            }
        }
    }
}
