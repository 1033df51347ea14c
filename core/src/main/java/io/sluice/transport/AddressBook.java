package io.sluice.transport;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Where each node listens, as {@code host:port}, and which of them cannot be reached there. The cluster supplies the
 * first and the transport the second. Any thread may call it.
 */
public final class AddressBook {
    private static final long NEWS_LASTS_NANOS = TimeUnit.MILLISECONDS.toNanos(FailureTimers.COMPLAINT_LASTS);

    private final Map<String, String> addresses = new ConcurrentHashMap<>();
    private final Map<String, Long> unreachableAtNanos = new ConcurrentHashMap<>();

    /** The address is empty for a node that the cluster knows only by name. */
    public void put(String node, String address) {
        if (!address.isEmpty()) addresses.put(node, address);
    }

    public @Nullable String addressOf(String node) {
        return addresses.get(node);
    }

    /** The nodes that calls have been failing to reach for some seconds, and still do. */
    public List<String> unreachable() {
        long now = System.nanoTime();
        unreachableAtNanos.values().removeIf(at -> now - at > NEWS_LASTS_NANOS);
        return unreachableAtNanos.keySet().stream().sorted().toList();
    }

    public void markUnreachable(String node) {
        unreachableAtNanos.put(node, System.nanoTime());
    }

    public void markReachable(String node) {
        unreachableAtNanos.remove(node);
    }
}
