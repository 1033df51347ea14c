package io.sluice.search.gather;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.sluice.cluster.ClusterView;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.search.message.ShardSearcher;
import io.sluice.transport.Transport;
import io.sluice.transport.UnreachableException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Every node that this one searches on, itself included, and the calls under way to them. Any thread may call it. */
public final class Peers {
    /** How often calls are checked. One sweep over them all is cheaper than a timer for each. */
    public static final Duration TICK = Duration.ofMillis(5);

    private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);

    /** A call to a silent node is noticed within this time plus {@link Peer#SILENCE_NANOS}. */
    private static final long PING_AFTER_NANOS = 20_000_000;

    /**
     * For one of a search's many calls, which a hedge rescues sooner. Hundreds of gatherers wait for a busy node at once, and
     * their pings could outnumber its searches.
     */
    private static final long PING_MANY_AFTER_NANOS = 500_000_000;

    private static final int CALLS_PER_EXTRA = 20;
    private static final int MAX_SAVED_EXTRAS = 50;

    /** Told how a call is going, at most once each, on the ticking thread. */
    interface Listener {
        void slow();

        void silent();

        void expired();
    }

    private final ClusterView cluster;
    private final Transport transport;
    private final LongSupplier nanos;
    private final Peer self;
    private final Ticker ticker;
    private final Counter extraCalls;
    private final ConcurrentMap<String, Peer> others = new ConcurrentHashMap<>();
    private final Set<Call> calls = ConcurrentHashMap.newKeySet();
    private final AtomicInteger credit = new AtomicInteger(CALLS_PER_EXTRA * MAX_SAVED_EXTRAS);

    /** The executor runs its tasks one {@link #TICK} later. */
    public Peers(
            ClusterView cluster, Transport transport, ShardSearcher local, Executor nextTick, LongSupplier nanos, MeterRegistry meters) {
        this.nanos = nanos;
        this.ticker = new Ticker(nextTick, this::checkCalls, () -> !calls.isEmpty());
        this.extraCalls = meters.counter("sluice.search.extra.calls");
        this.cluster = cluster;
        this.transport = transport;
        this.self = new Peer(cluster.localNode(), local, now());
        cluster.onChange(layout -> others.keySet().retainAll(layout.nodes().keySet()));
    }

    long now() {
        return nanos.getAsLong();
    }

    Peer get(String node) {
        if (node.equals(self.name)) return self;
        Peer known = others.get(node);
        return known != null
                ? known
                : others.computeIfAbsent(
                        node, _ -> new Peer(node, new RemoteSearcher(transport, node), now()));
    }

    public void release(String node, String leaseId) {
        get(node).searcher.release(leaseId);
    }

    /** Whether the budget for hedges and for retries after a 429 has room for one more call. */
    boolean takeExtraCall() {
        if (credit.getAndUpdate(left -> left >= CALLS_PER_EXTRA ? left - CALLS_PER_EXTRA : left) < CALLS_PER_EXTRA)
            return false;
        extraCalls.increment();
        return true;
    }

    /**
     * Follows a call until it ends.
     *
     * @param typical whether its duration says something about the node, which waiting for a token does not
     * @param pace that of its search's other calls, if it has many
     */
    void watch(
            Peer peer,
            CompletableFuture<?> reply,
            boolean wide,
            boolean typical,
            @Nullable Pace pace,
            long deadlineNanos,
            Listener listener) {
        if (credit.get() < CALLS_PER_EXTRA * MAX_SAVED_EXTRAS) credit.incrementAndGet();
        if (reply.isDone() && !reply.isCompletedExceptionally()) {
            if (pace != null) pace.answered(0);
            return;
        }
        Call call = new Call(peer, peer.slowNanos(wide), pace, deadlineNanos, listener);
        calls.add(call);
        ticker.wake();
        peer.callStarted();
        reply.whenComplete((_, failure) -> {
            calls.remove(call);
            peer.callEnded();
            long now = now();
            long took = now - call.startNanos;
            Throwable cause = failure == null ? null : Failures.unwrap(failure);
            if (pace != null) pace.answered(took);
            if (cause == null) peer.heard(now);
            if (cause instanceof UnreachableException) peer.unreachable(now);
            // A quick refusal must not make a busy node look fast, and a call that lost to its hedge was at least this
            // slow.
            if (cause instanceof SluiceException refusal && refusal.status() == 429) {
                peer.measured(call.slowNanos, wide, now);
                peer.straggled(now);
            } else if (typical && (cause == null || took > call.slowNanos)) {
                peer.measured(took, wide, now);
            }
        });
    }

    private void checkCalls() {
        long now = now();
        for (Call call : calls) call.check(now);
    }

    /** Call it a few times a second. A silent node gets no searches, so only this finds that it is back. */
    public void pingSilentNodes() {
        long now = now();
        for (Peer peer : others.values()) {
            // Every node would keep dialling every absent one, and the layout will say when it is back.
            if (peer.silent(now) && cluster.layout().isAlive(peer.name)) ping(peer, now, now);
        }
    }

    private void ping(Peer peer, long expectedSince, long now) {
        if (!peer.startPing(expectedSince, now)) return;
        transport
                .call(peer.name, RemoteSearcher.PING, new byte[0], PING_TIMEOUT)
                .whenComplete((_, failure) -> {
                    if (failure == null) peer.heard(now());
                    peer.pingEnded();
                });
    }

    private final class Call {
        private final long startNanos = now();
        private final Peer peer;
        private final long slowNanos;
        private final @Nullable Pace pace;
        private final long deadlineNanos;
        private final Listener listener;
        private boolean toldSlow;
        private boolean toldSilent;

        Call(Peer peer, long slowNanos, @Nullable Pace pace, long deadlineNanos, Listener listener) {
            this.peer = peer;
            this.slowNanos = slowNanos;
            this.pace = pace;
            this.deadlineNanos = deadlineNanos;
            this.listener = listener;
        }

        void check(long now) {
            if (now - deadlineNanos >= 0) {
                calls.remove(this);
                listener.expired();
                return;
            }
            long waited = now - startNanos;
            boolean slow = pace == null ? waited > slowNanos : pace.isLate(waited);
            // A long search on a live node is silent too, and only a ping tells the two apart.
            long quietNanos = pace == null ? PING_AFTER_NANOS : PING_MANY_AFTER_NANOS;
            if (waited > quietNanos && !peer.equals(self)) ping(peer, now - quietNanos, now);
            if (!toldSilent && peer.silent(now)) {
                toldSilent = true;
                listener.silent();
            } else if (!toldSlow && slow) {
                toldSlow = true;
                if (pace != null) peer.straggled(now);
                listener.slow();
            }
        }
    }
}
