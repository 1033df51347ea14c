package io.sluice.control;

import io.sluice.cluster.ClusterAdmin;
import java.util.function.LongSupplier;

/** A request that has just come, and whose client waits until it is told to leave. */
public final class FakeOrigin implements ClusterAdmin.Origin {
    private final LongSupplier millis;
    private final long cameAtMillis;
    private volatile boolean awaited = true;

    FakeOrigin(LongSupplier millis) {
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
    public long leastAgeMillis() {
        return millis.getAsLong() - cameAtMillis;
    }

    @Override
    public long mostAgeMillis() {
        return leastAgeMillis();
    }
}
