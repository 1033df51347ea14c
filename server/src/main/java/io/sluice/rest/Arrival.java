package io.sluice.rest;

import io.sluice.cluster.ClusterAdmin;
import io.sluice.error.SluiceException;
import io.sluice.http.Sockets;
import io.sluice.load.Admission;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Moment;
import io.sluice.write.route.RequestAge;
import io.sluice.write.route.WriteRouter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** When a request came, and what it may have waited through. Any thread may call it. */
public final class Arrival {
    /** A shorter wait in the socket cannot be told from a tick of the coarsest kernel's clock. */
    private static final long LEAST_SOCKET_MILLIS = 2 * Sockets.COARSEST_TICK_MILLIS;

    private static final long USUAL_TICK_MILLIS = 4;

    /** A script may send a change and not wait for the answer. */
    private static final long UNAWAITED_MILLIS = 1_000;

    private final ArrivalTrace trace;
    private final long longestWaitMillis;
    private final CompletableFuture<Void> lastCall = new CompletableFuture<>();
    private final double patience =
            Admission.patience(ThreadLocalRandom.current().nextDouble());

    /** Since its last byte reached this machine, at most. */
    private volatile LongSupplier spentMillis = this::sinceReadMillis;

    /** How long before the reading of its headers the connection last received anything. Null if the kernel has not told. */
    private volatile @Nullable Long socketMillis;

    private volatile boolean repeatable = true;

    Arrival(ArrivalTrace trace) {
        this(trace, Long.MAX_VALUE);
    }

    /** @param longestWaitMillis as {@link SocketSweeps} gives it */
    Arrival(ArrivalTrace trace, long longestWaitMillis) {
        this.longestWaitMillis = longestWaitMillis;
        this.trace = trace;
    }

    static Arrival prompt() {
        return new Arrival(ArrivalTrace.NONE);
    }

    /** See {@link Admission}. All searches of one request share it, so that a page gets all its parts or none. */
    public double patience() {
        return patience;
    }

    /** Its last byte has been read. Its time runs from then, since a large body may take minutes to come. */
    void onWhole() {
        Moment read = Moment.now(Clock.SYSTEM);
        long silent = trace.silentMillis();
        if (silent >= 0) socketMillis = silent - trace.sinceRead().leastMillis();
        long known = Math.max(Math.max(stoodMillis(), trace.sinceWholeMillis()), silent);
        // A closed socket no longer tells, and a neglected one tells only of what came last.
        boolean doubtful = (silent < 0 || trace.unreadMillis() > LoopStalls.LEAST_MILLIS) && trace.isClosing();
        long waited = doubtful ? Math.max(known, sinceReadMillis() + trace.unreadMillis()) : known;
        // A suspension may show both on the wall clock and as a freeze.
        spentMillis =
                () -> Math.max(waited + read.ageMillis(), trace.frozenMillis() + Clock.SYSTEM.millis() - read.millis());
    }

    /** If so, its {@link #age} is right only once whatever lay behind it in its socket has been read too. */
    boolean seemsToHaveWaited() {
        Long told = socketMillis;
        return trace.unreadMillis() > 0 || (told != null && told > LEAST_SOCKET_MILLIS);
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
            return spent > UNAWAITED_MILLIS && trace.isClosing() ? 0 : limit - spent;
        };
    }

    /** At most how long its network thread has stood still since the request came. */
    public long stoodMillis() {
        return Math.max(trace.stoodMillis(), trace.frozenMillis());
    }

    /** If its node stops under it, it must get no status that clients retry by themselves. */
    public void forbidRepeating() {
        repeatable = false;
    }

    /** Completes shortly before its node stops under it, so that its handler can still say what became of it. */
    public CompletableFuture<Void> lastCall() {
        return lastCall;
    }

    boolean isRepeatable() {
        return repeatable;
    }

    /**
     * Since its headers were read, or since the whole of it lay in the socket if that was earlier. The kernel dates only a connection's
     * last byte. Where that may have come later than the request, the request may be as old as the network thread's last sign of life.
     */
    public RequestAge age() {
        Long told = socketMillis;
        boolean waited = told != null && told > LEAST_SOCKET_MILLIS;
        long least = told != null && waited ? told - USUAL_TICK_MILLIS : 0;
        long most = told != null && told > 0 ? told + Sockets.COARSEST_TICK_MILLIS : 0;
        long neglected = Math.max(trace.unreadMillis(), most + trace.unseenMillis());
        if (trace.sharesSocket()) most = neglected;
        else if (told == null || trace.mayHaveBeenHeldBack())
            most = Math.max(most, Math.min(neglected, Math.min(trace.sendableMillis(), longestWaitMillis)));
        RequestAge sinceRead = trace.sinceRead();
        return new RequestAge(sinceRead.leastMillis() + least, sinceRead.mostMillis() + most + trace.frozenMillis());
    }

    public ClusterAdmin.Origin asOrigin() {
        return this::isSurelyAwaited;
    }

    public boolean isSurelyAwaited() {
        // A node that has stood still may not have seen the client leave.
        return !trace.isClosing() && stoodMillis() == 0;
    }

    private long sinceReadMillis() {
        return trace.sinceRead().mostMillis();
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
