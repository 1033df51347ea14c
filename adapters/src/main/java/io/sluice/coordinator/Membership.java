package io.sluice.coordinator;

import io.sluice.cluster.Election;
import io.sluice.cluster.Registration;
import io.sluice.error.Failures;
import io.sluice.security.Security;
import io.sluice.transport.FailureTimers;
import io.sluice.transport.HostAndPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this node registered and in the election, whatever happens to the coordinator. Any thread may call it. */
public final class Membership implements Election, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
    private static final long CHECK_EVERY_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long FIRST_CONTACT_NANOS = TimeUnit.SECONDS.toNanos(3);
    /** Long enough for the session of a holder that died to expire. */
    private static final long NAME_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(FailureTimers.STANDARD.dropped());
    /** Hundreds of busy nodes take several seconds to register again, each with a handshake. */
    private static final long REFILL_NANOS = TimeUnit.SECONDS.toNanos(15);

    private final String connectString;
    private final @Nullable Security security;
    private final String cluster;
    private final Registration self;
    private final BooleanSupplier followsAnother;
    private final Runnable onChange;
    private final Thread thread =
            Thread.ofPlatform().name("membership").daemon().unstarted(this::run);
    private final Semaphore wakeUps = new Semaphore(0);
    private final CompletableFuture<Void> started = new CompletableFuture<>();
    private final CompletableFuture<String> expulsion = new CompletableFuture<>();
    private volatile @Nullable Session session;
    private volatile boolean yielding;
    private final AtomicBoolean evicting = new AtomicBoolean();
    private volatile boolean closed;
    private volatile long refilledAtNanos = System.nanoTime();

    // Only the thread uses these.
    private boolean everJoined;
    private @Nullable Registration rival;
    private long rivalSinceNanos;
    private boolean outvoted;
    private long outvotedSinceNanos;
    private boolean mixUpReported;
    private long checkedAtNanos;
    private long disconnectedAtNanos;

    /**
     * The listener runs when {@link #leads} or {@link #registered} may have changed, and must not block.
     *
     * @param followsAnother whether another node is at work as the controller
     */
    public Membership(
            String connectString,
            @Nullable Security security,
            String cluster,
            Registration self,
            BooleanSupplier followsAnother,
            Runnable onChange) {
        for (String address : connectString.split(",", -1)) HostAndPort.parse(address);
        this.connectString = connectString;
        this.security = security;
        this.cluster = cluster;
        this.self = self;
        this.followsAnother = followsAnother;
        this.onChange = onChange;
    }

    /**
     * Returns once this node is registered, or after a few seconds if the coordinator cannot be reached; it keeps trying.
     *
     * @throws IllegalStateException if a live node has this one's name, or the live nodes use another bucket
     */
    public void start() {
        session = open();
        thread.start();
        try {
            started.join();
        } catch (CompletionException e) {
            close();
            throw new IllegalStateException(Failures.unwrap(e).getMessage());
        }
    }

    @Override
    public boolean leads() {
        Session current = session;
        return !yielding && current != null && current.leads();
    }

    @Override
    public @Nullable Map<String, Registration> registered() {
        Session current = session;
        return yielding || current == null ? null : current.registered();
    }

    /** All that a node knows of an outage is that it had to wait for the coordinator, or to register again. */
    @Override
    public boolean isRefilling() {
        return System.nanoTime() - refilledAtNanos < 0;
    }

    /** Completes, with the reason, if what {@link #start} would throw for comes to light only after it has returned. */
    public CompletableFuture<String> expulsion() {
        return expulsion.copy();
    }

    /** Lets every other node go first in the election. */
    public void giveWay() {
        yielding = true;
        wakeUps.release();
    }

    /** Removes the nodes at the front of the election that refuse connections. One that is alive after all registers again. */
    public void evictDeadLeaders() {
        evicting.set(true);
        wakeUps.release();
    }

    /** Ends the session, which removes this node's entries at once. */
    @Override
    public void close() {
        closed = true;
        wakeUps.release();
        try {
            if (thread.isAlive()) thread.join(Duration.ofSeconds(1));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private Session open() {
        return new Session(connectString, security, self, () -> {
            wakeUps.release();
            onChange.run();
        });
    }

    private void run() {
        long startedAtNanos = System.nanoTime();
        Session current = Objects.requireNonNull(session);
        while (!closed) {
            if (!tend(current)) {
                LOG.warn("lost the session with the coordinator; opening another");
                current.close();
                current = open();
                disconnectedAtNanos = System.nanoTime();
                session = current;
            }
            if (rival == null
                    && !outvoted
                    && System.nanoTime() - startedAtNanos > FIRST_CONTACT_NANOS
                    && started.complete(null)) {
                LOG.warn("no answer from the coordinator at {} yet; still trying", connectString);
            }
            awaitWakeUp();
        }
        current.close();
    }

    /** Returns whether the session is still of use. */
    private boolean tend(Session current) {
        if (current.isLost()) return false;
        if (!current.isConnected()) {
            rival = null;
            outvoted = false;
            disconnectedAtNanos = System.nanoTime();
            return true;
        }
        try {
            if (!current.hasJoined()) {
                if (!letsControllerGoFirst()) join(current);
            } else if (yielding) {
                current.requeue();
                settle();
            } else if (evicting.getAndSet(false)) {
                current.evictLeadersWhile(Membership::refuses);
            } else if (System.nanoTime() - checkedAtNanos > CHECK_EVERY_NANOS) {
                checkedAtNanos = System.nanoTime();
                if (!current.entriesAreIntact() || current.clusterOutvoting(cluster, false) != null) return false;
            }
            current.watchNodesWhileLeading();
        } catch (Exception e) {
            LOG.info("a call to the coordinator failed: {}", e.toString());
        }
        return true;
    }

    /**
     * After an outage the first to register is elected. The present controller has its connections and its plan, and any other
     * would need seconds to get them.
     */
    private boolean letsControllerGoFirst() {
        return everJoined
                && System.nanoTime() - disconnectedAtNanos < Session.TIMEOUT.toNanos()
                && followsAnother.getAsBoolean();
    }

    private void join(Session current) throws Exception {
        if (started.isDone()) refilledAtNanos = System.nanoTime() + REFILL_NANOS;
        String other = current.clusterOutvoting(cluster, !everJoined);
        if (other != null) {
            onOutvotedBy(other);
            return;
        }
        outvoted = false;
        Registration holder = current.join(this::mayDisplace);
        if (holder == null) {
            LOG.info("registered with the coordinator as [{}]", self.name());
            everJoined = true;
            rival = null;
            settle();
            started.complete(null);
        } else if (!holder.equals(rival)) {
            rival = holder;
            rivalSinceNanos = System.nanoTime();
        } else if (System.nanoTime() - rivalSinceNanos > NAME_WAIT_NANOS) {
            String problem = "the name [" + self.name() + "] belongs to a live node at " + holder.transportAddress()
                    + ". Give each node its own --name.";
            expel(problem);
        }
    }

    /** The others may be dead, and their claims about to expire. */
    private void onOutvotedBy(String other) {
        if (!outvoted) outvotedSinceNanos = System.nanoTime();
        outvoted = true;
        if (mixUpReported || System.nanoTime() - outvotedSinceNanos < NAME_WAIT_NANOS) return;
        mixUpReported = true;
        String problem = ClusterClaims.mixUp(other, "holds cluster " + cluster);
        // A member that strangers outnumber has done nothing wrong, and goes on serving.
        if (everJoined) LOG.error(problem);
        else expel(problem);
    }

    /** The process takes seconds to stop, and must not register or be elected meanwhile. */
    private void expel(String problem) {
        closed = true;
        if (!started.completeExceptionally(new IllegalStateException(problem))) expulsion.complete(problem);
    }

    private void settle() {
        checkedAtNanos = System.nanoTime();
        yielding = false;
        onChange.run();
    }

    /** A node that has had its name and lost it does not take it back, or two could do so in turn for ever. */
    private boolean mayDisplace(Registration holder) {
        if (holder.incarnation() == self.incarnation()) return true;
        if (everJoined) return false;
        return holder.transportAddress().equals(self.transportAddress()) || (!holder.equals(rival) && refuses(holder));
    }

    private static boolean refuses(Registration holder) {
        HostAndPort address = HostAndPort.parse(holder.transportAddress());
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(address.host(), address.port()), 1000);
            // A live node waits for the caller to speak. A proxy in front of a dead one accepts, and then hangs up.
            socket.setSoTimeout(100);
            return socket.getInputStream().read() < 0;
        } catch (IOException e) {
            return e instanceof SocketException;
        }
    }

    private void awaitWakeUp() {
        try {
            if (wakeUps.tryAcquire(500, TimeUnit.MILLISECONDS)) wakeUps.drainPermits();
        } catch (InterruptedException e) {
            closed = true;
        }
    }
}
