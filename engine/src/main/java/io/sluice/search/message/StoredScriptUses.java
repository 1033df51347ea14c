package io.sluice.search.message;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.util.Map;
import java.util.function.UnaryOperator;

/** The places where a search names a stored script. One node fills in their sources, so every shard runs the same ones. */
public final class StoredScriptUses {
    /** The only key of a script but {@code script}. */
    static final String OF_TERMS_SET = "minimum_should_match_script";

    private StoredScriptUses() {}

    /** The body with each id replaced by its script's source. */
    public static SearchBody inline(SearchBody body, UnaryOperator<String> sources) {
        JsonNode json = Json.parse(body.bytes());
        long[] characters = {0};
        fill(json, id -> {
            String source = sources.apply(id);
            characters[0] += source.length();
            SearchBody.requireSmall(characters[0]);
            return source;
        });
        return new SearchBody(Json.toBytes(json));
    }

    /** Changes the tree, and returns whether it named any. */
    static boolean fill(JsonNode node, UnaryOperator<String> sources) {
        boolean found = false;
        if (node.isArray()) {
            for (JsonNode element : node) found |= fill(element, sources);
        }
        for (Map.Entry<String, JsonNode> member : node.properties()) {
            JsonNode value = member.getValue();
            if (!value.isContainerNode() || member.getKey().equals("meta")) continue;
            boolean isScript =
                    member.getKey().equals("script") || member.getKey().equals(OF_TERMS_SET);
            if (isScript && value.path("id").isValueNode() && value.size() == (value.has("params") ? 2 : 1)) {
                ((ObjectNode) value)
                        .put("source", sources.apply(value.get("id").asText()))
                        .remove("id");
                found = true;
            } else if (!isScript || !value.has("params")) {
                found |= fill(value, sources);
            }
        }
        return found;
    }
}
