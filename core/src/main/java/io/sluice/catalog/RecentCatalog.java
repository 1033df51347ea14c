package io.sluice.catalog;

import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.id.Token;
import io.sluice.runtime.SafetyTimes;
import io.sluice.shard.Freshness;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides when a request may go by this node's cached catalog, and reads the latest one when it may not. Any thread may call it. */
public final class RecentCatalog {
    private static final long REFRESH_TIMEOUT_MILLIS = 5_000;

    private final CatalogService catalogs;
    private final boolean readsOnce;
    private @Nullable CompletableFuture<Catalog> onlyRead;
    private @Nullable CompletableFuture<Catalog> onlyRenewal;

    public RecentCatalog(CatalogService catalogs) {
        this(catalogs, false);
    }

    private RecentCatalog(CatalogService catalogs, boolean readsOnce) {
        this.catalogs = catalogs;
        this.readsOnce = readsOnce;
    }

    /** One whose look-ups all share one read. */
    public RecentCatalog readingOnce() {
        return new RecentCatalog(catalogs, true);
    }

    /** For how long the cached catalog may have lacked a change that was acknowledged. Call it before using that catalog. */
    public Freshness lag() {
        Freshness lastRead = catalogs.freshness();
        return needsNoRead() ? () -> 0 : lastRead;
    }

    /** Asks the cached catalog if it is recent, and else, or if the answer is a 404, the latest one. */
    public <T> CompletableFuture<T> lookUp(Function<Catalog, T> question, Duration maxStaleness) {
        return lookUp(question, maxStaleness, read -> read.thenApply(question));
    }

    /** The same, for a question that is too much work for the thread that reads. {@code askLatest} puts it to a read's result. */
    public <T> CompletableFuture<T> lookUp(
            Function<Catalog, T> question,
            Duration maxStaleness,
            Function<CompletableFuture<Catalog>, CompletableFuture<T>> askLatest) {
        long acceptedAgeMillis = maxStaleness.toMillis() > Freshness.LIMIT_MILLIS ? maxStaleness.toMillis() : 0;
        long maxAgeMillis = Math.max(SafetyTimes.CATALOG_MAX_AGE, acceptedAgeMillis);
        if (catalogs.freshness().ageMillis() > maxAgeMillis && catalogs.unansweredMillis() >= REFRESH_TIMEOUT_MILLIS)
            return CompletableFuture.failedFuture(unreadable("it does not answer"));
        if (isRecent(acceptedAgeMillis)) return askCached(question, askLatest);
        if (catalogs.leaseMillis() == 0) return askLatest.apply(latest());
        return askLatest
                .apply(readsOnce ? onlyRenewal() : renewal())
                .exceptionallyCompose(failure ->
                        isMissing(failure) ? askLatest.apply(latest()) : CompletableFuture.failedFuture(failure));
    }

    /** For a scroll or point in time. It outlasts an outage of the store for as long as this node would hear of a change. */
    public <T> CompletableFuture<T> lookUpAtAnyAge(Function<Catalog, T> question) {
        return catalogs.hearsOfChanges()
                ? askCached(question, read -> read.thenApply(question))
                : lookUp(question, Duration.ZERO);
    }

    private <T> CompletableFuture<T> askCached(
            Function<Catalog, T> question, Function<CompletableFuture<Catalog>, CompletableFuture<T>> askLatest) {
        try {
            return CompletableFuture.completedFuture(question.apply(catalogs.current()));
        } catch (SluiceException e) {
            return isMissing(e) ? askLatest.apply(latest()) : CompletableFuture.failedFuture(e);
        }
    }

    private static boolean isMissing(Throwable failure) {
        return Failures.unwrap(failure) instanceof SluiceException known && known.status() == 404;
    }

    /** Whether the cached catalog is good for any request. */
    public boolean needsNoRead() {
        return isRecent(0);
    }

    private boolean isRecent(long acceptedAgeMillis) {
        boolean told = catalogs.hearsOfChanges();
        long leaseMillis = Math.max(catalogs.leaseMillis(), acceptedAgeMillis);
        long ageMillis = catalogs.freshness().ageMillis();
        boolean recent =
                told ? ageMillis <= Math.max(SafetyTimes.CATALOG_MAX_AGE, acceptedAgeMillis) : ageMillis < leaseMillis;
        if (recent && acceptedAgeMillis == 0) catalogs.renewAhead();
        return recent;
    }

    /** The catalog that this node has, however old. */
    public Catalog cached() {
        return catalogs.current();
    }

    /** Completes once no name can lead to an older place than it did for the token's maker, or with a 503. */
    public CompletableFuture<Catalog> covering(Token token) {
        boolean mayLackFence = Region.mayLackFence(catalogs);
        Catalog known = cached();
        return Region.namesFollower(token, known, mayLackFence)
                ? latest().thenCompose(read -> covering(token, read))
                : covering(token, known);
    }

    private CompletableFuture<Catalog> covering(Token token, Catalog known) {
        if (Region.isLeaders(token, known))
            return catalogs.coverLeader(token.catalogVersion()).thenApply(_ -> cached());
        return known.version() >= token.catalogVersion() ? CompletableFuture.completedFuture(known) : latest();
    }

    /** The catalog as it is now, or a 503. */
    public CompletableFuture<Catalog> latest() {
        return readsOnce ? onlyRead() : read();
    }

    private synchronized CompletableFuture<Catalog> onlyRead() {
        if (onlyRead == null) onlyRead = read();
        return onlyRead;
    }

    private synchronized CompletableFuture<Catalog> onlyRenewal() {
        if (onlyRenewal == null) onlyRenewal = renewal();
        return onlyRenewal;
    }

    private CompletableFuture<Catalog> read() {
        return inTime(catalogs.refresh());
    }

    private CompletableFuture<Catalog> renewal() {
        return inTime(catalogs.renew(this::needsNoRead));
    }

    private static CompletableFuture<Catalog> inTime(CompletableFuture<Catalog> read) {
        // The read is shared, so the timeout goes on a copy.
        return read.copy()
                .orTimeout(REFRESH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .exceptionally(failure -> {
                    Throwable cause = Failures.unwrap(failure);
                    throw unreadable(cause instanceof TimeoutException ? "it does not answer" : cause.getMessage());
                });
    }

    private static SluiceException unreadable(@Nullable String why) {
        return new SluiceException(
                503,
                "cluster_block_exception",
                "this node cannot read the catalog of indices from the blob store, and nothing was done: " + why);
    }
}
