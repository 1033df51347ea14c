package io.sluice.rest.search;

import io.sluice.capacity.Cancellable;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexResolver;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the operator's default for {@code max_staleness} only to searches that would be refused without it. So it can be set long before
 * an outage, and a stale copy or alias still gives way to a fresh one.
 */
final class StaleFallback {
    /** A sound store gives the catalog well within this. */
    private static final long CATALOG_PATIENCE_MILLIS = 500;

    private final IndexResolver resolver;
    private final Supplier<@Nullable Duration> limit;
    private CompletableFuture<Boolean> reading = CompletableFuture.completedFuture(true);

    /** So that only the first searches of an outage wait to find that out. */
    private volatile boolean catalogIsLate;

    StaleFallback(IndexResolver resolver, Supplier<@Nullable Duration> limit) {
        this.resolver = resolver;
        this.limit = limit;
    }

    @Nullable
    Duration limit() {
        return limit.get();
    }

    <T> CompletableFuture<T> either(Supplier<CompletableFuture<T>> fresh, Supplier<CompletableFuture<T>> stale) {
        return Cancellable.then(
                hasFreshCatalog(),
                has -> has
                        ? Cancellable.recover(
                                fresh.get(),
                                failure -> isRefusal(failure) ? stale.get() : CompletableFuture.failedFuture(failure))
                        : stale.get());
    }

    private CompletableFuture<Boolean> hasFreshCatalog() {
        if (resolver.needsNoRead()) {
            if (catalogIsLate) catalogIsLate = false;
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<Boolean> inTime = read();
        return catalogIsLate ? CompletableFuture.completedFuture(false) : inTime.copy();
    }

    /** One at a time, however many searches ask. */
    private synchronized CompletableFuture<Boolean> read() {
        if (reading.isDone()) {
            reading = resolver.lookUp(catalog -> catalog)
                    .orTimeout(CATALOG_PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                    .handle((_, failure) -> {
                        catalogIsLate = failure != null;
                        return failure == null;
                    });
        }
        return reading;
    }

    static boolean isRefusal(Throwable failure) {
        return Failures.unwrap(failure) instanceof SluiceException refusal && refusal.status() == 503;
    }
}
