package io.sluice.rest.document;

import io.sluice.catalog.IndexMetadata;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.memory.MemoryClaim;
import io.sluice.rest.IndexExpression;
import io.sluice.rest.IndexResolver;
import io.sluice.rest.IndexTarget;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.security.Role;
import io.sluice.write.route.WriteRouter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Refresh, flush and force merge. A published checkpoint is durable, so a flush is a refresh. */
final class PublishEndpoints {
    private static final Logger LOG = LoggerFactory.getLogger(PublishEndpoints.class);

    private final WriteRouter router;
    private final IndexResolver resolver;

    PublishEndpoints(WriteRouter router, IndexResolver resolver) {
        this.router = router;
        this.resolver = resolver;
    }

    List<Route> routes() {
        return List.of(
                route("refresh", Role.WRITE, "GET POST").to(this::refresh),
                route("flush", Role.WRITE, "GET POST")
                        .params("force", "wait_if_ongoing")
                        .to(this::flush),
                route("forcemerge", Role.ADMIN, "POST")
                        .params(
                                "max_num_segments",
                                "only_expunge_deletes",
                                "flush",
                                "primary_only",
                                "wait_for_completion")
                        .to(this::forceMerge));
    }

    private static Route.Builder route(String name, Role role, String methods) {
        return Route.named(name, role)
                .on(methods, "/_" + name, "/{index}/_" + name)
                .params(IndexExpression.PARAMS);
    }

    private CompletableFuture<RestResponse> refresh(RestRequest request) {
        return indices(request).thenCompose(indices -> router.refresh(indices).thenApply(_ -> done(indices)));
    }

    private CompletableFuture<RestResponse> flush(RestRequest request) {
        if (request.flag("force", false) && !request.flag("wait_if_ongoing", true)) {
            throw SluiceException.invalid("wait_if_ongoing must be true for a force flush");
        }
        return refresh(request);
    }

    private CompletableFuture<RestResponse> forceMerge(RestRequest request) {
        int maxSegments = request.integer("max_num_segments", -1);
        boolean onlyDeletes = request.flag("only_expunge_deletes", false);
        boolean wait = request.flag("wait_for_completion", true);
        if (maxSegments != -1 && maxSegments < 1)
            throw SluiceException.illegalArgument("[max_num_segments] must be at least 1");
        if (maxSegments != -1 && onlyDeletes) {
            throw SluiceException.invalid(
                    "cannot set only_expunge_deletes and max_num_segments at the same time, those two parameters are mutually exclusive");
        }
        return indices(request).thenCompose(indices -> {
            CompletableFuture<Void> merged = router.forceMerge(indices, Math.max(0, maxSegments), onlyDeletes);
            if (wait || merged.isDone()) return merged.thenApply(_ -> done(indices));
            var _ = merged.whenComplete((_, failure) -> {
                if (failure != null)
                    LOG.warn(
                            "a force merge that no client waits for failed: {}",
                            Failures.unwrap(failure).getMessage());
            });
            return CompletableFuture.completedFuture(
                    RestResponse.ok(Json.object().put("acknowledged", true)));
        });
    }

    private CompletableFuture<List<IndexMetadata>> indices(RestRequest request) {
        return resolver.resolve(IndexExpression.of(request))
                .thenApply(targets -> targets.stream().map(IndexTarget::index).toList());
    }

    private static RestResponse done(List<IndexMetadata> indices) {
        return Answers.object(MemoryClaim.uncounted(), null, out -> {
            Answers.writeShards(
                    out, indices.stream().mapToInt(IndexMetadata::shards).sum());
            return 200;
        });
    }
}
