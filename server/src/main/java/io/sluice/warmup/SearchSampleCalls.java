package io.sluice.warmup;

import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.id.ShardId;
import io.sluice.schema.Records;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a node that has never searched a shard learn its searches from a node that has. */
final class SearchSampleCalls {
    private static final Transport.Action ASK = new Transport.Action("warmup/searches", Transport.Lane.SEARCH);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Logger LOG = LoggerFactory.getLogger(SearchSampleCalls.class);

    private final SearchSample own;
    private final Transport transport;
    private final ClusterView cluster;

    /** From here on it answers for this node too. */
    SearchSampleCalls(SearchSample own, Transport transport, ClusterView cluster) {
        this.own = own;
        this.transport = transport;
        this.cluster = cluster;
        transport.register(
                ASK,
                (_, request) -> CompletableFuture.supplyAsync(() -> Records.toBytes(new Sample(own.of(
                        Set.copyOf(Records.fromBytes(request, Wanted.class).shards()))))));
    }

    /** It asks one started copy of each shard, a replica if there is one, and waits for them. */
    void learn(Set<ShardId> shards) {
        Layout layout = cluster.layout();
        Map<String, List<ShardId>> byNode = new TreeMap<>();
        for (ShardId shard : shards) {
            Layout.Assignment placed = layout.shards().get(shard);
            if (placed == null) continue;
            Stream.concat(placed.replicas().stream().sorted(), Stream.ofNullable(placed.primary()))
                    .filter(node -> !node.equals(cluster.localNode())
                            && layout.isAlive(node)
                            && !placed.loading().contains(node))
                    .findFirst()
                    .ifPresent(node ->
                            byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(shard));
        }
        byNode.forEach(this::ask);
    }

    private record Wanted(List<ShardId> shards) {}

    private record Sample(List<PastSearch> searches) {}

    private void ask(String node, List<ShardId> shards) {
        byte[] request = Records.toBytes(new Wanted(shards));
        try {
            Records.fromBytes(transport.call(node, ASK, request, TIMEOUT).join(), Sample.class)
                    .searches()
                    .forEach(own::add);
        } catch (CompletionException e) {
            LOG.info("{} did not tell its searches: {}", node, e.getMessage());
        }
    }
}
