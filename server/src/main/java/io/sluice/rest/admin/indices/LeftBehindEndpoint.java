package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.Formats;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Region;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.metadata.Bodies;
import io.sluice.json.Json;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.security.Role;
import io.sluice.write.LeftBehindDelete;
import io.sluice.write.Outcome;
import io.sluice.write.route.WriteRouter;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tells {@code sluice export-left-behind} the versions of a fenced index's deletes, which no search shows. */
public record LeftBehindEndpoint(IndexResolver resolver, WriteRouter writes) {
    private static final int MAX_IDS = 1_000;

    public List<Route> routes() {
        return List.of(Route.named("replication.deletes", Role.ADMIN)
                .on("POST", "/_plugins/_replication/{index}/_deletes")
                .body()
                .to(this::versions));
    }

    private CompletableFuture<RestResponse> versions(RestRequest request) {
        Formats.requireLevel(Formats.LINEAGE_LEVEL, "the versions of deletes");
        ObjectNode body = Bodies.object(request.json(), "deletes", "shard", "ids");
        JsonNode ids = body.path("ids");
        if (!ids.isArray() || ids.size() > MAX_IDS || !ids.valueStream().allMatch(JsonNode::isTextual))
            throw SluiceException.invalid("[ids] must be a list of at most " + MAX_IDS + " strings");
        return resolver.latest().thenCompose(catalog -> {
            IndexMetadata index = IndexResolver.single(
                            catalog, request.required("index"), request.user().scope())
                    .index();
            if (index.region() == null || index.region().role() != Region.Role.FENCED)
                throw SluiceException.illegalArgument("[" + index.name() + "] is not fenced");
            int shard = body.path("shard").asInt(-1);
            if (shard < 0 || shard >= index.shards())
                throw SluiceException.invalid("[shard] must be from 0 to " + (index.shards() - 1));
            List<WriteRouter.Item> gets = ids.valueStream()
                    .map(id -> new WriteRouter.Item(index, index.shard(shard), LeftBehindDelete.find(id.asText())))
                    .toList();
            return writes.execute(gets, WriteRouter.Refresh.NO, WriteRouter.MAX_WAIT)
                    .thenApply(results -> describe(results.outcomes()));
        });
    }

    /** An id whose delete has been forgotten is left out. */
    private static RestResponse describe(List<Outcome> outcomes) {
        ObjectNode answer = Json.object();
        ObjectNode versions = answer.putObject("versions");
        for (Outcome outcome : outcomes) {
            if (outcome instanceof Outcome.Failed failed) throw failed.cause();
            if (outcome instanceof Outcome.Found found)
                versions.put(found.document().id(), found.document().revision().version());
        }
        return RestResponse.ok(answer);
    }
}
