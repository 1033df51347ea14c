package io.sluice.membership;

import io.sluice.blob.BlobException;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.cluster.Registration;
import io.sluice.format.Roll;
import io.sluice.roll.StoredRoll;
import io.sluice.runtime.Fibers;
import io.sluice.transport.AddressBook;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What all the parts of one process share. */
record MemberContext(
        MemberSettings settings,
        Fibers fibers,
        Bucket bucket,
        StoredRoll stored,
        Transport transport,
        AddressBook addresses,
        MemberHost memberHost,
        Set<String> redirected) {
    /** From a controller or a candidate: a {@link Heartbeat}, which is answered with a {@link HeartbeatResponse}. */
    static final Transport.Action PROBE = action("probe");

    /** From a controller. It is never answered, so it fails the moment that the node's process ends. */
    static final Transport.Action HOLD = action("hold");

    /** To the controller: probe me now. Responses then all travel one way, in order. */
    static final Transport.Action NUDGE = action("nudge");

    /** To the controller, with a {@link Registration}. It fails unless that node is in office. */
    static final Transport.Action JOIN = action("join");

    static final Transport.Action FETCH_LAYOUT = action("layout");
    static final Transport.Action ORDER_BASE = action("order-base");
    static final Transport.Action ORDER = action("order");
    static final byte[] EMPTY = {};

    private static final long STORE_PATIENCE_MILLIS = 30_000;

    Registration self() {
        return settings.self();
    }

    String name() {
        return self().name();
    }

    long now() {
        return fibers.millis();
    }

    /** Null if the store does not answer in time. */
    StoredRoll.@Nullable Found readRoll() {
        try {
            return stored.read(requests(() -> true));
        } catch (CancellationException | BlobException _) {
            return null;
        }
    }

    /** If it is null, the change may take effect even so. */
    StoredRoll.@Nullable Found replaceRoll(StoredRoll.Found found, Roll next, BooleanSupplier wanted) {
        try {
            return stored.change(requests(wanted), found, next);
        } catch (CancellationException | BlobException _) {
            return null;
        }
    }

    Requests requests(BooleanSupplier wanted) {
        long deadline = now() + STORE_PATIENCE_MILLIS;
        return bucket.requests(Priority.URGENT, () -> now() < deadline && wanted.getAsBoolean());
    }

    CompletableFuture<byte[]> call(String node, Transport.Action action, byte[] request) {
        return transport.call(node, action, request, Duration.ofMillis(MembershipTimes.SILENCE));
    }

    /** Calls a node where the roll has it. Its layout's address counts again from the controller's next probe. */
    void redirect(String node, String address) {
        if (address.equals(addresses.addressOf(node))) return;
        addresses.put(node, address);
        redirected.add(node);
    }

    /** The handler runs on a fiber. */
    void serve(Transport.Action action, BiFunction<String, byte[], byte[]> handler) {
        transport.register(action, (from, request) -> fibers.supply(() -> handler.apply(from, request)));
    }

    private static Transport.Action action(String name) {
        return new Transport.Action("members/" + name, Transport.Lane.CONTROL);
    }
}
