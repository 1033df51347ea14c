package io.sluice.indices.health;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.cluster.ClusterView;
import io.sluice.id.Release;
import io.sluice.id.ShardId;
import io.sluice.index.LocalCopies;
import io.sluice.index.ShardView;
import io.sluice.index.reader.LiveSegment;
import io.sluice.json.Json;
import io.sluice.memory.MemoryLedger;
import io.sluice.metrics.TrafficTotals;
import io.sluice.schema.Records;
import io.sluice.search.SearchService;
import io.sluice.search.insight.CostRanking;
import io.sluice.search.insight.SearchCounts;
import io.sluice.transport.Broadcast;
import io.sluice.transport.Transport;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Collects from every live node the figures that placement has no use for: document counts, traffic and process statistics. */
public final class NodeReports {
    private static final Transport.Action DOCS = new Transport.Action("admin.docs", Transport.Lane.CONTROL);
    private static final Transport.Action PROCESS = new Transport.Action("admin.process", Transport.Lane.CONTROL);

    private static final Transport.Action TRAFFIC = new Transport.Action("admin.traffic", Transport.Lane.CONTROL);

    private static final Transport.Action SEARCHED = new Transport.Action("admin.searched", Transport.Lane.CONTROL);

    private final ClusterView cluster;
    private final Transport transport;
    private final LocalCopies copies;

    /** The documents in one copy's current checkpoint. */
    public record Docs(long live, long deleted, long segments) {}

    /** The documents of each copy that answered, by node and then by shard. */
    public record DocCounts(Map<String, JsonNode> byNode) {
        public static final DocCounts NONE = new DocCounts(Map.of());

        public @Nullable Docs of(WantedCopy copy) {
            JsonNode node = copy.node() == null ? null : byNode.get(copy.node());
            JsonNode docs = node == null
                    ? null
                    : node.get(copy.index().shard(copy.shard()).toString());
            return docs == null
                    ? null
                    : new Docs(
                            docs.path(0).asLong(),
                            docs.path(1).asLong(),
                            docs.path(2).asLong());
        }

        /** From the first copy that serves, which is the primary's if it does. */
        @Nullable
        Docs of(ShardHealth shard) {
            return shard.copies().stream()
                    .filter(WantedCopy::serving)
                    .map(this::of)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
        }

        /** Null if any shard is unknown, since a partial sum would pass for the whole. */
        public @Nullable Long sum(ClusterHealth health, ToLongFunction<Docs> figure) {
            long sum = 0;
            for (ShardHealth shard : health.shards().toList()) {
                Docs docs = of(shard);
                if (docs == null) return null;
                sum += figure.applyAsLong(docs);
            }
            return sum;
        }
    }

    public NodeReports(
            ClusterView cluster,
            Transport transport,
            LocalCopies copies,
            TrafficTotals traffic,
            MemoryLedger memory,
            SearchService searches) {
        this.cluster = cluster;
        this.transport = transport;
        this.copies = copies;
        transport.register(
                TRAFFIC,
                (_, request) -> CompletableFuture.supplyAsync(() -> Json.toBytes(localTraffic(
                        traffic,
                        searches,
                        Records.fromBytes(request, TrafficRequest.class).user()))));
        transport.register(
                SEARCHED,
                (_, _) -> CompletableFuture.supplyAsync(
                        () -> Json.toBytes(searches.counts().byShard())));
        transport.register(DOCS, (_, _) -> CompletableFuture.supplyAsync(() -> Json.toBytes(localDocs())));
        transport.register(
                PROCESS,
                (_, _) -> CompletableFuture.supplyAsync(() -> Json.toBytes(ProcessStats.read(memory, searches))));
    }

    public CompletableFuture<DocCounts> docs(Collection<String> nodes) {
        return ask(DOCS, nodes).thenApply(DocCounts::new);
    }

    /** See {@link ProcessStats}. */
    public CompletableFuture<Map<String, JsonNode>> processes(Collection<String> nodes) {
        return ask(PROCESS, nodes);
    }

    private record TrafficRequest(@Nullable String user) {}

    /** See {@link TrafficTotals}. Each adds its {@link CostRanking} of that user's searches, or for null of all. */
    public CompletableFuture<Map<String, JsonNode>> traffic(Collection<String> nodes, @Nullable String user) {
        return ask(TRAFFIC, nodes, Records.toBytes(new TrafficRequest(user)));
    }

    /** See {@link SearchCounts#byShard}. */
    public CompletableFuture<Map<String, JsonNode>> searched(Collection<String> nodes) {
        return ask(SEARCHED, nodes);
    }

    private CompletableFuture<Map<String, JsonNode>> ask(Transport.Action action, Collection<String> nodes) {
        return ask(action, nodes, new byte[0]);
    }

    /** A node that does not answer in time is left out. */
    private CompletableFuture<Map<String, JsonNode>> ask(
            Transport.Action action, Collection<String> nodes, byte[] request) {
        return Broadcast.call(transport, nodes, action, request).thenApplyAsync(replies -> {
            Map<String, JsonNode> answers = new TreeMap<>();
            replies.forEach((node, reply) -> answers.put(node, Json.parse(reply)));
            return answers;
        });
    }

    private static ObjectNode localTraffic(TrafficTotals totals, SearchService searches, @Nullable String user) {
        ObjectNode json = totals.read()
                .put("release", Release.VERSION)
                .put("cpu_millis", ProcessStats.cpuMillis())
                .put("processors", Runtime.getRuntime().availableProcessors());
        json.set("search_threads", searches.threadFigures());
        return json.set("costliest", searches.ranking().costliest(user, System.nanoTime()));
    }

    private ObjectNode localDocs() {
        ObjectNode docs = Json.object();
        for (ShardId shard : cluster.layout().shards().keySet()) {
            LocalCopies.ProvenView proven = copies.acquire(shard);
            if (proven == null) continue;
            try (ShardView view = proven.view()) {
                int removed = LiveSegment.removedFrom(view.reader());
                docs.putArray(shard.toString())
                        .add(view.reader().maxDoc() - removed)
                        .add(removed)
                        .add(view.reader().leaves().size());
            }
        }
        return docs;
    }
}
