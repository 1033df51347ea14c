package io.sluice.rest.document;

import io.sluice.access.Scope;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexCreator;
import io.sluice.indices.IndexResolver;
import io.sluice.mapping.Schemas;
import io.sluice.memory.MemoryClaim;
import io.sluice.rest.RestRequest;
import io.sluice.rest.Route;
import io.sluice.rest.search.CopyReads;
import io.sluice.write.Document;
import io.sluice.write.route.WriteRouter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every route of this package. */
public final class DocumentEndpoints {
    private final List<Route> routes = new ArrayList<>();
    private final Dispatcher dispatcher;
    private final IndexResolver resolver;

    public DocumentEndpoints(WriteRouter router, IndexResolver resolver, IndexCreator creator, Schemas schemas) {
        this.resolver = resolver;
        dispatcher = new Dispatcher(router, resolver, creator, schemas);
        routes.addAll(new WriteEndpoints(dispatcher, resolver).routes());

        routes.addAll(new PublishEndpoints(router, resolver).routes());
    }

    /** See {@link io.sluice.rest.Sources}. */
    public CompletableFuture<Optional<byte[]>> source(
            String index, String id, @Nullable String routing, Scope scope, MemoryClaim memory) {
        GetRequest get = new GetRequest(new RestRequest("GET", Map.of("index", index, "id", id), new byte[0]));
        get.routing = routing;
        get.confineTo(scope, resolver.cached());
        return dispatcher.get(List.of(get), false, memory).thenApply(_ -> {
            SluiceException error = get.error();
            if (error != null) throw error;
            return Optional.ofNullable(get.found()).map(Document::source);
        });
    }

    /** For a node that is no part of a cluster, whose primaries answer every get. */
    public List<Route> routes() {
        return routes(null);
    }

    public List<Route> routes(@Nullable CopyReads copies) {
        return Stream.concat(routes.stream(), new GetEndpoints(dispatcher, resolver, copies).routes().stream())
                .toList();
    }
}
