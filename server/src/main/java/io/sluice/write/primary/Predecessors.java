package io.sluice.write.primary;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.id.ShardId;
import io.sluice.runtime.SafetyTimes;
import io.sluice.runtime.Scheduler;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Hands a primary's {@link WriteTimes} to the next one, so that a query which meets a move can still tell what came after it. A
 * primary that gets no answer goes on without them. Thread-safe.
 */
final class Predecessors {
    private static final Transport.Action ACTION = new Transport.Action("write-times", Transport.Lane.CONTROL);

    /** No query is held for longer. */
    private static final Duration USEFUL_FOR = Duration.ofMillis(SafetyTimes.REQUEST_DEADLINE);

    private record Term(ShardId shard, long number) {}

    private final ClusterView cluster;
    private final Transport transport;
    private final Scheduler scheduler;
    private final Map<Term, WriteTimes> kept = new ConcurrentHashMap<>();
    private Map<ShardId, Layout.Assignment> assignments;

    /** For each shard whose primary should be here, the node that was to have it before. */
    private Map<ShardId, String> formerNodes = Map.of();

    Predecessors(ClusterView cluster, Transport transport, Scheduler scheduler) {
        this.cluster = cluster;
        this.transport = transport;
        this.scheduler = scheduler;
        this.assignments = cluster.layout().shards();
        transport.register(ACTION, (_, request) -> CompletableFuture.completedFuture(answer(new Decoder(request))));
        cluster.onChange(this::onLayout);
    }

    private synchronized void onLayout(Layout layout) {
        String local = cluster.localNode();
        Map<ShardId, String> former = new HashMap<>();
        layout.shards().forEach((shard, now) -> {
            if (!local.equals(now.primary())) return;
            Layout.Assignment before = assignments.get(shard);
            String node = before == null ? null : before.primary();
            if (local.equals(node)) node = formerNodes.get(shard);
            if (node != null) former.put(shard, node);
        });
        formerNodes = former;
        assignments = layout.shards();
    }

    private synchronized @Nullable String formerNode(ShardId shard) {
        return formerNodes.get(shard);
    }

    /**
     * Call it once the term is won, when its predecessor can publish nothing more. Only the term just before will do, since another
     * may have given the same sequence numbers to other writes.
     */
    void onOpened(ShardId shard, long term, WriteTimes times) {
        kept.put(new Term(shard, term), times);
        String node = kept.containsKey(new Term(shard, term - 1)) ? cluster.localNode() : formerNode(shard);
        if (node == null) return;
        Encoder request = new Encoder();
        shard.writeTo(request);
        long askedMillis = scheduler.millis();
        var _ = transport
                .call(node, ACTION, request.number(term - 1).toBytes(), USEFUL_FOR)
                .thenAccept(reply -> times.inherit(
                        new Decoder(reply).list(WriteTimes.Ages::readFrom), askedMillis, scheduler.millis()));
    }

    void onStopped(ShardId shard, long term) {
        scheduler.after(USEFUL_FOR.toMillis(), () -> kept.remove(new Term(shard, term)));
    }

    private byte[] answer(Decoder request) {
        WriteTimes times = kept.get(new Term(ShardId.readFrom(request), request.number()));
        List<WriteTimes.Ages> ages = times == null ? List.of() : times.ages(scheduler.millis());
        return new Encoder().list(ages, WriteTimes.Ages::writeTo).toBytes();
    }
}
