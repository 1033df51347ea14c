package io.sluice.search.message;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.mapping.field.MappedAddress;
import io.sluice.mapping.field.MappedField;
import io.sluice.search.aggregation.Aggregations;
import java.util.List;

/**
 * The sources of {@code composite} aggregations whose keys are IP addresses. Every shard and the sum must order keys alike, and a field
 * may be a keyword in another index. So one node decides, and marks those sources in the body.
 */
public final class AddressSources {
    private AddressSources() {}

    /** Returns the same body if it has none. */
    public static SearchBody mark(SearchBody body, List<Schema> searched) {
        JsonNode json = Json.parse(body.bytes());
        return markIn(json, searched) ? new SearchBody(Json.toBytes(json)) : body;
    }

    private static boolean markIn(JsonNode parent, List<Schema> searched) {
        boolean found = false;
        for (JsonNode aggregation : parent.path(parent.hasNonNull("aggs") ? "aggs" : "aggregations")) {
            JsonNode sources = aggregation.path("composite").path("sources");
            for (JsonNode named : sources.isArray() ? sources : List.of(sources)) {
                for (JsonNode source : named) {
                    if (!(source.path("terms") instanceof ObjectNode terms) || terms.hasNonNull("script")) continue;
                    if (!isAnAddress(terms.path("field").asText(), searched)) continue;
                    terms.put(Aggregations.BY_ADDRESS, true);
                    found = true;
                }
            }
            found |= markIn(aggregation, searched);
        }
        return found;
    }

    private static boolean isAnAddress(String name, List<Schema> searched) {
        boolean mapped = false;
        for (Schema schema : searched) {
            MappedField field = schema.field(name);
            if (field != null && !(field instanceof MappedAddress)) return false;
            mapped |= field != null;
        }
        return mapped;
    }
}
