package io.sluice.searchbox;

import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.id.ShardId;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** A cluster of one node that holds every shard. */
final class OneNode implements ClusterView, Transport {
    private static final String NODE = "only";

    private final Layout layout;
    private final Map<Action, Handler> handlers = new ConcurrentHashMap<>();

    OneNode(List<ShardId> shards) {
        SortedMap<ShardId, Layout.Assignment> assigned = new TreeMap<>();
        for (ShardId shard : shards) assigned.put(shard, new Layout.Assignment(NODE, 0, false, List.of(), List.of()));
        Layout.Member member = new Layout.Member(NODE, "", "", "", true, false);
        layout = new Layout(1, 1, NODE, new TreeMap<>(Map.of(NODE, member)), assigned);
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
