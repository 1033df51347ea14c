package io.sluice.query.ltr;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;

/** Reads what a trainer wrote. Each has many members that no score depends on, so those that are not asked for are passed over. */
final class ModelJson {
    private ModelJson() {}

    static SluiceException malformed(String reason) {
        return SluiceException.illegalArgument("cannot read the model: " + reason);
    }

    static SluiceException unsupported(String what) {
        return SluiceException.illegalArgument("models with " + what + " are not supported");
    }

    static JsonNode array(JsonNode owner, String name) {
        if (owner.path(name).isArray()) return owner.get(name);
        throw malformed("[" + name + "] must be an array");
    }

    static int asInt(JsonNode owner, String name) {
        return asInt(name, owner.path(name));
    }

    static int asInt(String name, JsonNode value) {
        if (value.isIntegralNumber() && value.canConvertToInt()) return value.intValue();
        throw malformed("[" + name + "] must be a whole number");
    }

    static double asDouble(JsonNode owner, String name) {
        return asDouble(name, owner.path(name));
    }

    private static double asDouble(String name, JsonNode value) {
        if (value.isNumber() && Double.isFinite(value.doubleValue())) return value.doubleValue();
        throw malformed("[" + name + "] must be a finite number");
    }

    static float asFloat(JsonNode owner, String name) {
        return asFloat(name, owner.path(name));
    }

    static float asFloat(String name, JsonNode value) {
        // Rounding a double again could miss the float that the digits were printed from.
        float number = Float.parseFloat(Double.toString(asDouble(name, value)));
        if (Float.isFinite(number)) return number;
        throw malformed("[" + name + "] is too large for a float");
    }
}
