package io.sluice.transport;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Request and reply between nodes, by node name. Any thread may call it, and no call blocks. */
public interface Transport {
    /** The timeout of a caller that cancels at its own deadline. A transport need set no timer for it. */
    Duration UNTIL_CANCELLED = Duration.ofDays(1);

    /**
     * Sends a request at most once. A call to this node itself skips the network. The future completes on an I/O thread,
     * and fails with the handler's {@link SluiceException} or with {@link UnreachableException} or a {@link DroppedReply}. Cancelling it, or its
     * timeout, cancels the handler's future.
     */
    CompletableFuture<byte[]> call(String node, Action action, byte[] request, Duration timeout);

    void register(Action action, Handler handler);

    /** Each lane has its own connections, so that a queue of searches delays no hint. */
    enum Lane {
        CONTROL,
        WRITE,
        SEARCH
    }

    record Action(String name, Lane lane) {}

    /** Runs on an I/O thread, so it must not block. */
    @FunctionalInterface
    interface Handler {
        CompletableFuture<byte[]> handle(String fromNode, byte[] request);
    }
}
