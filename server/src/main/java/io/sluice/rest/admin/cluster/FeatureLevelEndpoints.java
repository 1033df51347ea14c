package io.sluice.rest.admin.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.cluster.ClusterAdmin;
import io.sluice.error.SluiceException;
import io.sluice.indices.metadata.Bodies;
import io.sluice.json.Json;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.security.Role;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Shows the feature level, and raises it at the end of a rolling upgrade. */
public record FeatureLevelEndpoints(ClusterAdmin admin) {
    private static final String PATH = "/_cluster/feature_level";

    public List<Route> routes() {
        return List.of(
                Route.named("cluster.get_feature_level", Role.READ)
                        .on("GET", PATH)
                        .to(_ -> show()),
                Route.named("cluster.put_feature_level", Role.ADMIN)
                        .on("PUT", PATH)
                        .body()
                        .to(this::raise));
    }

    private CompletableFuture<RestResponse> raise(RestRequest request) {
        JsonNode level = Bodies.object(request.json(), "feature_level", "level").path("level");
        if (!level.isInt()) throw SluiceException.parsing("[level] must be given, as a whole number");
        return admin.raiseFeatureLevel(level.intValue(), PlacementEndpoints.admit(request))
                .thenCompose(_ -> show());
    }

    private CompletableFuture<RestResponse> show() {
        return admin.featureLevels().thenApply(levels -> {
            int possible =
                    levels.highest().values().stream().min(Integer::compare).orElse(levels.level());
            ObjectNode body = Json.object().put("level", levels.level()).put("highest_level", possible);
            ObjectNode nodes = body.putObject("nodes");
            levels.highest().forEach((node, highest) -> nodes.putObject(node).put("highest_level", highest));
            return RestResponse.ok(body);
        });
    }
}
