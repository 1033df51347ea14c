package io.sluice.security;

import com.nimbusds.jose.jwk.JWKSet;
import io.sluice.access.Refusals;
import io.sluice.error.SluiceException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An issuer's public keys. Whoever needs newer ones waits for the next fetch, so no token is refused by keys that are older than it
 * is, and strangers can cause only one fetch in each pause. Any thread may call it, and no call blocks.
 */
final class IssuerKeys {
    /** From the start of their fetch. A key that the issuer withdraws counts no longer. */
    static final Duration KEPT = Duration.ofMinutes(5);

    /** How long the keys that were fetched last go on counting while their address fails. */
    static final Duration OUTAGE_ENDURED = Duration.ofHours(1);

    /** Keys that are in use are fetched again so long before they end, so that no request waits for that. */
    private static final Duration AHEAD = Duration.ofMinutes(1);

    /** For so long after a fetch has failed, the address is taken to be failing still. */
    private static final Duration FAILURE_LASTS = Duration.ofSeconds(10);

    private static final Duration PAUSE = Duration.ofSeconds(1);

    private record Fetched(JWKSet keys, long begunMillis) {}

    private final Callable<JWKSet> source;
    private final LongSupplier clock;
    private @Nullable Fetched last;
    private @Nullable Long failedMillis;
    private long nextBeginsMillis;

    /** One that has not begun yet. */
    private @Nullable CompletableFuture<JWKSet> next;

    private CompletableFuture<JWKSet> begun = CompletableFuture.completedFuture(new JWKSet());

    IssuerKeys(Callable<JWKSet> source, LongSupplier clock) {
        this.source = source;
        this.clock = clock;
        nextBeginsMillis = clock.getAsLong();
    }

    /** Those that count now, or a 503. */
    synchronized CompletableFuture<JWKSet> current() {
        Fetched known = last;
        long now = clock.getAsLong();
        if (known == null || now - known.begunMillis() >= OUTAGE_ENDURED.toMillis()) return soonest();
        long age = now - known.begunMillis();
        if (age < KEPT.minus(AHEAD).toMillis()) return CompletableFuture.completedFuture(known.keys());
        CompletableFuture<JWKSet> coming = soonest();
        boolean isFailing = failedMillis != null && now - failedMillis < FAILURE_LASTS.toMillis();
        return age < KEPT.toMillis() || isFailing
                ? CompletableFuture.completedFuture(known.keys())
                : coming.exceptionally(_ -> known.keys());
    }

    private CompletableFuture<JWKSet> soonest() {
        return begun.isDone() ? fetchedAnew() : begun;
    }

    /** From a fetch that begins after this call, or a 503. */
    synchronized CompletableFuture<JWKSet> fetchedAnew() {
        if (next == null) {
            long waitMillis = Math.clamp(nextBeginsMillis - clock.getAsLong(), 0, PAUSE.toMillis());
            next = begun.handleAsync(
                    (_, _) -> fetch(),
                    CompletableFuture.delayedExecutor(waitMillis, TimeUnit.MILLISECONDS, Thread::startVirtualThread));
        }
        return next;
    }

    private JWKSet fetch() {
        long begunMillis = onBegin();
        try {
            return onFetched(new Fetched(source.call().toPublicJWKSet(), begunMillis));
        } catch (Exception e) {
            onFailure();
            throw new SluiceException(
                    503, Refusals.TYPE, "cannot fetch the keys of the tokens' issuer: " + e.getMessage());
        }
    }

    private synchronized long onBegin() {
        if (next != null) begun = next;
        next = null;
        long now = clock.getAsLong();
        nextBeginsMillis = now + PAUSE.toMillis();
        return now;
    }

    private synchronized JWKSet onFetched(Fetched fetched) {
        last = fetched;
        failedMillis = null;
        return fetched.keys();
    }

    private synchronized void onFailure() {
        failedMillis = clock.getAsLong();
    }
}
