package io.sluice.capacity;

import com.github.benmanes.caffeine.cache.Ticker;
import java.time.Duration;

/**
 * A cache's clock that stands still while nobody uses the cache. So entries expire when searches have turned to others, and not
 * over a quiet night. Any thread may call it.
 */
public final class BusyTicker implements Ticker {
    private static final long STEP_NANOS = Duration.ofSeconds(1).toNanos();

    private final Ticker real;
    private volatile long steppedNanos;
    private volatile long busyNanos;

    public BusyTicker(Ticker real) {
        this.real = real;
        this.steppedNanos = real.read();
    }

    public void onUse() {
        long now = real.read();
        if (now - steppedNanos >= STEP_NANOS) step(now);
    }

    private synchronized void step(long now) {
        if (now - steppedNanos < STEP_NANOS) return;
        steppedNanos = now;
        busyNanos += STEP_NANOS;
    }

    @Override
    public long read() {
        return busyNanos;
    }
}
