package io.sluice.search.insight;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.Json;
import java.util.Set;
import java.util.TreeSet;

/** A search body without its values, so that searches from one template read the same and show nobody's words. */
final class QueryShape {
    private static final int MAX_LENGTH = 300;
    /** Their values name fields. */
    private static final Set<String> NAMING = Set.of("field", "fields", "path", "sort");

    private QueryShape() {}

    static String of(byte[] body) {
        return inside(Json.parse(body), false);
    }

    private static String inside(JsonNode json, boolean naming) {
        if (!json.isContainerNode()) return naming ? json.asText() : "";
        Set<String> parts = new TreeSet<>();
        if (json.isArray()) json.forEach(element -> parts.add(inside(element, naming)));
        json.forEachEntry((key, value) -> {
            String rest = key.equals("params") ? "" : inside(value, NAMING.contains(key));
            parts.add(rest.isEmpty() ? key : key + "(" + rest + ")");
        });
        parts.remove("");
        String shape = String.join(", ", parts);
        return shape.length() > MAX_LENGTH ? shape.substring(0, MAX_LENGTH) + "..." : shape;
    }
}
