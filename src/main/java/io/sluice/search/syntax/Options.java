package io.sluice.search.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.common.SluiceException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The keys of one JSON object. {@link #finish} refuses any that nobody asked for, so none is ignored. */
public final class Options {
    private final String owner;
    private final JsonNode object;
    private final Set<String> taken = new HashSet<>();

    /** The owner is the object's name in errors. */
    public Options(String owner, JsonNode object) {
        if (!object.isObject()) throw SluiceException.parsing("[" + owner + "] must be an object");
        this.owner = owner;
        this.object = object;
    }

    /** An array's elements, or the value itself, or nothing for null. */
    public static List<JsonNode> oneOrMany(@Nullable JsonNode value) {
        if (value == null) return List.of();
        return value.isArray() ? value.valueStream().toList() : List.of(value);
    }

    /** The value, or null if it is absent or JSON's null. */
    public @Nullable JsonNode take(String key) {
        JsonNode value = object.get(key);
        if (value == null) return null;
        taken.add(key);
        return value.isNull() ? null : value;
    }

    public JsonNode required(String key) {
        JsonNode value = take(key);
        if (value == null) throw SluiceException.illegalArgument("[" + owner + "] requires [" + key + "]");
        return value;
    }

    public @Nullable JsonNode scalar(String key) {
        JsonNode value = take(key);
        if (value != null && !value.isValueNode()) throw wrong(key, "a single value");
        return value;
    }

    public @Nullable String text(String key) {
        JsonNode value = scalar(key);
        return value == null ? null : value.asText();
    }

    public String requiredText(String key) {
        if (!required(key).isValueNode()) throw wrong(key, "a single value");
        return required(key).asText();
    }

    /** One of the choices, in lower case, or null. */
    public @Nullable String choice(String key, String... choices) {
        String text = text(key);
        if (text == null) return null;
        String lower = text.toLowerCase(Locale.ROOT);
        if (!List.of(choices).contains(lower)) throw wrong(key, "one of " + List.of(choices));
        return lower;
    }

    public boolean flag(String key, boolean fallback) {
        String text = choice(key, "true", "false");
        return text == null ? fallback : text.equals("true");
    }

    public double number(String key, double fallback) {
        String text = text(key);
        try {
            double value = text == null ? fallback : Double.parseDouble(text);
            if (text != null && !Double.isFinite(value)) throw wrong(key, "a finite number");
            return value;
        } catch (NumberFormatException e) {
            throw wrong(key, "a number");
        }
    }

    public int integer(String key, int fallback) {
        double value = number(key, fallback);
        if (value != (int) value) throw wrong(key, "a whole number that fits in 32 bits");
        return (int) value;
    }

    public int atLeast(int least, String key, int fallback) {
        int value = integer(key, fallback);
        if (value >= least) return value;
        throw SluiceException.illegalArgument("[" + key + "] must be greater than or equal to " + least + ". Found ["
                + value + "] in [" + owner + "]");
    }

    public void finish() {
        if (taken.size() == object.size()) return;
        for (Map.Entry<String, JsonNode> entry : object.properties()) {
            if (!taken.contains(entry.getKey())) {
                throw SluiceException.parsing("[" + owner + "] does not support [" + entry.getKey() + "]");
            }
        }
    }

    private SluiceException wrong(String key, String expected) {
        return SluiceException.parsing(
                "[" + key + "] of [" + owner + "] must be " + expected + ", but is " + object.get(key));
    }
}
