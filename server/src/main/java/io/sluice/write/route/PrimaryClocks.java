package io.sluice.write.route;

import io.sluice.catalog.CatalogService;
import io.sluice.runtime.Scheduler;
import io.sluice.runtime.StoreClock;
import io.sluice.write.message.SendTime;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The clocks of the nodes that this one sends writes to, by which it dates its calls. See {@link SendTime}. Thread-safe.
 *
 * <p>A machine that was frozen dates its calls too early, so they are turned away. It must not then date them anew before it knows of the
 * freeze, which makes their requests older. So a clock that is unexpectedly far on is used only once the {@link StoreClock} has been read.
 */
final class PrimaryClocks {
    static final long NOISE_MILLIS = 1_000;

    /** A node that cannot reach the store can still pass writes on. */
    private static final long STORE_AWAITED_MILLIS = 10_000;

    private static final CompletableFuture<?> CHECKED = CompletableFuture.completedFuture(null);

    /**
     * @param aheadMillis by how much that node's wall clock is ahead of this one's monotonic clock, at least, by its last reply. This one's
     *     wall clock may be wrong or jump, so it is not used
     * @param checked completes when calls may be dated by it
     */
    record Reading(long aheadMillis, CompletableFuture<?> checked) {}

    private final CatalogService catalog;
    private final Scheduler scheduler;
    private final StoreClock store;
    private final Map<String, Reading> readings = new ConcurrentHashMap<>();

    PrimaryClocks(CatalogService catalog, Scheduler scheduler) {
        this.catalog = catalog;
        this.scheduler = scheduler;
        this.store = scheduler.wallReadings().store();
    }

    /** Null if it has never answered. */
    @Nullable
    Reading of(String node) {
        return readings.get(node);
    }

    void onReply(String node, long itsMillis) {
        long ahead = itsMillis - scheduler.millis();
        readings.compute(node, (_, last) -> {
            boolean isNews = last == null || ahead - last.aheadMillis() > NOISE_MILLIS;
            if (isNews && store.isOvertakenBy(itsMillis)) return new Reading(ahead, readStore());
            return new Reading(ahead, last == null ? CHECKED : last.checked());
        });
    }

    /** Any request would do. */
    private CompletableFuture<?> readStore() {
        return scheduler.completeOnTimeout(catalog.refresh().handle((_, _) -> true), false, STORE_AWAITED_MILLIS);
    }
}
