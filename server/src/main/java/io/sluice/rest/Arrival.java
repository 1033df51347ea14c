package io.sluice.rest;

import io.sluice.cluster.ClusterAdmin;
import io.sluice.error.SluiceException;
import io.sluice.write.route.Age;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** When a request came, and what it may have waited through. Any thread may call it. */
public final class Arrival {
    /** A shorter wait in the socket cannot be told from a tick of the coarsest kernel's clock. */
    private static final long LEAST_SOCKET_MILLIS = 20;

    private static final long USUAL_TICK_MILLIS = 4;

    private final long readNanos = System.nanoTime();
    private final LongSupplier stoodMillis;
    private final LongSupplier silentMillis;
    private final BooleanSupplier clientLeft;

    /**
     * For a request whose headers have just been read.
     *
     * @param stoodMillis from {@link Standstills}
     * @param silentMillis how long ago its connection last received anything, or -1 if that is not known
     */
    Arrival(LongSupplier stoodMillis, LongSupplier silentMillis, BooleanSupplier clientLeft) {
        this.stoodMillis = stoodMillis;
        this.silentMillis = silentMillis;
        this.clientLeft = clientLeft;
    }

    static Arrival prompt() {
        return new Arrival(() -> 0, () -> 0, () -> false);
    }

    /** At most how long its network thread has stood still since the request came. */
    public long stoodMillis() {
        return stoodMillis.getAsLong();
    }

    /** Since its headers were read, or since the whole of it lay in the socket if that was earlier. */
    public Age age() {
        long silent = silentMillis.getAsLong();
        long sinceRead = sinceReadMillis();
        return silent - sinceRead > LEAST_SOCKET_MILLIS
                ? new Age(silent - USUAL_TICK_MILLIS, silent + USUAL_TICK_MILLIS)
                : new Age(sinceRead, sinceRead + 1);
    }

    public ClusterAdmin.Origin asOrigin() {
        // A node that has stood still may not have seen the client leave.
        return () -> !clientLeft.getAsBoolean() && stoodMillis() == 0;
    }

    private long sinceReadMillis() {
        return Duration.ofNanos(System.nanoTime() - readNanos).toMillis();
    }

    /** Throws a 503 if it may have stood for longer. Call it before the request changes anything. */
    public void requireWithin(Duration limit) {
        if (stoodMillis() > limit.toMillis())
            throw new SluiceException(
                    503,
                    "node_paused_exception",
                    "this node has stood still, and the request may have been waiting for it since then. It was not carried out.");
    }
}
