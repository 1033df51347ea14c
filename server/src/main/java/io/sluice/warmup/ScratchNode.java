package io.sluice.warmup;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.index.IndexResources;
import io.sluice.indices.IndexResolver;
import io.sluice.json.Json;
import io.sluice.mapping.Schemas;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryLedger;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.rest.document.DocumentEndpoints;
import io.sluice.rest.search.SearchEndpoints;
import io.sluice.runtime.Scheduler;
import io.sluice.search.SearchService;
import io.sluice.write.primary.Primaries;
import io.sluice.write.route.WriteRouter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.util.IOUtils;

/** A node's document and search endpoints over one scratch shard, with threads and caches of their own. */
final class ScratchNode implements Closeable {
    /** The index whose only shard is the scratch shard. */
    static final String WRITTEN = "written";

    /** Each shard of this index is the scratch shard again, so that there are answers to merge. */
    static final String SEARCHED = "searched";

    static final Duration PATIENCE = Duration.ofSeconds(20);

    private final Deque<Closeable> parts = new ArrayDeque<>();
    private final Map<String, Route> routes = new HashMap<>();
    private final SingleNodeCluster alone;
    private final ScratchShard shard;

    ScratchNode(Path folder) throws IOException {
        IndexMetadata index = index(WRITTEN, 1);
        IndexMetadata searched = index(SEARCHED, 6);
        CatalogService catalog = new FixedCatalog(
                new Catalog(WRITTEN, 1, new TreeMap<>(Map.of(WRITTEN, index, SEARCHED, searched)), List.of()));
        alone = new SingleNodeCluster(index.shard(0), searched.shardIds());
        Schemas schemas = new Schemas(catalog);
        try {
            IndexResources resources = new IndexResources();
            MemoryLedger memory = MemoryLedger.forWholeHeap();
            parts.push(resources::close);
            Primaries primaries = new Primaries(catalog, schemas, alone, alone, Scheduler.system(), memory);
            parts.push(primaries::close);
            shard = new ScratchShard(index.shard(0), folder, resources, primaries);
            parts.push(shard);
            shard.start();
            WriteRouter writes = new WriteRouter(catalog, alone, alone, Scheduler.system(), MemoryBudget.UNLIMITED);
            parts.push(writes::close);
            SearchService searches =
                    new SearchService(shard, alone, alone, catalog, schemas, new SimpleMeterRegistry(), memory);
            parts.push(searches::close);
            IndexResolver resolver = new IndexResolver(catalog);
            DocumentEndpoints documents =
                    new DocumentEndpoints(writes, resolver, (name, _) -> resolver.forWrite(name, Scope.ALL), schemas);
            offer(documents.routes());
            offer(new SearchEndpoints(searches, resolver, documents::source).routes());
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(parts);
            throw e;
        }
    }

    private static IndexMetadata index(String name, int shards) {
        return new IndexMetadata(
                name, name, 0, shards, 0, 1_000, Json.object(), WarmUpRequests.mappings(), 1, Json.object());
    }

    private void offer(List<Route> more) {
        for (Route route : more) routes.put(route.name(), route);
    }

    List<Route> routes() {
        return List.copyOf(routes.values());
    }

    SingleNodeCluster cluster() {
        return alone;
    }

    ScratchShard shard() {
        return shard;
    }

    /** Waits for the answer's body. */
    byte[] send(WarmUpRequests.Request request) {
        Map<String, String> params = new HashMap<>(request.params());
        params.put("index", request.index());
        RestResponse response = Objects.requireNonNull(routes.get(request.route()))
                .handler()
                .handle(new RestRequest("POST", params, request.body().getBytes(StandardCharsets.UTF_8)))
                .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        var _ = response.lastCheck().replacement();
        return response.body();
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(parts);
    }
}
