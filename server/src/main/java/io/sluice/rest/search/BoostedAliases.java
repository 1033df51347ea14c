package io.sluice.rest.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.json.Json;
import io.sluice.rest.IndexExpression;
import io.sluice.rest.IndexResolver;
import io.sluice.search.message.SearchBody;
import io.sluice.search.request.Refinements;
import java.util.List;

/** Shards know only their index's name, so the aliases in {@code indices_boost} are replaced before they see it. */
final class BoostedAliases {
    private BoostedAliases() {}

    static SearchBody resolved(SearchBody body, IndexResolver resolver) {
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
