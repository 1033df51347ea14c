package io.sluice.rest;

import io.sluice.cluster.ClusterAdmin;
import io.sluice.error.SluiceException;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Moment;
import io.sluice.write.route.Age;
import io.sluice.write.route.WriteRouter;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** When a request came, and what it may have waited through. Any thread may call it. */
public final class Arrival {
    /** A shorter wait in the socket cannot be told from a tick of the coarsest kernel's clock. */
    private static final long LEAST_SOCKET_MILLIS = 20;

    private static final long USUAL_TICK_MILLIS = 4;

    /** A script may send a change and not wait for the answer. */
    private static final long UNAWAITED_MILLIS = 1_000;

    private final long readNanos = System.nanoTime();
    private final LongSupplier stoodMillis;
    private final LongSupplier silentMillis;
    private final BooleanSupplier clientLeft;

    /** Since its last byte reached this machine, at most. */
    private volatile LongSupplier spentMillis = this::sinceReadMillis;

    private volatile boolean repeatable = true;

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

    /** Its last byte has been read. Its time runs from then, since a large body may take minutes to come. */
    void onWhole() {
        Moment read = Moment.now(Clock.SYSTEM);
        long silent = silentMillis.getAsLong();
        // A closed socket no longer tells.
        long waited = Math.max(stoodMillis(), silent < 0 && clientLeft.getAsBoolean() ? sinceReadMillis() : silent);
        spentMillis = () -> waited + read.ageMillis();
    }

    /** The same instant, whenever it is asked for. */
    public Deadline deadline() {
        return () -> WriteRouter.MAX_WAIT.toMillis() - spentMillis.getAsLong();
    }

    /** An earlier one, for a change that is dropped once its client has left or has been told of a timeout. A negative timeout is none. */
    public Deadline deadlineWhileAwaited(Duration timeout) {
        return whileAwaitedFor(
                timeout.isNegative() || timeout.compareTo(WriteRouter.MAX_WAIT) > 0 ? WriteRouter.MAX_WAIT : timeout);
    }

    /** The same for a request that keeps trying for as long as its client has asked, if that is longer than usual. */
    public Deadline deadlineOfTries(Duration patience) {
        return whileAwaitedFor(patience.compareTo(WriteRouter.MAX_WAIT) > 0 ? patience : WriteRouter.MAX_WAIT);
    }

    private Deadline whileAwaitedFor(Duration time) {
        long limit = time.toMillis();
        return () -> {
            long spent = spentMillis.getAsLong();
            return spent > UNAWAITED_MILLIS && clientLeft.getAsBoolean() ? 0 : limit - spent;
        };
    }

    /** At most how long its network thread has stood still since the request came. */
    public long stoodMillis() {
        return stoodMillis.getAsLong();
    }

    /** If its node stops under it, it must get no status that clients retry by themselves. */
    public void forbidRepeating() {
        repeatable = false;
    }

    boolean isRepeatable() {
        return repeatable;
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
        return this::isSurelyAwaited;
    }

    public boolean isSurelyAwaited() {
        // A node that has stood still may not have seen the client leave.
        return !clientLeft.getAsBoolean() && stoodMillis() == 0;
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
