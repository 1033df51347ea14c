package io.sluice.teststore.fault;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * What happens to one request.
 *
 * @param lateBy for {@link Mishap#LATE_WRITE}, how long after the connection closes the write lands
 * @param keptFraction for {@link Mishap#CUT_BODY}, how much of the body is sent
 * @param rulesReplaced completes when the rules that decided this are replaced
 */
public record Fate(
        Mishap mishap,
        boolean held,
        Duration latency,
        Duration lateBy,
        double keptFraction,
        Duration listDelay,
        LongSupplier bytesPerSecond,
        CompletableFuture<?> rulesReplaced) {
    public enum Mishap {
        NONE,
        REFUSED,
        BLACKHOLED,
        THROTTLED,
        ERROR,
        LATE_WRITE,
        LOST_REPLY,
        CUT_BODY
    }
}
