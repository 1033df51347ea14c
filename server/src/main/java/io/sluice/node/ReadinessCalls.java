package io.sluice.node;

import io.sluice.node.Readiness.Account;
import io.sluice.runtime.Fibers;
import io.sluice.schema.Records;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Asks other nodes what {@link Readiness} needs to know. It needs no controller, whose layout does not say whether a primary serves. */
final class ReadinessCalls implements Readiness.Others {
    private static final Transport.Action ASK = new Transport.Action("node/readiness", Transport.Lane.CONTROL);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final Fibers fibers;
    private final Transport transport;

    /** From here on it answers for this node too. */
    ReadinessCalls(Fibers fibers, Transport transport, Supplier<Account> own) {
        this.fibers = fibers;
        this.transport = transport;
        transport.register(ASK, (_, _) -> CompletableFuture.completedFuture(Records.toBytes(own.get())));
    }

    @Override
    public Map<String, Account> ask(Collection<String> nodes) {
        Map<String, Account> accounts = new ConcurrentHashMap<>();
        CompletableFuture<?>[] calls = nodes.stream()
                .map(node -> transport
                        .call(node, ASK, new byte[0], TIMEOUT)
                        .thenAccept(reply -> accounts.put(node, Records.fromBytes(reply, Account.class))))
                .toArray(CompletableFuture<?>[]::new);
        fibers.waitFor(CompletableFuture.allOf(calls), Fibers.FOREVER);
        return accounts;
    }
}
