package io.sluice.rest.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.json.Json;
import io.sluice.rest.IndexExpression;
import io.sluice.rest.IndexResolver;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.ShardRef;
import io.sluice.search.request.Refinements;
import java.util.List;

/** Shards know only their index's name, so the aliases that a body may name are looked up before they see it. */
final class BodyAliases {
    private BodyAliases() {}

    static SearchBody resolved(SearchBody body, List<ShardRef> shards, IndexResolver resolver) {
        return withBoostsByIndex(body.namesIndexField() ? withAliases(body, shards, resolver) : body, resolver);
    }

    private static SearchBody withAliases(SearchBody body, List<ShardRef> shards, IndexResolver resolver) {
        ObjectNode json = (ObjectNode) Json.parse(body.bytes());
        ObjectNode byIndex = json.putObject(Refinements.ALIASES);
        for (ShardRef shard : shards) {
            IndexMetadata index = resolver.cached().byUuid(shard.index().uuid());
            if (index != null && !byIndex.has(shard.index().name()))
                index.aliases()
                        .fieldNames()
                        .forEachRemaining(byIndex.putArray(shard.index().name())::add);
        }
        return new SearchBody(Json.toBytes(json));
    }

    private static SearchBody withBoostsByIndex(SearchBody body, IndexResolver resolver) {
        List<Refinements.IndexBoost> boosts = body.request().refinements().indexBoosts();
        if (boosts.isEmpty()) return body;
        ObjectNode json = (ObjectNode) Json.parse(body.bytes());
        ObjectNode byIndex = json.putObject("indices_boost");
        for (Refinements.IndexBoost each : boosts) {
            for (IndexMetadata index :
                    IndexExpression.of(List.of(each.pattern())).andClosed().indices(resolver.cached())) {
                if (!byIndex.has(index.name())) byIndex.put(index.name(), each.boost());
            }
        }
        return new SearchBody(Json.toBytes(json));
    }
}
