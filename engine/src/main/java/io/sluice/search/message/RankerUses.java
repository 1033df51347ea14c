package io.sluice.search.message;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Attachment;
import io.sluice.catalog.Catalog;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.query.ltr.Ranker;
import io.sluice.query.ltr.RankerParser;
import java.util.ArrayList;
import java.util.List;

/** The {@code sltr} queries of a search. One node looks their names up, and every shard loads what it found by its tag. */
public final class RankerUses {
    /** A node holds all that they name while it searches. */
    private static final int MAX_QUERIES = 16;

    private RankerUses() {}

    /** The body with the tag of each one's model or feature set. It throws a 404 if the catalog has none of that name. */
    public static SearchBody resolve(SearchBody body, Catalog catalog) {
        JsonNode json = Json.parse(body.bytes());
        for (ObjectNode query : in(json)) {
            Ranker.Kind kind = query.has("model") ? Ranker.Kind.MODEL : Ranker.Kind.FEATURESET;
            String name = query.get(kind.label()).asText();
            Attachment found = catalog.extensions()
                    .attachment(kind.stored(), Ranker.nameIn(query.path("store").asText(""), name));
            if (found == null) throw kind.missing(name);
            query.put(RankerParser.TAG, found.tag());
        }
        return new SearchBody(Json.toBytes(json));
    }

    /** One for each query, which is 0 until it is resolved. */
    static List<Long> tagsIn(JsonNode body) {
        return in(body).stream()
                .map(query -> query.path(RankerParser.TAG).asLong())
                .toList();
    }

    private static List<ObjectNode> in(JsonNode body) {
        List<ObjectNode> found = new ArrayList<>();
        find(body, found);
        if (found.size() > MAX_QUERIES)
            throw SluiceException.illegalArgument("a search may have at most " + MAX_QUERIES + " [sltr] queries");
        return found;
    }

    private static void find(JsonNode node, List<ObjectNode> found) {
        if (node.size() == 1
                && node.get(RankerParser.TYPE) instanceof ObjectNode query
                && (query.path("model").isTextual() || query.path("featureset").isTextual())) {
            found.add(query);
        } else if (node.isArray()) {
            node.forEach(element -> find(element, found));
        } else {
            // These two hold a user's own data.
            node.forEachEntry((name, value) -> {
                if (!name.equals("params") && !name.equals("meta")) find(value, found);
            });
        }
    }
}
