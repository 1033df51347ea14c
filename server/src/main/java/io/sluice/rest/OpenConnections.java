package io.sluice.rest;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerRequest;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds a server's connections, so that silent ones shut nobody out. One that sends no request is closed in time. One that has
 * been used stays for as long as its client likes, unless the room is needed: closing it races with that client's next request.
 */
final class OpenConnections {
    /** Finding the idlest takes a look at them all, so it makes room for more than one. */
    private static final int SHARE_CLOSED_AT_ONCE = 64;

    private final long limit;
    private final Map<HttpConnection, Use> open = new ConcurrentHashMap<>();

    /** Only the connection's event loop writes it. */
    private static final class Use {
        long firstRequestTimer;
        final AtomicInteger requestsUnderWay = new AtomicInteger();
        volatile boolean served;
        volatile long idleSinceNanos = System.nanoTime();
    }

    /** A copy of a {@link Use}, which holds still for sorting. */
    private record Idle(HttpConnection connection, boolean served, long sinceNanos) {}

    OpenConnections(long limit) {
        this.limit = limit;
    }

    void onOpened(Vertx vertx, HttpConnection connection) {
        if (open.size() >= limit && !makeRoom()) {
            connection.close();
            return;
        }
        Use use = new Use();
        use.firstRequestTimer = vertx.setTimer(Outgoing.PROGRESS_MILLIS, _ -> connection.close());
        open.put(connection, use);
        connection.closeHandler(_ -> {
            open.remove(connection);
            vertx.cancelTimer(use.firstRequestTimer);
        });
    }

    /** @param needsUser whether a success shows that the client is one of the users */
    void onRequest(Vertx vertx, HttpServerRequest request, boolean needsUser) {
        Use use = open.get(request.connection());
        if (use == null) return;
        if (use.firstRequestTimer >= 0) vertx.cancelTimer(use.firstRequestTimer);
        use.firstRequestTimer = -1;
        use.requestsUnderWay.incrementAndGet();
        request.response().bodyEndHandler(_ -> {
            if (needsUser && request.response().getStatusCode() < 400) use.served = true;
            use.idleSinceNanos = System.nanoTime();
            use.requestsUnderWay.decrementAndGet();
        });
    }

    /** Those that were never served go first, and of each kind those that have been idle longest. */
    private synchronized boolean makeRoom() {
        if (open.size() < limit) return true;
        var idlest = open.entrySet().stream()
                .filter(entry -> entry.getValue().requestsUnderWay.get() == 0)
                .map(entry -> new Idle(entry.getKey(), entry.getValue().served, entry.getValue().idleSinceNanos))
                .sorted(Comparator.comparing(Idle::served).thenComparingLong(Idle::sinceNanos))
                .limit(1 + limit / SHARE_CLOSED_AT_ONCE)
                .toList();
        for (Idle idle : idlest) {
            open.remove(idle.connection());
            idle.connection().close();
        }
        return !idlest.isEmpty();
    }
}
