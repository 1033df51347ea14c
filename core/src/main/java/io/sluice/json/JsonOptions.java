package io.sluice.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads one JSON object of options, and remembers which were read so that {@link #finish} can refuse the rest. As in
 * OpenSearch, a number or a flag may be written as a string, and one value stands for a list of one.
 */
public final class JsonOptions {
    /** So many are found sooner in a list than in a hash table. */
    private static final int FEW_OPTIONS = 8;

    private final JsonNode node;
    private final String owner;
    private final Function<String, SluiceException> failure;

    /** Of the options that are there. Most that are asked for are not, and every search asks for dozens. */
    private final Collection<String> read;

    private final @Nullable ObjectNode changed;

    /** Errors name the owner of the options, such as "[match] query". */
    public JsonOptions(JsonNode node, String owner, Function<String, SluiceException> failure) {
        this(node, owner, failure, Json.object());
    }

    /** One that keeps no {@link #changed} values, which a search would pay for and never read. */
    public static JsonOptions ofSearch(JsonNode node, String owner, Function<String, SluiceException> failure) {
        return new JsonOptions(node, owner, failure, null);
    }

    private JsonOptions(
            JsonNode node, String owner, Function<String, SluiceException> failure, @Nullable ObjectNode changed) {
        this.changed = changed;
        if (!node.isObject()) throw failure.apply(owner + " must be a JSON object");
        this.node = node;
        this.read = node.size() <= FEW_OPTIONS ? new ArrayList<>(node.size()) : new HashSet<>();
        this.owner = owner;
        this.failure = failure;
    }

    /** The raw value, or null if it is absent or JSON's null. */
    public @Nullable JsonNode get(String name) {
        JsonNode value = node.get(name);
        if (value == null) return null;
        if (!read.contains(name)) read.add(name);
        return value.isNull() ? null : value;
    }

    public JsonNode require(String name) {
        JsonNode value = get(name);
        if (value == null) throw failure.apply(owner + " requires [" + name + "]");
        return value;
    }

    public String requireText(String name) {
        require(name);
        return text(name, "");
    }

    public @Nullable String text(String name) {
        JsonNode value = get(name);
        if (value == null) return null;
        if (!value.isValueNode()) throw invalid(name, "must be a single value");
        if (changed != null) changed.set(name, value);
        return value.asText();
    }

    public String text(String name, String fallback) {
        String value = Objects.requireNonNullElse(text(name), fallback);
        if (changed != null && value.equals(fallback)) changed.remove(name);
        return value;
    }

    public boolean flag(String name, boolean fallback) {
        if (get(name) == null) return fallback;
        String text = text(name, String.valueOf(fallback));
        if (!text.equals("true") && !text.equals("false")) throw invalid(name, "must be true or false");
        boolean value = text.equals("true");
        if (changed != null && value != fallback) changed.put(name, value);
        return value;
    }

    public int integer(String name, int fallback, int least, int most) {
        double value = number(name, fallback);
        if (value != Math.rint(value) || value < least || value > most) {
            throw invalid(name, "must be a whole number from " + least + " to " + most);
        }
        if (changed != null && value != fallback) changed.put(name, (int) value);
        return (int) value;
    }

    /** A finite number, unless the fallback is not. */
    public double number(String name, double fallback) {
        if (changed == null && get(name) instanceof IntNode whole) return whole.intValue();
        String text = text(name);
        if (text == null) return fallback;
        double value;
        try {
            value = Double.parseDouble(text);
        } catch (NumberFormatException e) {
            throw invalid(name, "must be a number");
        }
        if (!Double.isFinite(value)) throw invalid(name, "must be finite");
        if (changed == null) return value;
        if (value == fallback) changed.remove(name);
        else changed.put(name, value);
        return value;
    }

    /** The constant of that name, in either case. */
    public <E extends Enum<E>> E choice(String name, E fallback) {
        if (get(name) == null) return fallback;
        String text = text(name, fallback.name().toLowerCase(Locale.ROOT));
        E[] choices = fallback.getDeclaringClass().getEnumConstants();
        for (E choice : choices) {
            if (choice.name().equalsIgnoreCase(text)) return choice;
        }
        throw invalid(name, "must be one of " + Arrays.toString(choices).toLowerCase(Locale.ROOT));
    }

    public List<JsonNode> list(String name) {
        return oneOrMany(get(name));
    }

    /** An array's elements, or the value itself, or nothing for null. */
    public static List<JsonNode> oneOrMany(@Nullable JsonNode value) {
        if (value == null) return List.of();
        if (!value.isArray()) return List.of(value);
        JsonNode[] elements = new JsonNode[value.size()];
        for (int i = 0; i < elements.length; i++) elements[i] = value.get(i);
        return List.of(elements);
    }

    public List<String> texts(String name) {
        List<String> texts = new ArrayList<>();
        for (JsonNode value : list(name)) {
            if (!value.isValueNode() || value.isNull()) throw invalid(name, "must hold only strings and numbers");
            texts.add(value.asText());
        }
        return texts;
    }

    /** As {@link #texts}, for an index setting, where a lone string lists its values with commas. */
    public List<String> words(String name) {
        List<String> texts = texts(name);
        if (!node.path(name).isTextual()) return texts;
        return Arrays.stream(texts.getFirst().split(",", -1))
                .map(String::strip)
                .filter(word -> !word.isEmpty())
                .toList();
    }

    /** Accepts an option only when it asks for what happens anyway. */
    public void onlyDefault(String name, String fallback) {
        if (!text(name, fallback).equalsIgnoreCase(fallback))
            throw invalid(name, "is supported only as [" + fallback + "]");
        if (changed != null) changed.remove(name);
    }

    /** The whole object, which must not be changed. This reads none of it. */
    public JsonNode given() {
        return node;
    }

    /** The single values read so far that differ from their fallbacks. Callers may add to it. */
    public ObjectNode changed() {
        return Objects.requireNonNull(changed);
    }

    public void finish() {
        if (read.size() == node.size()) return;
        for (var option : node.properties()) {
            if (!read.contains(option.getKey())) throw error("does not support [" + option.getKey() + "]");
        }
    }

    public SluiceException invalid(String name, String rule) {
        String given = String.valueOf(node.get(name));
        String shown = given.length() > 100 ? given.substring(0, 100) + "..." : given;
        return failure.apply("[" + name + "] of " + owner + " " + rule + ", but was " + shown);
    }

    public SluiceException error(String complaint) {
        return failure.apply(owner + " " + complaint);
    }
}
