package io.sluice.teststore.fault;

import io.sluice.teststore.protocol.S3Error;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What happens to one request.
 *
 * @param error for {@link Mishap#ERROR}, the reply if it is not the usual one
 * @param lateBy for {@link Mishap#LATE_WRITE}, how long after the connection closes the write lands
 * @param keptFraction for {@link Mishap#CUT_BODY}, how much of the body is sent
 * @param rulesReplaced completes when the rules that decided this are replaced
 */
public record Fate(
        Mishap mishap,
        @Nullable S3Error error,
        Set<Quirk> quirks,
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
        FLIPPED_BIT,
        LATE_WRITE,
        LOST_REPLY,
        CUT_BODY
    }
}
