package io.sluice.indices.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.mapping.MappingMerger;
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
                merged.set(key, key.equals("properties") ? replaced(below, above) : blend(below, above));
            else merged.set(key, value);
        });
        return merged;
    }

    /** The stronger fields come last, since the later of two spellings of one name wins. */
    private static ObjectNode replaced(ObjectNode weaker, ObjectNode stronger) {
        ObjectNode kept = weaker.deepCopy();
        stronger.fieldNames().forEachRemaining(kept::remove);
        return kept.setAll(stronger);
    }

    /** For composable templates: objects are merged, and a field or a dynamic template is replaced whole, in its place. */
    static ObjectNode overlay(ObjectNode weaker, ObjectNode stronger) {
        return overlay(MappingMerger.expanded(weaker), MappingMerger.expanded(stronger), "");
    }

    private static ObjectNode overlay(ObjectNode weaker, ObjectNode stronger, String prefix) {
        ObjectNode merged = Json.object().setAll(weaker);
        stronger.forEachEntry((key, value) -> merged.set(key, overlaid(key, weaker.path(key), value, prefix)));
        return merged;
    }

    private static JsonNode overlaid(String key, JsonNode weaker, JsonNode stronger, String prefix) {
        if (key.equals("type") && stronger.isNull() && weaker.isTextual()) return weaker;
        if (key.equals("dynamic_templates") && isNamedList(weaker) && isNamedList(stronger)) {
            Map<String, JsonNode> named = byName(weaker);
            named.putAll(byName(stronger));
            return Json.MAPPER.createArrayNode().addAll(named.values());
        }
        if (!(weaker instanceof ObjectNode below && stronger instanceof ObjectNode above)) return stronger;
        if (key.equals("_meta")) return blend(below, above);
        if (!key.equals("properties")) return stronger;
        ObjectNode merged = Json.object().setAll(below);
        above.forEachEntry((name, field) -> merged.set(name, overlaidField(below.path(name), field, prefix + name)));
        return merged;
    }

    private static JsonNode overlaidField(JsonNode weaker, JsonNode stronger, String name) {
        if (!(weaker instanceof ObjectNode below
                && stronger instanceof ObjectNode above
                && MappingMerger.isObject(below)
                && MappingMerger.isObject(above))) return stronger;
        MappingMerger.requireSameKindOfObject(below, above, name);
        return overlay(below, above, name + ".");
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
