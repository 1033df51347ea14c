package io.sluice.rest.document;

import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.indices.DeletedIndexRetry;
import io.sluice.indices.IndexExpression;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.IndexTarget;
import io.sluice.memory.MemoryClaim;
import io.sluice.rest.IndexParams;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.security.Role;
import io.sluice.write.route.WriteRouter;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Refresh and flush. A published checkpoint is durable, so a flush is a refresh. */
final class PublishEndpoints {
    private final WriteRouter router;
    private final IndexResolver resolver;

    PublishEndpoints(WriteRouter router, IndexResolver resolver) {
        this.router = router;
        this.resolver = resolver;
    }

    List<Route> routes() {
        return List.of(
                route("refresh").to(this::refresh),
                route("flush").params("force", "wait_if_ongoing").to(this::flush));
    }

    private static Route.Builder route(String name) {
        return Route.named(name, Role.WRITE)
                .on("GET POST", "/_" + name, "/{index}/_" + name)
                .params(IndexParams.NAMES);
    }

    private CompletableFuture<RestResponse> refresh(RestRequest request) {
        IndexExpression expression = IndexParams.of(request);
        List<String> names = request.list("index");
        boolean onlyIndices =
                !names.isEmpty() && resolver.cached().indices().keySet().containsAll(names);
        // A write may have been acknowledged by an index that this node does not yet know to have the alias or fit the
        // pattern.
        return (onlyIndices
                        ? resolver.resolve(expression)
                        : resolver.latest().thenCompose(_ -> resolver.resolve(expression)))
                .thenCompose(targets -> new DeletedIndexRetry(resolver, expression)
                        .apply(targets.stream().map(IndexTarget::index).toList(), router::refresh))
                .thenApply(PublishEndpoints::done);
    }

    private CompletableFuture<RestResponse> flush(RestRequest request) {
        if (request.flag("force", false) && !request.flag("wait_if_ongoing", true)) {
            throw SluiceException.invalid("wait_if_ongoing must be true for a force flush");
        }
        return refresh(request);
    }

    private static RestResponse done(List<IndexMetadata> indices) {
        return DocumentAnswers.object(MemoryClaim.uncounted(), null, out -> {
            DocumentAnswers.writeShards(
                    out, indices.stream().mapToInt(IndexMetadata::shards).sum());
            return 200;
        });
    }
}
