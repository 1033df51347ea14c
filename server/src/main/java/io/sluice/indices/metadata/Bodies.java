package io.sluice.indices.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import java.util.List;
import java.util.Map;

/** Strict reading of the objects in a request's body. */
public final class Bodies {
    private Bodies() {}

    /** The value as an object with no other fields than these. An absent value is an empty object. */
    public static ObjectNode object(JsonNode value, String what, String... knownFields) {
        ObjectNode object = anyObject(value, what);
        for (Map.Entry<String, JsonNode> field : object.properties()) {
            if (!List.of(knownFields).contains(field.getKey())) {
                throw SluiceException.parsing("[" + what + "] unknown field [" + field.getKey() + "], expected one of "
                        + List.of(knownFields));
            }
        }
        return object;
    }

    public static ObjectNode anyObject(JsonNode value, String what) {
        if (value.isMissingNode() || value.isNull()) return Json.object();
        if (value instanceof ObjectNode object) return object;
        throw SluiceException.parsing("[" + what + "] must be an object");
    }

    public static String text(JsonNode parent, String field) {
        if (!parent.hasNonNull(field)) throw SluiceException.illegalArgument("[" + field + "] is required");
        return scalar(parent.get(field), field);
    }

    public static String scalar(JsonNode value, String what) {
        if (!value.isValueNode() || value.isNull())
            throw SluiceException.parsing("[" + what + "] must be a string, a number or a boolean");
        return value.asText();
    }

    public static boolean flag(JsonNode value, String what) {
        return parseFlag(what, scalar(value, what));
    }

    /** Also for a flag in a URL. The name is for the error. */
    public static boolean parseFlag(String name, String value) {
        return switch (value) {
            case "true" -> true;
            case "false" -> false;
            default ->
                throw SluiceException.illegalArgument("Failed to parse value [" + value + "] of [" + name
                        + "] as only [true] or [false] are allowed.");
        };
    }
}
