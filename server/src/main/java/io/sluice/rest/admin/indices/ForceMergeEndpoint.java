package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.indices.DeletedIndexRetry;
import io.sluice.indices.IndexExpression;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.IndexTarget;
import io.sluice.indices.health.HealthWatch;
import io.sluice.indices.health.LongWait;
import io.sluice.json.Json;
import io.sluice.rest.IndexParams;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.security.Role;
import io.sluice.write.route.WriteRouter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@code _forcemerge}. */
public record ForceMergeEndpoint(IndexResolver resolver, WriteRouter router, HealthWatch health) {
    private static final Logger LOG = LoggerFactory.getLogger(ForceMergeEndpoint.class);

    public List<Route> routes() {
        return List.of(Route.named("forcemerge", Role.ADMIN)
                .on("POST", "/_forcemerge", "/{index}/_forcemerge")
                .params(IndexParams.NAMES)
                .params("max_num_segments", "only_expunge_deletes", "flush", "primary_only", "wait_for_completion")
                .to(this::forceMerge));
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
        IndexExpression expression = IndexParams.of(request);
        return resolver.resolve(expression).thenCompose(targets -> {
            List<IndexMetadata> indices =
                    targets.stream().map(IndexTarget::index).toList();
            CompletableFuture<List<IndexMetadata>> merged = new DeletedIndexRetry(resolver, expression)
                    .apply(indices, left -> router.forceMerge(left, Math.max(0, maxSegments), onlyDeletes));
            if (!wait && !merged.isDone()) return CompletableFuture.completedFuture(leaveRunning(merged));
            IndexExpression names = IndexExpression.lenient(
                    indices.stream().map(IndexMetadata::name).toList(),
                    request.user().scope());
            return LongWait.unlessReplicasAreHeldUp(health, names, "the merge", merged)
                    .thenApply(ForceMergeEndpoint::done);
        });
    }

    private static RestResponse leaveRunning(CompletableFuture<?> merged) {
        var _ = merged.whenComplete((_, failure) -> {
            if (failure != null)
                LOG.warn(
                        "a force merge that no client waits for failed: {}",
                        Failures.unwrap(failure).getMessage());
        });
        return RestResponse.ok(Json.object().put("acknowledged", true));
    }

    private static RestResponse done(List<IndexMetadata> indices) {
        int shards = indices.stream().mapToInt(IndexMetadata::shards).sum();
        ObjectNode answer = Json.object();
        answer.putObject("_shards")
                .put("total", shards)
                .put("successful", shards)
                .put("failed", 0);
        return RestResponse.ok(answer);
    }
}
