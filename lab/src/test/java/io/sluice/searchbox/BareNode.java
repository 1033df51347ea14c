package io.sluice.searchbox;

import com.fasterxml.jackson.databind.JsonNode;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sluice.access.Scope;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.id.ShardId;
import io.sluice.index.IndexResources;
import io.sluice.index.LocalCopies;
import io.sluice.index.ShardView;
import io.sluice.indices.IndexResolver;
import io.sluice.json.Json;
import io.sluice.mapping.Schemas;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryLedger;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.rest.admin.indices.NewIndices;
import io.sluice.rest.document.DocumentEndpoints;
import io.sluice.rest.search.SearchEndpoints;
import io.sluice.runtime.Scheduler;
import io.sluice.search.SearchService;
import io.sluice.shard.Freshness;
import io.sluice.warmup.FixedCatalogs;
import io.sluice.write.primary.Primaries;
import io.sluice.write.route.WriteRouter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** A node's endpoints for bulks and searches over the shards of one index, with no network, log or bucket. */
final class BareNode implements LocalCopies, Closeable {
    private static final String INDEX = "shop";

    private final Deque<Closeable> parts = new ArrayDeque<>();
    private final Map<String, Route> routes = new HashMap<>();
    private final List<SavedShard> shards = new ArrayList<>();
    private final IndexMetadata index;
    private final WriteRouter writes;

    /** The scratch folder is deleted at the end. */
    BareNode(JsonNode definition, @Nullable Path saved, Path scratch) throws IOException {
        parts.push(() -> IOUtils.rm(scratch));
        index = NewIndices.of(INDEX, definition);
        CatalogService catalog = FixedCatalogs.of(index);
        OneNode node = new OneNode(index.shardIds());
        Schemas schemas = new Schemas(catalog);
        MemoryLedger memory = MemoryLedger.forWholeHeap();
        IndexResources resources = new IndexResources(memory);
        parts.push(resources::close);
        Primaries primaries = new Primaries(catalog, schemas, node, node, Scheduler.system(), memory);
        parts.push(primaries::close);
        for (ShardId id : index.shardIds()) {
            String name = String.valueOf(shards.size());
            Path from = saved == null ? null : saved.resolve(name);
            shards.add(new SavedShard(id, from, scratch.resolve(name), resources, primaries));
            parts.push(shards.getLast());
        }
        writes = new WriteRouter(catalog, node, node, Scheduler.system(), MemoryBudget.UNLIMITED);
        parts.push(writes::close);
        SearchService searches =
                new SearchService(this, node, node, catalog, schemas, new SimpleMeterRegistry(), memory);
        parts.push(searches::close);
        IndexResolver resolver = new IndexResolver(catalog);
        DocumentEndpoints documents =
                new DocumentEndpoints(writes, resolver, (name, _) -> resolver.forWrite(name, Scope.ALL), schemas);
        for (Route route : documents.routes()) routes.put(route.name(), route);
        for (Route route : new SearchEndpoints(searches, resolver, documents::source).routes())
            routes.put(route.name(), route);
    }

    void bulk(String body) {
        JsonNode answer = Json.parse(send("bulk", body.getBytes(StandardCharsets.UTF_8)));
        if (answer.path("errors").asBoolean())
            throw new IllegalStateException("a write failed: " + answer.findValue("error"));
    }

    byte[] search(byte[] body) {
        return send("search", body);
    }

    private byte[] send(String route, byte[] body) {
        RestResponse response = Objects.requireNonNull(routes.get(route))
                .handler()
                .handle(new RestRequest("POST", new HashMap<>(Map.of("index", INDEX)), body))
                .join();
        var _ = response.lastCheck().replacement();
        if (response.status() != 200)
            throw new IllegalStateException(new String(response.body(), StandardCharsets.UTF_8));
        return response.body();
    }

    /** Returns whether there was anything new. */
    boolean refresh() throws IOException {
        boolean changed = false;
        for (SavedShard shard : shards) changed |= shard.publish();
        return changed;
    }

    /** Refreshes until no merge is left, so that runs agree on the segments. */
    void settle() throws IOException {
        while (refresh() || isMerging()) LockSupport.parkNanos(200_000);
    }

    void mergeTo(int segments) throws IOException {
        writes.forceMerge(List.of(index), segments, false).join();
        settle();
    }

    private boolean isMerging() {
        return writes.stats(List.of(index)).join().values().stream().anyMatch(shard -> shard.mergesRunning() > 0);
    }

    void saveTo(Path folder) throws IOException {
        for (int i = 0; i < shards.size(); i++) shards.get(i).saveTo(folder.resolve(String.valueOf(i)));
    }

    long segments() {
        return writes.stats(List.of(index)).join().values().stream()
                .mapToLong(shard -> shard.segments())
                .sum();
    }

    @Override
    public @Nullable ProvenView acquire(ShardId shard) {
        ShardView view = shards.get(shard.number()).storage.acquire();
        return view == null ? null : new ProvenView(view, freshness(shard));
    }

    @Override
    public Freshness freshness(ShardId shard) {
        return () -> 0;
    }

    @Override
    public CompletableFuture<Void> awaitSeqNo(ShardId shard, long seqNo) {
        return CompletableFuture.allOf();
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(parts);
    }
}
