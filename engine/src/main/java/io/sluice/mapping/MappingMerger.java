package io.sluice.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.mapping.field.Mapped;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedObject;
import io.sluice.mapping.field.MappedObject.Nesting;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lays one mapping over another, as JSON, and expands dotted names into objects. {@link MappingCompiler} then checks
 * the result, and {@link #requireCompatible} that indexed values keep their meaning.
 *
 * @param keepExisting whether a field that is already mapped stays as it is, as when two documents race to add it
 */
public record MappingMerger(int maxDepth, boolean keepExisting) {
    /** JSON that nests deeper is neither read nor written. */
    private static final int DEEPEST = 1_000;

    /** The parameters that do not change how a value, once accepted, is indexed. */
    private static final Set<String> UPDATABLE = Set.of(
            "fields",
            "copy_to",
            "meta",
            "ignore_above",
            "ignore_malformed",
            "coerce",
            "search_analyzer",
            "search_quote_analyzer",
            "eager_global_ordinals",
            "use_similarity");

    ObjectNode merge(ObjectNode current, ObjectNode addition) {
        ObjectNode merged = current.deepCopy();
        mergeObject(merged, addition, "", 1);
        return merged;
    }

    /** The same mapping with no dots in its names. Its index's own limit on depth is not known yet. */
    public static ObjectNode expanded(ObjectNode mapping) {
        ObjectNode expanded = new MappingMerger(DEEPEST, false).merge(mapping.objectNode(), mapping);
        markEmptyObjects(expanded);
        return expanded;
    }

    /** A merge drops empty {@code properties}, without which the next would take the object for a field that lacks its type. */
    private static void markEmptyObjects(JsonNode parent) {
        for (JsonNode child : parent.path("properties")) {
            if (child instanceof ObjectNode object && object.isEmpty()) object.putObject("properties");
            else markEmptyObjects(child);
        }
    }

    /** Throws a 400 if a later definition of an object says otherwise of whether it is nested. One without a type says nothing. */
    public static void requireSameKindOfObject(JsonNode earlier, JsonNode later, String name) {
        if (later.hasNonNull("type") && isNested(earlier) != isNested(later))
            throw nestingChanged(isNested(earlier), name);
    }

    private static SluiceException nestingChanged(boolean wasNested, String name) {
        return SluiceException.illegalArgument("cannot change object mapping from "
                + (wasNested ? "nested to non-nested" : "non-nested to nested") + " for [" + name + "]");
    }

    public static boolean isObject(JsonNode definition) {
        return definition.path("type").asText("object").equals("object") || isNested(definition);
    }

    static boolean isNested(JsonNode definition) {
        return definition.path("type").asText().equals("nested");
    }

    static void requireCompatible(Mapped before, @Nullable Mapped after, String name) {
        if (before instanceof MappedObject object && after instanceof MappedObject next) {
            requireSameNesting(object.nesting(), next.nesting(), name);
            if (object.enabled() != next.enabled()) throw conflict(name, "enabled", object.enabled(), next.enabled());
            object.children()
                    .forEach((key, child) ->
                            requireCompatible(child, next.children().get(key), object.prefix() + key));
        } else if (before instanceof MappedField field && after instanceof MappedField next) {
            for (Mapped side : List.of(before, after)) {
                side.definition().forEachEntry((parameter, _) -> {
                    String was = valueOf(field, parameter);
                    String is = valueOf(next, parameter);
                    if (!UPDATABLE.contains(parameter) && !Objects.equals(was, is))
                        throw conflict(name, parameter, shown(was), shown(is));
                });
            }
            for (MappedField subfield : field.subfields()) {
                next.subfields().stream()
                        .filter(other -> other.name().equals(subfield.name()))
                        .forEach(other -> requireCompatible(subfield, other, subfield.name()));
            }
        }
    }

    private static void requireSameNesting(@Nullable Nesting was, @Nullable Nesting is, String name) {
        if (Objects.equals(was, is)) return;
        if (was == null || is == null) throw nestingChanged(was != null, name);
        throw was.inParent() != is.inParent()
                ? conflict(name, "include_in_parent", was.inParent(), is.inParent())
                : conflict(name, "include_in_root", was.inRoot(), is.inRoot());
    }

    /** Null if it is not set. Only for an analyzer does that mean the one named "default". */
    private static @Nullable String valueOf(MappedField field, String parameter) {
        JsonNode value = field.definition().get(parameter);
        if (value == null) return parameter.equals("analyzer") ? "default" : null;
        return value.isContainerNode() ? value.toString() : value.asText();
    }

    private static String shown(@Nullable String value) {
        return value == null ? "not set" : value;
    }

    /** Some clients write null for each option that they do not set, so it changes nothing. */
    private void mergeObject(ObjectNode target, JsonNode source, String prefix, int depth) {
        if (depth > maxDepth) throw tooDeep(maxDepth, prefix);
        source.forEachEntry((option, value) -> {
            if (!option.equals("properties") && !(value.isNull() && target.has(option))) target.set(option, value);
        });
        JsonNode properties = source.path("properties");
        if (!properties.isObject() && !properties.isMissingNode()) {
            throw SluiceException.mapping("[" + prefix + "properties] must be an object");
        }
        properties.forEachEntry((name, definition) -> mergeProperty(target, name, definition, prefix, depth));
    }

    private void mergeProperty(ObjectNode parent, String name, JsonNode definition, String prefix, int depth) {
        if (name.isBlank()) throw SluiceException.illegalArgument("name cannot be empty string");
        if (!definition.isObject()) throw SluiceException.mapping("Expected map for property [" + prefix + name + "]");
        int dot = name.indexOf('.');
        if (dot >= 0) {
            ObjectNode implied = Json.object();
            implied.putObject("properties").set(name.substring(dot + 1), definition);
            mergeProperty(parent, name.substring(0, dot), implied, prefix, depth);
            return;
        }
        ObjectNode siblings = parent.withObjectProperty("properties");
        JsonNode existing = siblings.get(name);
        if (isObject(definition) && (existing == null || isObject(existing))) {
            if (existing == null && definition.isEmpty())
                throw SluiceException.mapping("No type specified for field [" + prefix + name + "]");
            boolean keepsNesting = keepExisting && existing != null && (isNested(existing) || isNested(definition));
            JsonNode added = keepsNesting ? definition.<ObjectNode>deepCopy().retain("properties") : definition;
            mergeObject(siblings.withObjectProperty(name), added, prefix + name + ".", depth + 1);
        } else if (existing == null || !keepExisting) {
            siblings.set(name, mergeField(existing, definition, prefix + name));
        }
    }

    private static JsonNode mergeField(@Nullable JsonNode existing, JsonNode definition, String name) {
        if (existing == null || !definition.isObject()) return definition.deepCopy();
        requireSameType(existing, definition, name);
        ObjectNode merged = definition.deepCopy();
        if (existing.get("fields") instanceof ObjectNode subfields
                && (!merged.hasNonNull("fields") || merged.get("fields").isObject())) {
            merged.set("fields", subfields);
            definition
                    .path("fields")
                    .forEachEntry((key, subfield) ->
                            subfields.set(key, mergeField(subfields.get(key), subfield, name + "." + key)));
        }
        return merged;
    }

    static void requireSameType(JsonNode existing, JsonNode definition, String name) {
        String was = existing.path("type").asText("object");
        String is = definition.path("type").asText("object");
        if (!was.equals(is)) {
            throw SluiceException.illegalArgument(
                    "mapper [" + name + "] cannot be changed from type [" + was + "] to [" + is + "]");
        }
    }

    static SluiceException tooDeep(int maxDepth, String prefix) {
        return SluiceException.illegalArgument("Limit of mapping depth [" + maxDepth
                + "] has been exceeded due to object field [" + prefix.substring(0, prefix.length() - 1) + "]");
    }

    /** Shopware looks for these very words, with their white space, to know that it must build a new index. */
    static SluiceException conflict(String name, String parameter, Object was, Object is) {
        return SluiceException.illegalArgument(
                "Mapper for [" + name + "] conflicts with existing mapper:\n\tCannot update parameter [" + parameter
                        + "] from [" + was + "] to [" + is + "]");
    }
}
