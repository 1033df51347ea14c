package io.sluice.rest.document;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.common.Json;
import io.sluice.common.Wildcards;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Answers {@code stored_fields} from the source, since no field is stored apart from it. */
final class StoredFields {
    private final List<String> patterns;
    private final Map<String, String> types = new HashMap<>();
    private final ObjectNode values = Json.object();

    private StoredFields(List<String> patterns) {
        this.patterns = patterns;
    }

    /** The values of the named fields that are mapped with {@code store}. */
    static ObjectNode read(ObjectNode mappings, byte[] source, List<String> patterns) {
        StoredFields fields = new StoredFields(patterns);
        fields.choose(mappings, "");
        if (!fields.types.isEmpty()) fields.collect(Json.parse(source), "");
        return fields.values;
    }

    private void choose(JsonNode mapping, String path) {
        if (mapping.path("store").asBoolean()
                && patterns.stream().anyMatch(pattern -> Wildcards.matches(pattern, path))) {
            types.put(path, mapping.path("type").asText());
        }
        mapping.path("properties").forEachEntry((name, field) -> choose(field, child(path, name)));
    }

    private void collect(JsonNode value, String path) {
        if (value.isArray()) value.forEach(element -> collect(element, path));
        else if (value.isObject()) value.forEachEntry((name, member) -> collect(member, child(path, name)));
        else if (!value.isNull() && types.containsKey(path))
            add(values.withArrayProperty(path), types.get(path), value);
    }

    private static void add(ArrayNode values, String type, JsonNode value) {
        switch (type) {
            case "long", "integer", "short", "byte" -> values.add(value.asLong());
            case "double", "float", "half_float", "scaled_float" -> values.add(value.asDouble());
            case "boolean" -> values.add(value.asBoolean());
            default -> values.add(value.asText());
        }
    }

    private static String child(String path, String name) {
        return path.isEmpty() ? name : path + "." + name;
    }
}
