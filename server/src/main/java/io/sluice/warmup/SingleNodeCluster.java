package io.sluice.warmup;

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
import org.jspecify.annotations.Nullable;

/** A cluster that never changes, in which one node plays two. */
final class SingleNodeCluster implements ClusterView, Transport {
    static final String OTHER = "other";
    private static final String NODE = "rehearsal";

    private final Layout layout;
    private final Map<Action, Handler> handlers = new ConcurrentHashMap<>();
    private volatile @Nullable Transport toOther;

    /** It holds the written shard. Of the searched ones, every third is only on the other node. */
    SingleNodeCluster(ShardId written, List<ShardId> searched) {
        SortedMap<String, Layout.Member> nodes = new TreeMap<>();
        for (String name : List.of(NODE, OTHER)) nodes.put(name, new Layout.Member(name, "", "", "", true, false));
        SortedMap<ShardId, Layout.Assignment> shards = new TreeMap<>();
        shards.put(written, new Layout.Assignment(NODE, 0, false, List.of(), List.of()));
        for (int i = 0; i < searched.size(); i++) {
            List<String> replicas = i % 3 == 0 ? List.of() : List.of(NODE);
            shards.put(searched.get(i), new Layout.Assignment(OTHER, 0, false, replicas, List.of()));
        }
        layout = new Layout(1, 1, NODE, nodes, shards);
    }

    /** From now on, calls to the other node go from the one transport to the other. */
    void connect(Transport own, Transport other) {
        handlers.forEach(other::register);
        toOther = own;
    }

    void disconnect() {
        toOther = null;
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
        Transport wire = toOther;
        if (wire != null && node.equals(OTHER)) return wire.call(node, action, request, timeout);
        return Objects.requireNonNull(handlers.get(action)).handle(NODE, request);
    }

    @Override
    public void register(Action action, Handler handler) {
        handlers.put(action, handler);
    }
}
