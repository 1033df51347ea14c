package io.sluice.warmup;

import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.common.ShardId;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** A cluster in which one node holds one shard for good, and calls only itself. */
final class Alone implements ClusterView, Transport {
    private static final String NODE = "rehearsal";

    private final Layout layout;
    private final Map<Action, Handler> handlers = new ConcurrentHashMap<>();

    Alone(ShardId shard) {
        layout = new Layout(
                1,
                1,
                NODE,
                new TreeMap<>(Map.of(NODE, new Layout.Member(NODE, "", "", "", true, false))),
                new TreeMap<>(Map.of(shard, new Layout.Assignment(NODE, 0, false, List.of(), List.of()))));
    }

    @Override
    public String localNode() {
        return NODE;
    }

    @Override
    public Layout layout() {
        return layout;
    }

    @Override
    public void onChange(Consumer<Layout> listener) {}

    @Override
    public CompletableFuture<byte[]> call(String node, Action action, byte[] request, Duration timeout) {
        return Objects.requireNonNull(handlers.get(action)).handle(NODE, request);
    }

    @Override
    public void register(Action action, Handler handler) {
        handlers.put(action, handler);
    }
}
