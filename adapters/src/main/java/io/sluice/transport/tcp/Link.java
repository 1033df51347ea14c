package io.sluice.transport.tcp;

import io.netty.channel.EventLoop;
import io.sluice.error.SluiceException;
import io.sluice.transport.AddressBook;
import io.sluice.transport.FailureTimers;
import io.sluice.transport.Transport;
import io.sluice.transport.UnreachableException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * This node's calls to one peer in one lane. Only one event loop changes its connections.
 *
 * <p>After a partition heals, TCP can take as long as the partition lasted to try again. So a connection that falls silent is
 * retired: new calls wait for a fresh one, which is attempted every second. Calls already sent keep waiting, since the peer
 * may only be paused, and fail once the fresh connection shows that it is not. Silence is counted in ticks, so that a pause
 * of this process does not count.
 */
final class Link {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int CONNECT_TICKS = 4;
    /** A peer that has just started may have hundreds of handshakes before this one, and a new attempt would queue behind them. */
    private static final int HANDSHAKE_TICKS = 36;

    private static final int RETIRE_TICKS = 6;
    private static final int RETIRED_GRACE_TICKS = 8;
    /** A link for searches keeps ticking this long after a call, so that the next need not wake its loop. */
    private static final long WATCHED_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long IDLE_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final long UNREACHABLE_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(FailureTimers.SILENCE);

    private record Waiting(String action, byte[] request, CompletableFuture<byte[]> reply) {}

    private final Wiring wiring;
    private final AddressBook addresses;
    private final String node;
    private final EventLoop loop;
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    /** With the ticks for which each has stayed silent while its successor worked. */
    private final Map<OutboundConnection, Integer> retired = new HashMap<>();

    private long waitingBytes;
    private volatile @Nullable OutboundConnection current;
    private volatile int certificateLoads;
    private boolean ticking;
    private boolean watchingIdleness;
    private volatile long usedAtNanos;
    private boolean failing;
    private long failingSinceNanos;
    private long failedAtNanos;
    private boolean closed;

    Link(Wiring wiring, AddressBook addresses, String node) {
        this.wiring = wiring;
        this.addresses = addresses;
        this.node = node;
        this.loop = wiring.loops().next();
    }

    /** Any thread may call this. */
    void call(String action, byte[] request, CompletableFuture<byte[]> reply) {
        OutboundConnection open = current;
        if (open != null && !isOutdated(open) && open.sendIfWatched(action, request, reply))
            usedAtNanos = System.nanoTime();
        else if (!EventLoops.run(loop, () -> send(action, request, reply))) reply.completeExceptionally(stopping());
    }

    /** Any thread may call this. */
    void close() {
        EventLoops.run(loop, () -> {
            closed = true;
            if (current != null) current.close("this node is stopping", false);
            List.copyOf(retired.keySet()).forEach(old -> old.close("this node is stopping", false));
            failWaiting(stopping());
        });
    }

    EventLoop loop() {
        return loop;
    }

    void onReady(OutboundConnection connection) {
        for (Waiting call : takeWaiting()) {
            if (!call.reply().isDone()) connection.send(call.action(), call.request(), call.reply());
        }
    }

    void onHeard() {
        if (!failing) return;
        failing = false;
        addresses.markReachable(node);
    }

    void onClosed(OutboundConnection connection, UnreachableException failure) {
        retired.remove(connection);
        if (!connection.equals(current)) return;
        current = null;
        if (failure.timedOut()) return;
        noteFailure();
        failWaiting(failure);
    }

    private void send(String action, byte[] request, CompletableFuture<byte[]> reply) {
        if (closed) reply.completeExceptionally(stopping());
        if (reply.isDone()) return;
        usedAtNanos = System.nanoTime();
        OutboundConnection connection = connection();
        if (connection.isFull() || waitingBytes >= Wiring.MAX_UNSENT_BYTES) {
            reply.completeExceptionally(SluiceException.rejected("node [" + node + "] is not keeping up: over "
                    + (Wiring.MAX_UNSENT_BYTES >> 20) + " MB of requests wait to be sent to it"));
        } else if (connection.isReady()) {
            // A call may then pass those that wait for the loop, which only searches can afford.
            connection.setWatched(wiring.lane() == Transport.Lane.SEARCH);
            connection.send(action, request, reply);
        } else {
            waiting.add(new Waiting(action, request, reply));
            waitingBytes += weight(request);
        }
    }

