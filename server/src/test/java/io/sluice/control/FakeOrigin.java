package io.sluice.control;

import io.sluice.cluster.ClusterAdmin;
import java.util.function.LongSupplier;

/** A request that has just come, and whose client waits until it is told to leave. */
public final class FakeOrigin implements ClusterAdmin.Origin {
    private final LongSupplier millis;
    private final long cameAtMillis;
    private final long doubtMillis;
    private volatile boolean awaited = true;

    FakeOrigin(LongSupplier millis) {
        this(millis, 0);
    }

    /** It may have lain in its socket for so long. */
    FakeOrigin(LongSupplier millis, long doubtMillis) {
        this.doubtMillis = doubtMillis;
        this.millis = millis;
        this.cameAtMillis = millis.getAsLong();
    }

    public static ClusterAdmin.Origin patient() {
        return new FakeOrigin(() -> 0);
    }

    void leave() {
        awaited = false;
    }

    @Override
    public boolean isAwaited() {
        return awaited;
    }

    @Override
    public boolean isAbandoned() {
        return !awaited;
    }

    @Override
    public long readAtNanos() {
        return cameAtMillis * 1_000_000;
    }

    @Override
    public long leastAgeMillis() {
        return millis.getAsLong() - cameAtMillis;
    }

    @Override
    public long mostAgeMillis() {
        return leastAgeMillis() + doubtMillis;
    }
}
