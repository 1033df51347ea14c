package io.sluice.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout;
import io.sluice.cluster.LayoutDelta;
import io.sluice.cluster.Registration;
import io.sluice.cluster.Stamp;
import io.sluice.cluster.StatusDelta;
import io.sluice.transport.AddressBook;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class AgentTest implements Transport, Host {
    private final Map<String, Handler> handlers = new HashMap<>();
    private volatile boolean countedOut;

    @AutoClose
    private final Agent agent = new Agent(
            new Registration("self", "", "", "here:1", 7), this, new AddressBook(), () -> StatusDelta.NOTHING, _ -> {});

    @Test
    void itNoticesAnAbsenceThatBeginsAndEndsInOneProbe() {
        agent.serve(this);
        agent.start();
        probe(LayoutDelta.whole(
                new Layout(1, 1, "other", new TreeMap<>(Map.of("self", member(true))), new TreeMap<>())));
        assertThat(countedOut)
                .as("a whole layout does not say what came before it")
                .isTrue();

        countedOut = false;
        probe(step(2, true));
        assertThat(countedOut).isFalse();
        probe(step(3, false), step(4, true));
        assertThat(agent.layout().isAlive("self")).isTrue();
        assertThat(countedOut).isTrue();
    }

    private static Layout.Member member(boolean alive) {
        return new Layout.Member("self", "", "", "here:1", alive, false);
    }

    private static LayoutDelta step(long version, boolean alive) {
        LayoutDelta empty = LayoutDelta.whole(Layout.NONE);
        return new LayoutDelta(
                new Stamp(1, version - 1),
                new Stamp(1, version),
                "other",
                new TreeMap<>(Map.of("self", Optional.of(member(alive)))),
                empty.shards(),
                empty.lastOrders());
    }

    private void probe(LayoutDelta... deltas) {
        var probe = new Probe(
                1,
                true,
                true,
                true,
                false,
                0,
                0,
                Stream.of(deltas).map(LayoutDelta::toBytes).toList());
        handlers.get(Actions.PROBE.name()).handle("other", probe.toBytes()).join();
    }

    @Override
    public void onCountedOut() {
        countedOut = true;
    }

    @Override
    public void register(Action action, Handler handler) {
        handlers.put(action.name(), handler);
    }

    @Override
    public CompletableFuture<byte[]> call(String node, Action action, byte[] request, Duration timeout) {
        return new CompletableFuture<>();
    }
}