    private OutboundConnection connection() {
        OutboundConnection open = current;
        if (open != null && isOutdated(open)) retire(open);
        open = current;
        if (open == null) {
            certificateLoads = wiring.certificateLoads();
            open = new OutboundConnection(this, wiring, loop, node, Objects.requireNonNull(addresses.addressOf(node)));
            current = open;
        }
        if (!ticking) scheduleTick();
        return open;
    }

    private boolean isOutdated(OutboundConnection connection) {
        return !connection.address().equals(addresses.addressOf(node)) || wiring.certificateLoads() != certificateLoads;
    }

    /** All links tick at the same instants, so that hundreds of them wake their loop only once. */
    private void scheduleTick() {
        ticking = true;
        var _ = loop.schedule(
                this::tick, TICK_NANOS - Math.floorMod(System.nanoTime(), TICK_NANOS), TimeUnit.NANOSECONDS);
    }

    private void tick() {
        waiting.removeIf(call -> call.reply().isDone());
        waitingBytes =
                waiting.stream().mapToLong(call -> weight(call.request())).sum();
        OutboundConnection open = current;
        if (open != null) watch(open);
        List.copyOf(retired.keySet()).forEach(this::watchRetired);
        if (!closed && !(waiting.isEmpty() && retired.isEmpty())) connection();
        open = current;
        if (open != null && System.nanoTime() - usedAtNanos > WATCHED_NANOS) open.setWatched(false);
        ticking = !retired.isEmpty() || (open != null && (open.isWatched() || !rests(open)));
        if (ticking) scheduleTick();
        else if (!watchingIdleness) closeOnceIdle();
    }

    /** It needs no ticks until its next call, so those follow a node's calls and not the number of its peers. */
    private static boolean rests(OutboundConnection connection) {
        return connection.isReady() && connection.isIdle() && !connection.isInDoubt();
    }

    private void closeOnceIdle() {
        long leftNanos = usedAtNanos + IDLE_NANOS - System.nanoTime();
        OutboundConnection open = current;
        watchingIdleness = open != null && leftNanos > 0;
        if (watchingIdleness) {
            var _ = loop.schedule(this::closeOnceIdle, leftNanos, TimeUnit.NANOSECONDS);
        } else if (open != null && rests(open)) {
            retire(open);
        }
    }

    private void watch(OutboundConnection connection) {
        if (rests(connection)) return;
        int silentTicks = connection.tick();
        // Either end may have hundreds of handshakes queued, and a complaint could cost a healthy writer its shards.
        boolean firstHandshake = wiring.tls() != null && !failing && connection.isConnected() && !connection.isReady();
        if (silentTicks > (firstHandshake ? HANDSHAKE_TICKS : 2)) noteFailure();
        int limit = connection.isReady() ? RETIRE_TICKS : connection.isConnected() ? HANDSHAKE_TICKS : CONNECT_TICKS;
        if (silentTicks > limit) retire(connection);
    }

    private void watchRetired(OutboundConnection old) {
        if (!retired.containsKey(old)) return;
        boolean outlived = old.tick() > RETIRE_TICKS && current != null && current.isReady();
        int ticks = outlived ? retired.get(old) + 1 : 0;
        retired.put(old, ticks);
        if (old.isIdle() || ticks > RETIRED_GRACE_TICKS) old.close("the connection fell silent", true);
    }

    private void retire(OutboundConnection connection) {
        current = null;
        connection.setWatched(false);
        if (connection.isIdle()) connection.close("the connection is no longer used", true);
        else retired.put(connection, 0);
    }

    private void noteFailure() {
        long now = System.nanoTime();
        if (!failing || now - failedAtNanos > UNREACHABLE_AFTER_NANOS) failingSinceNanos = now;
        failing = true;
        failedAtNanos = now;
        if (now - failingSinceNanos >= UNREACHABLE_AFTER_NANOS) addresses.markUnreachable(node);
    }

    private void failWaiting(UnreachableException failure) {
        takeWaiting().forEach(call -> call.reply().completeExceptionally(failure));
    }

    private List<Waiting> takeWaiting() {
        List<Waiting> taken = List.copyOf(waiting);
        waiting.clear();
        waitingBytes = 0;
        return taken;
    }

    /** Even an empty request holds a future and a timer. */
    private static long weight(byte[] request) {
        return request.length + 256L;
    }

    private static UnreachableException stopping() {
        return new UnreachableException("this node is stopping", false);
    }
}
