package io.sluice.client;

import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Keeps a command's requests away from nodes that are dead or hung, by asking each for a sign of life. A hung node accepts
 * connections, so only its silence tells it from a healthy one.
 */
public final class Liveness {
    private static final Request PROBE = Request.get("/").within(Duration.ofSeconds(10));
    private static final long PAUSE_MILLIS = 1_000;

    private final Vertx vertx;
    private final Client client;
    private final CompletableFuture<Reply> first = new CompletableFuture<>();
    private final AtomicInteger yetToFail;
    private volatile boolean stopped;

    public Liveness(Vertx vertx, Client client) {
        this.vertx = vertx;
        this.client = client;
        this.yetToFail = new AtomicInteger(client.endpoints().size());
    }

    /** Returns the first success or refusal of the password, or the last failure if every node fails. */
    public Reply start() {
        for (Endpoint node : client.endpoints()) node.up = false;
        for (Endpoint node : client.endpoints()) probe(node, true);
        return first.join();
    }

    public void stop() {
        stopped = true;
    }

    /** Whether the node has stopped answering while another does. */
    public boolean hasBetterThan(Endpoint node) {
        return !node.up && client.endpoints().stream().anyMatch(other -> other.up);
    }

    /** Completes with false if the node has neither answered nor proved to be gone in that time. */
    public CompletableFuture<Boolean> isAwakeOrGone(Endpoint node, Duration within) {
        return client.sendOnce(node, PROBE.within(within))
                .map(reply -> reply.status() != Reply.TIMED_OUT)
                .toCompletionStage()
                .toCompletableFuture();
    }

    private void probe(Endpoint node, boolean isFirst) {
        if (stopped) return;
        client.sendOnce(node, PROBE).onSuccess(reply -> {
            node.up = reply.ok();
            if (reply.ok() || reply.status() == 401 || (isFirst && yetToFail.decrementAndGet() == 0))
                first.complete(reply);
            if (!stopped) vertx.setTimer(PAUSE_MILLIS, _ -> probe(node, false));
        });
    }
}
