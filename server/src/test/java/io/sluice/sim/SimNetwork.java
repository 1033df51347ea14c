package io.sluice.sim;

import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.transport.Transport;
import io.sluice.transport.UnreachableException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Calls between simulated nodes. They can be lost, held up for long, reordered, or cut one way. */
public final class SimNetwork {
    private record Endpoint(SimFibers process, Map<String, Transport.Handler> handlers) {}

    private final World world;
    private final Map<String, Endpoint> endpoints = new HashMap<>();
    private final Map<List<String>, Long> cutUntil = new HashMap<>();
    private final Set<List<String>> refused = new HashSet<>();
    private double faultRate;

    public SimNetwork(World world) {
        this.world = world;
    }

    void setFaultRate(double rate) {
        faultRate = rate;
    }

    public void cut(String from, String to, long millis) {
        cutUntil.put(List.of(from, to), world.now() + millis);
    }

    /** Calls to that node fail at once, as when nothing listens at its port, until the result is run. */
    Runnable refuseCalls(String from, String to) {
        return refuse(List.of(from, to));
    }

    /** The same for one action of every node, as when they run a release that lacks it. */
    Runnable refuseAction(String name) {
        return refuse(List.of(name));
    }

    private Runnable refuse(List<String> what) {
        refused.add(what);
        return () -> refused.remove(what);
    }

    void heal() {
        faultRate = 0;
        cutUntil.clear();
    }

    public Transport connect(String name, SimFibers process) {
        Endpoint self = new Endpoint(process, new HashMap<>());
        endpoints.put(name, self);
        return new Transport() {
            @Override
            public CompletableFuture<byte[]> call(String node, Action action, byte[] request, Duration timeout) {
                if (refused.contains(List.of(name, node)) || refused.contains(List.of(action.name())))
                    return CompletableFuture.failedFuture(new UnreachableException("refused", false));
                CompletableFuture<byte[]> reply = new CompletableFuture<>();
                process.deliver(timeout.toMillis(), () -> {
                    if (!reply.isDone()) reply.completeExceptionally(new UnreachableException("no reply", true));
                });
                Endpoint target = endpoints.get(node);
                Handler handler = target == null ? null : target.handlers().get(action.name());
                if (handler != null) {
                    send(
                            name,
                            node,
                            target,
                            () -> handler.handle(name, request).whenComplete((answer, failure) -> {
                                if (failure != null && Failures.unwrap(failure) instanceof SluiceException refusal)
                                    send(node, name, self, () -> reply.completeExceptionally(refusal));
                                else if (failure != null)
                                    world.after(0, () -> {
                                        throw new AssertionError(action.name() + " failed", failure);
                                    });
                                else send(node, name, self, () -> reply.complete(answer));
                            }));
                }
                return reply;
            }

            @Override
            public void register(Action action, Handler handler) {
                self.handlers().put(action.name(), handler);
            }
        };
    }

    private void send(String from, String to, Endpoint target, Runnable arrival) {
        if (from.equals(to)) {
            target.process().deliver(0, arrival);
        } else if (world.now() >= cutUntil.getOrDefault(List.of(from, to), 0L) && !world.chance(faultRate)) {
            target.process().deliver(world.random().nextLong(world.chance(faultRate) ? 20_000 : 3), arrival);
        }
    }
}
