package io.sluice.transport;

import java.time.Duration;
import java.util.Collection;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/** One request to many nodes. */
public final class Broadcast {
    /** A node that is merely slow must not show as missing, so it gets as long as the controller gives it. */
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    /** Each node may need a new connection, and this one does its side of all their handshakes. */
    private static final long MILLIS_PER_NODE = 10;

    private Broadcast() {}

    /** Completes with the replies by node. A node that fails or does not answer in time is left out. */
    public static CompletableFuture<SortedMap<String, byte[]>> call(
            Transport transport, Collection<String> nodes, Transport.Action action, byte[] request) {
        Duration timeout = TIMEOUT.plusMillis(MILLIS_PER_NODE * nodes.size());
        SortedMap<String, byte[]> replies = new ConcurrentSkipListMap<>();
        return CompletableFuture.allOf(nodes.stream()
                        .map(node -> transport
                                .call(node, action, request, timeout)
                                .thenAccept(reply -> replies.put(node, reply)))
                        .toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> replies);
    }
}
