package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.util.LinkedHashMap;
import java.util.Map;

/** OpenSearch's two ways to lay a stronger mapping over a weaker one. Neither argument is changed. */
final class MappingLayers {
    private MappingLayers() {}

    /** For legacy templates: a field at the top, even an object, is replaced whole, and so is the list of dynamic templates. */
    static ObjectNode blend(ObjectNode weaker, ObjectNode stronger) {
        ObjectNode merged = Json.object().setAll(weaker);
        stronger.forEachEntry((key, value) -> {
            if (weaker.get(key) instanceof ObjectNode below && value instanceof ObjectNode above)
                merged.set(key, key.equals("properties") ? below.deepCopy().setAll(above) : blend(below, above));
            else merged.set(key, value);
        });
        return merged;
    }

    /** For composable templates: objects are merged, and a field or a dynamic template is replaced whole, in its place. */
    static ObjectNode overlay(ObjectNode weaker, ObjectNode stronger) {
        ObjectNode merged = Json.object().setAll(weaker);
        stronger.forEachEntry((key, value) -> merged.set(key, overlaid(key, weaker.path(key), value)));
        return merged;
    }

    private static JsonNode overlaid(String key, JsonNode weaker, JsonNode stronger) {
        if (key.equals("dynamic_templates") && isNamedList(weaker) && isNamedList(stronger)) {
            Map<String, JsonNode> named = byName(weaker);
            named.putAll(byName(stronger));
            return Json.MAPPER.createArrayNode().addAll(named.values());
        }
        if (!(weaker instanceof ObjectNode below && stronger instanceof ObjectNode above)) return stronger;
        if (key.equals("_meta")) return blend(below, above);
        if (!key.equals("properties")) return stronger;
        ObjectNode merged = Json.object().setAll(below);
        above.forEachEntry((name, field) -> merged.set(
                name,
                isObject(below.path(name)) && isObject(field)
                        ? overlay((ObjectNode) below.get(name), (ObjectNode) field)
                        : field));
        return merged;
    }

    private static boolean isObject(JsonNode field) {
        String type = field.path("type").asText("object");
        return field.isObject() && (type.equals("object") || type.equals("nested"));
    }

    private static boolean isNamedList(JsonNode list) {
        return list.isArray() && list.valueStream().allMatch(entry -> entry.isObject() && entry.size() == 1);
    }

    private static Map<String, JsonNode> byName(JsonNode list) {
        Map<String, JsonNode> named = new LinkedHashMap<>();
        list.forEach(entry -> named.put(entry.fieldNames().next(), entry));
        return named;
    }
}
