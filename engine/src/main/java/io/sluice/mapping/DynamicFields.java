package io.sluice.mapping;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.mapping.date.DateFormat;
import java.math.BigInteger;
import java.time.ZoneOffset;
import java.util.regex.Pattern;

/** The mapping that a new field gets from its first value, by OpenSearch's rules. */
final class DynamicFields {
    private static final DateFormat ISO = DateFormat.of("strict_date_optional_time");
    private static final DateFormat SLASHED = DateFormat.of("yyyy/MM/dd HH:mm:ss||yyyy/MM/dd||epoch_millis");
    private static final Pattern WHOLE = Pattern.compile("[+-]?\\d{1,19}");
    private static final Pattern DECIMAL = Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d++)?");

    private DynamicFields() {}

    static ObjectNode definition(JsonToken token, String text, ObjectNode rootMapping) {
        return switch (token) {
            case VALUE_NUMBER_INT -> typed("long");
            case VALUE_NUMBER_FLOAT -> typed("float");
            case VALUE_STRING -> ofString(text, rootMapping);
            default -> typed("boolean");
        };
    }

    static ObjectNode typed(String type) {
        return Json.object().put("type", type);
    }

    private static ObjectNode ofString(String text, ObjectNode rootMapping) {
        if (DECIMAL.matcher(text).matches()) {
            if (rootMapping.path("numeric_detection").asBoolean(false)) return typed(isLong(text) ? "long" : "float");
        } else if (rootMapping.path("date_detection").asBoolean(true)) {
            if (ISO.tryParse(text, ZoneOffset.UTC, false).isPresent()) return typed("date");
            if (SLASHED.tryParse(text, ZoneOffset.UTC, false).isPresent())
                return typed("date").put("format", SLASHED.pattern()).put("print_format", "yyyy/MM/dd HH:mm:ss");
        }
        ObjectNode definition = typed("text");
        definition.putObject("fields").set("keyword", typed("keyword").put("ignore_above", 256));
        return definition;
    }

    private static boolean isLong(String text) {
        return WHOLE.matcher(text).matches() && new BigInteger(text).bitLength() < Long.SIZE;
    }
}
