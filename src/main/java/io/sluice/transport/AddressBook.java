package io.sluice.transport;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Where each node listens, as {@code host:port}. The cluster fills it and the transport reads it, from any thread. */
public final class AddressBook {
    private final Map<String, String> addresses = new ConcurrentHashMap<>();

    public void put(String node, String address) {
        addresses.put(node, address);
    }

    public @Nullable String addressOf(String node) {
        return addresses.get(node);
    }
}
