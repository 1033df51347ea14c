package io.sluice.node;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.binary.Formats;
import io.sluice.catalog.CatalogService;
import io.sluice.cluster.ClusterAdmin;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.cluster.StatusDelta;
import io.sluice.membership.ClusterMember;
import io.sluice.membership.OperatorOrder;
import io.sluice.schema.Records;
import io.sluice.transport.Broadcast;
import io.sluice.transport.Transport;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** {@link ClusterAdmin} through this node. */
final class NodeAdmin implements ClusterAdmin {
    private static final Transport.Action STATUS = new Transport.Action("cluster/status", Transport.Lane.CONTROL);

    private final ClusterMember cluster;
    private final CatalogService catalog;
    private final Transport transport;

    NodeAdmin(ClusterMember cluster, CatalogService catalog, Transport transport, Supplier<NodeStatus> status) {
        this.cluster = cluster;
        this.catalog = catalog;
        this.transport = transport;
        transport.register(
                STATUS,
                (_, request) -> CompletableFuture.supplyAsync(() -> {
                    // Release 0.5.0 sends nothing, and takes no notice of what it is sent.
                    List<String> indices = request.length == 0 ? List.of() : new Decoder(request).strings();
                    NodeStatus wanted =
                            indices.isEmpty() ? status.get() : status.get().narrowedTo(Set.copyOf(indices));
                    return Records.toBytes(StatusDelta.between(StatusDelta.NOTHING, wanted));
                }));
    }

    @Override
    public CompletableFuture<ClusterStatus> status(List<String> indices) {
        Stream<String> alive = cluster.layout().nodes().keySet().stream().filter(cluster.layout()::isAlive);
        List<String> asked =
                Stream.concat(Stream.of(cluster.localNode()), alive).distinct().toList();
        return Broadcast.call(
                        transport, asked, STATUS, new Encoder().strings(indices).toBytes())
                .thenApplyAsync(replies -> {
                    SortedMap<String, NodeStatus> answers = new TreeMap<>();
                    replies.forEach((node, reply) -> answers.put(
                            node, Records.fromBytes(reply, StatusDelta.class).applyTo(StatusDelta.NOTHING)));
                    return new ClusterStatus(layoutAsHeard(), answers);
                });
    }

    @Override
    public CompletableFuture<Void> move(List<Move> moves, Origin origin) {
        return order(new OperatorOrder.MoveCopies(moves), origin);
    }

    @Override
    public CompletableFuture<Void> drain(String node, boolean draining, Origin origin) {
        return order(new OperatorOrder.Drain(node, draining), origin);
    }

    @Override
    public CompletableFuture<FeatureLevels> featureLevels() {
        return cluster.roll().thenApplyAsync(roll -> {
            SortedMap<String, Integer> highest = new TreeMap<>();
            roll.processes().forEach(entry -> highest.put(entry.name(), entry.highestLevel()));
            return new FeatureLevels(roll.office().level(), highest);
        });
    }

    /** The catalog is then written in the new version, which keeps older releases out even if the roll is lost. */
    @Override
    public CompletableFuture<Void> raiseFeatureLevel(int level, Origin origin) {
        return order(new OperatorOrder.RaiseLevel(level), origin).thenCompose(_ -> {
            Formats.learnOfLevel(level);
            return catalog.update(UnaryOperator.identity()).thenAccept(_ -> {});
        });
    }

    /** What the caller does next must not take membership's turn. */
    private CompletableFuture<Void> order(OperatorOrder order, Origin origin) {
        return cluster.order(order, origin::isAwaited).whenCompleteAsync((_, _) -> {});
    }

    /** It names no controller once none has been at work here for as long as an election takes. */
    private Layout layoutAsHeard() {
        Layout last = cluster.layout();
        return cluster.knowsController()
                ? last
                : new Layout(last.epoch(), last.version(), "", last.nodes(), last.shards(), last.lastOrders());
    }
}
