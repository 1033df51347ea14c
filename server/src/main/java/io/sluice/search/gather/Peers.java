package io.sluice.search.gather;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.load.Admission;
import io.sluice.load.Congestion;
import io.sluice.load.SearchJobKind;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.search.message.SearchContext;
import io.sluice.search.message.ShardRef;
import io.sluice.transport.Transport;
import io.sluice.transport.UnreachableException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Every node that this one searches on, itself included, and the calls under way to them. Any thread may call it. */
public final class Peers {
    /** How often calls are checked. One sweep over them all is cheaper than a timer for each. */
    public static final Duration TICK = Duration.ofMillis(10);

    private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);

    private static final long REMINDER_NANOS = 1_000_000_000;
    private static final long LATELY_NANOS = 2_000_000_000;
    /** By then a balancer has given up on a silent node, and sent its searches to the others. */
    private static final long RESENT_WITHIN_NANOS = 4_000_000_000L;

    private static final double WEIGHT_OF_LATEST_CALL = 1.0 / 64;

    /** Told how a call is going, on the ticking thread, and at most once each unless it says otherwise. */
    interface Listener {
        /** At every tick. */
        default void waiting(long nowNanos) {}

        void slow();

        /** It is slow, and its node has {@linkplain Peer#stalled stalled}. */
        default void stalled(long waitedNanos) {}

        void silent();

        /** Every second after that, while it lasts. */
        default void stillSilent() {}

        void expired();
    }

    private final ClusterView cluster;
    private final Transport transport;
    private final LongSupplier nanos;
    private final Clock clock;
    private final Peer self;
    private final Ticker ticker;
    private final Counter extraCalls;
    private final Counter relayCalls;
    private final ConcurrentMap<String, Peer> others = new ConcurrentHashMap<>();
    private final Admission admission;
    private final RetryBudget budget = new RetryBudget();
    private final AtomicLong callsBegun = new AtomicLong();

    /** By number, so that a simulation checks them in the same order in every run. */
    private final ConcurrentMap<Long, Call> calls = new ConcurrentHashMap<>();

    /** What narrow and wide calls have been taking. A race only loses a sample. */
    private volatile double usualNarrowNanos;

    private volatile double usualWideNanos;
    private volatile long calledOtherAt;
    private volatile boolean inOutage;
    private volatile double absentShare;
    private volatile double ownSearchShare;

    /** The executor runs its tasks one {@link #TICK} later. */
    public Peers(
            ClusterView cluster,
            Transport transport,
            CallReceiver local,
            Executor nextTick,
            LongSupplier nanos,
            Clock clock,
            MeterRegistry meters) {
        this.nanos = nanos;
        this.clock = clock;
        this.admission = new Admission(nanos);
        this.calledOtherAt = nanos.getAsLong() - LATELY_NANOS;
        this.ticker = new Ticker(nextTick, this::checkCalls, () -> !calls.isEmpty());
        this.extraCalls = meters.counter("sluice.search.extra.calls");
        this.relayCalls = meters.counter("sluice.search.relay.calls");
        this.cluster = cluster;
        this.transport = transport;
        this.self = new Peer(cluster.localNode(), local, now());
        cluster.onChange(layout -> {
            others.keySet().retainAll(layout.nodes().keySet());
            long absent = layout.nodes().values().stream()
                    .filter(node -> !node.alive())
                    .count();
            inOutage = absent >= 3 && 5 * absent >= layout.nodes().size();
            double dead = (double) absent / Math.max(1, layout.nodes().size());
            // Nodes that have returned take no clients, and no calls, until they are warm.
            absentShare = absentShare > dead ? Math.clamp(missingShare(layout), dead, absentShare) : dead;
            admission.setAbsentShare(absentShare);
        });
    }

    private static double missingShare(Layout layout) {
        int missing = 0;
        int copies = 0;
        for (Layout.Assignment shard : layout.shards().values()) {
            missing += layout.missingReplicas(shard);
            copies += 1 + shard.replicas().size();
        }
        return (double) missing / Math.max(1, copies);
    }

    long now() {
        return nanos.getAsLong();
    }

    /** For the age of an answer, which must also count a time in which the machine was suspended. */
    Moment moment() {
        return Moment.now(clock);
    }

    Peer get(String node) {
        if (node.equals(self.name)) return self;
        Peer known = others.get(node);
        return known != null
                ? known
                : others.computeIfAbsent(node, _ -> new Peer(node, new RemoteSearcher(transport, node), now()));
    }

    CompletableFuture<byte[]> relay(Peer peer, byte[] request) {
        relayCalls.increment();
        return transport.call(peer.name, Relay.ACTION, request, Transport.UNTIL_CANCELLED);
    }

    /** Whether clients have brought this node searches for other nodes within the last second or two. */
    public boolean callsOthers() {
        return now() - calledOtherAt < LATELY_NANOS;
    }

    /** Of this node's processors' time, what searches have lately taken. */
    public void setOwnSearchShare(double share) {
        ownSearchShare = share;
    }

    double ownSearchShare() {
        return ownSearchShare;
    }

    public void release(String node, String leaseId) {
        get(node).host.release(leaseId);
    }

    /** It learns from the answers to this node's calls. */
    public Admission admission() {
        return admission;
    }

    /** A search that is tied to some copies says nothing of the others. */
    void onCongestion(String node, Stream<ShardRef> shards, ResolvedSearch search, Congestion congestion) {
        SearchContext task = search.task();
        if (!search.preference().usesReplicas() || task.lease() != null) return;
        admission.onAnswered(
                SearchJobKind.ofSearch(task.wide()),
                node,
                () -> shards.map(ShardRef::id).toList(),
                task.caller(),
                congestion);
    }

    /** See {@link RetryBudget#take}. */
    boolean takeExtraCalls(int count, int mostOwed) {
        if (!budget.take(count, mostOwed)) return false;
        extraCalls.increment(count);
        return true;
    }

    /** Whether a fifth of the nodes and at least three are absent, so that the others have no work to spare. */
    boolean isInOutage() {
        return inOutage;
    }

    CallPace paceOf(int callCount, boolean wide) {
        return new CallPace(callCount, (long) (wide ? usualWideNanos : usualNarrowNanos));
    }

    /** Learns from how long a search took on a node. */
    void onSearchTook(boolean wide, long nanos) {
        if (wide) usualWideNanos = average(usualWideNanos, nanos);
        else usualNarrowNanos = average(usualNarrowNanos, nanos);
    }

    private static double average(double soFar, long latest) {
        return soFar + WEIGHT_OF_LATEST_CALL * ((double) latest - soFar);
    }

    /** Follows a call until it ends. */
    void watch(Peer peer, CompletableFuture<?> reply, CallPace pace, long deadlineNanos, Listener listener) {
        budget.onCall();
        if (!peer.equals(self)) calledOtherAt = now();
        if (reply.isDone() && !reply.isCompletedExceptionally()) return;
        Call call = new Call(peer, pace, deadlineNanos, listener);
        calls.put(call.number, call);
        ticker.wake();
        reply.whenComplete((_, failure) -> {
            calls.remove(call.number);
            Throwable cause = failure == null ? null : Failures.unwrap(failure);
            if (cause instanceof UnreachableException) peer.unreachable(now());
            else if (cause == null || cause instanceof SluiceException) peer.heard(now());
        });
    }

    private void checkCalls() {
        long now = now();
        for (Call call : calls.values()) call.check(now);
    }

    /** Call it a few times a second. A silent node gets no searches, so only this finds that it is back. */
    public void pingSilentNodes() {
        long now = now();
        int newlySilent = 0;
        for (Peer peer : others.values()) {
            if (peer.fellSilentWithin(RESENT_WITHIN_NANOS, now)) newlySilent++;
            // Every node would keep dialling every absent one, and the layout will say when it is back.
            if (peer.silent(now) && cluster.layout().isAlive(peer.name)) ping(peer, now, now);
        }
        admission.setSilentShare(
                (double) newlySilent / Math.max(1, cluster.layout().nodes().size()));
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
        private final long number = callsBegun.incrementAndGet();
        private final long startNanos = now();
        private final Peer peer;
        private final CallPace pace;
        private final long deadlineNanos;
        private final Listener listener;
        private boolean toldSlow;
        private boolean toldStalled;
        private boolean toldSilent;
        private long toldSilentNanos;

        Call(Peer peer, CallPace pace, long deadlineNanos, Listener listener) {
            this.peer = peer;
            this.pace = pace;
            this.deadlineNanos = deadlineNanos;
            this.listener = listener;
        }

        void check(long now) {
            if (now - deadlineNanos >= 0) {
                calls.remove(number);
                listener.expired();
                return;
            }
            listener.waiting(now);
            long waited = now - startNanos;
            boolean slow = pace.isLate(waited);
            // A long search on a live node is silent too, and only a ping tells the two apart. Hundreds of gatherers
            // may wait for a busy node, so each ping comes twice as late as the last.
            if ((slow || waited > Peer.SILENCE_NANOS) && !peer.equals(self)) ping(peer, now - waited / 2, now);
            if (!toldSilent && peer.silent(now)) {
                toldSilent = true;
                toldSilentNanos = now;
                listener.silent();
            } else if (toldSilent && now - toldSilentNanos >= REMINDER_NANOS && peer.silent(now)) {
                toldSilentNanos = now;
                listener.stillSilent();
            } else if (!toldSlow && slow) {
                toldSlow = true;
                listener.slow();
            } else if (toldSlow && !toldStalled && peer.stalled(now)) {
                toldStalled = true;
                listener.stalled(waited);
            }
        }
    }
}
