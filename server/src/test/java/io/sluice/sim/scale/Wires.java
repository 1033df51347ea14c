package io.sluice.sim.scale;

import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.sim.SimFibers;
import io.sluice.sim.World;
import io.sluice.transport.AddressBook;
import io.sluice.transport.Transport;
import io.sluice.transport.UnreachableException;
import io.sluice.transport.Vetting;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;

/**
 * Calls between processes by their addresses, as over TCP. A first call waits for the real {@link Vetting}. A process that is killed
 * refuses calls and drops those that it has, and one that loses power is silent.
 */
final class Wires {
    enum Fault {
        NONE,
        SILENT,
        /** As behind a firewall that resets connections. */
        REFUSED
    }

    /** What happens to a message between two addresses. */
    BiFunction<String, String, Fault> faults = (_, _) -> Fault.NONE;

    /** Whether a call from one address to another is lost, while calls the other way are answered. A firewall does that. */
    BiPredicate<String, String> losesCall = (_, _) -> false;

    /** How long a call is held up on its way. It arrives even if its sender has given up. */
    ToLongFunction<Transport.Action> delay = _ -> 0;
    /** The same, by the addresses of its two ends. */
    ToLongBiFunction<String, String> delayBetween = (_, _) -> 0;

    private final World world;
    private final Map<String, Plug> listening = new HashMap<>();
    private final Set<String> unpowered = new HashSet<>();

    Wires(World world) {
        this.world = world;
    }

    /** One process's end. */
    final class Plug implements Transport {
        final AddressBook addresses = new AddressBook();
        Vetting vetting = Vetting.NONE;

        private final String name;
        private final String address;
        private final SimFibers process;
        private final Map<String, Handler> handlers = new HashMap<>();
        private final Map<Plug, CompletableFuture<Void>> connections = new HashMap<>();

        /** For each call that it has, how to drop that. */
        private final Set<Runnable> running = new LinkedHashSet<>();

        Plug(String name, String address, SimFibers process) {
            this.name = name;
            this.address = address;
            this.process = process;
            listening.put(address, this);
            unpowered.remove(address);
        }

        void kill() {
            listening.remove(address, this);
            running.forEach(Runnable::run);
        }

        void cutPower() {
            listening.remove(address, this);
            unpowered.add(address);
        }

        @Override
        public void register(Action action, Handler handler) {
            handlers.put(action.name(), handler);
        }

        @Override
        public CompletableFuture<byte[]> call(String node, Action action, byte[] request, Duration timeout) {
            CompletableFuture<byte[]> reply = new CompletableFuture<>();
            process.deliver(timeout.toMillis(), () -> {
                if (!reply.isDone()) reply.completeExceptionally(new UnreachableException("no reply", true));
            });
            String to = node.equals(name) ? address : addresses.addressOf(node);
            Fault fault = to == null ? Fault.REFUSED : to.equals(address) ? Fault.NONE : faults.apply(address, to);
            if (fault == Fault.SILENT || unpowered.contains(to)) return reply;
            if (to != null && !to.equals(address) && losesCall.test(address, to)) return reply;
            Plug target = listening.get(to);
            if (target == null || fault == Fault.REFUSED) {
                process.deliver(1, () -> reply.completeExceptionally(refused()));
                return reply;
            }
            Runnable drop = () -> target.send(this, () -> reply.completeExceptionally(refused()));
            target.running.add(drop);
            var _ = reply.whenComplete((_, _) -> world.after(0, () -> target.running.remove(drop)));
            var _ = connect(target).whenComplete((_, failure) -> {
                if (failure == null)
                    world.after(
                            delay.applyAsLong(action) + delayBetween.applyAsLong(address, to),
                            () -> send(target, () -> target.handle(this, action, request, reply)));
            });
            return reply;
        }

        private CompletableFuture<Void> connect(Plug target) {
            CompletableFuture<Void> known = connections.get(target);
            if (known != null && !known.isCompletedExceptionally()) return known;
            CompletableFuture<Void> vetted = (target.equals(this) ? Vetting.NONE : vetting).vet(question -> {
                CompletableFuture<byte[]> reply = new CompletableFuture<>();
                process.deliver(9_000, () -> reply.completeExceptionally(refused()));
                if (target.equals(this)) reply.complete(question);
                else if (faults.apply(address, target.address) != Fault.NONE
                        || faults.apply(target.address, address) != Fault.NONE)
                    process.deliver(1_000, () -> reply.completeExceptionally(refused()));
                else
                    send(
                            target,
                            () -> target.vetting
                                    .answer(question)
                                    .thenAccept(answer -> target.send(this, () -> reply.complete(answer.reply()))));
                return reply;
            });
            connections.put(target, vetted);
            return vetted;
        }

        private void handle(Plug caller, Action action, byte[] request, CompletableFuture<byte[]> reply) {
            Handler handler = handlers.getOrDefault(action.name(), (_, _) -> CompletableFuture.failedFuture(refused()));
            var _ = handler.handle(caller.name, request).whenComplete((answer, failure) -> {
                if (failure == null) send(caller, () -> reply.complete(answer));
                else if (Failures.unwrap(failure) instanceof SluiceException refusal)
                    send(caller, () -> reply.completeExceptionally(refusal));
                else
                    world.after(0, () -> {
                        throw new AssertionError(action.name() + " failed", failure);
                    });
            });
        }

        private void send(Plug target, Runnable arrival) {
            if (target.equals(this)) process.deliver(0, arrival);
            else if (faults.apply(address, target.address) == Fault.NONE) target.process.deliver(1, arrival);
        }
    }

    private static UnreachableException refused() {
        return new UnreachableException("the connection closed", false);
    }
}
