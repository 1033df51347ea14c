package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.Formats;
import io.sluice.catalog.IndexMetadata;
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
import io.sluice.write.Routing;
import io.sluice.write.route.WriteRouter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Tells {@code sluice export-left-behind} of a shard's deletes after a sequence number, a page at a time. No search shows them. */
public record LeftBehindEndpoint(IndexResolver resolver, WriteRouter writes) {
    public List<Route> routes() {
        return List.of(Route.named("replication.deletes", Role.ADMIN)
                .on("POST", "/_plugins/_replication/{index}/_deletes")
                .body()
                .to(this::list));
    }

    private CompletableFuture<RestResponse> list(RestRequest request) {
        Formats.requireLevel(Formats.LINEAGE_LEVEL, "listing deletes");
        ObjectNode body = Bodies.object(request.json(), "deletes", "shard", "after");
        long after = body.path("after").asLong(-1);
        if (after < -1 || after == Long.MAX_VALUE)
            throw SluiceException.invalid("[after] must be a sequence number, or -1");
        return resolver.latest().thenCompose(catalog -> {
            IndexMetadata index = IndexResolver.single(
                            catalog, request.required("index"), request.user().scope())
                    .index();
            if (index.region() == null || index.isImported())
                throw SluiceException.illegalArgument("[" + index.name() + "] is neither fenced nor promoted");
            int shard = body.path("shard").asInt(-1);
            if (shard < 0 || shard >= index.shards())
                throw SluiceException.invalid("[shard] must be from 0 to " + (index.shards() - 1));
            var get = new WriteRouter.Item(index, index.shard(shard), LeftBehindDelete.listAfter(after));
            return writes.execute(List.of(get), WriteRouter.Refresh.NO, WriteRouter.MAX_WAIT)
                    .thenApply(results -> describe(results.outcomes().getFirst(), Routing.Spread.of(index), shard));
        });
    }

    /** A marker has no routing key, so a delete that had one is given another that leads to its shard. */
    private static RestResponse describe(Outcome outcome, Routing.Spread spread, int shard) {
        if (outcome instanceof Outcome.Failed failed) throw failed.cause();
        String key = IntStream.iterate(0, number -> number + 1)
                .mapToObj(String::valueOf)
                .filter(each -> spread.shardOf(each) == shard)
                .findFirst()
                .orElseThrow();
        ObjectNode answer = Json.object();
        ArrayNode deletes = answer.putArray("deletes");
        for (LeftBehindDelete each : LeftBehindDelete.listIn(((Outcome.Found) outcome).document()))
            deletes.addObject()
                    .put("id", each.id())
                    .put("routing", spread.shardOf(each.id()) == shard ? each.id() : key)
                    .put("seq_no", each.seqNo())
                    .put("version", each.version());
        return RestResponse.ok(answer);
    }
}
