package io.sluice.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.analysis.MeteredPattern;
import io.sluice.mapping.field.IndexRules;
import io.sluice.source.Wildcards;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * A rule that gives some new fields a mapping other than the usual one.
 *
 * @param kind the JSON type that it applies to, or {@code *}
 */
record DynamicTemplate(String kind, Predicate<String> names, Predicate<String> paths, ObjectNode mapping) {
    private static final List<String> KINDS = List.of("string", "long", "double", "boolean", "date", "object");

    private static final List<String> OBJECT_OPTIONS = List.of("type", "dynamic", "enabled", "properties");

    /** OpenSearch's other types. Programs ship templates for these that most of their users' fields never match. */
    private static final List<String> REFUSED_ON_USE = List.of(
            "completion",
            "search_as_you_type",
            "token_count",
            "geo_shape",
            "xy_point",
            "xy_shape",
            "date_nanos",
            "flat_object",
            "wildcard",
            "constant_keyword",
            "match_only_text",
            "rank_feature",
            "rank_features",
            "knn_vector",
            "integer_range",
            "long_range",
            "float_range",
            "double_range",
            "date_range",
            "ip_range",
            "percolator");

    private static final Pattern NAME = Pattern.compile("{name}", Pattern.LITERAL);

    private enum Syntax {
        SIMPLE,
        REGEX
    }

    /** From an entry of {@code dynamic_templates}. */
    static DynamicTemplate parse(JsonNode entry, IndexRules rules) {
        if (!entry.isObject() || entry.size() != 1)
            throw SluiceException.mapping("A dynamic template must be defined with a name");
        String name = entry.fieldNames().next();
        var options = new JsonOptions(entry.get(name), "dynamic template [" + name + "]", SluiceException::mapping);
        if (!(options.require("mapping") instanceof ObjectNode mapping))
            throw options.invalid("mapping", "must be an object");
        Syntax syntax = options.choice("match_pattern", Syntax.SIMPLE);
        var template = new DynamicTemplate(
                options.text("match_mapping_type", "*"),
                pattern(options, "match", syntax, true)
                        .and(pattern(options, "unmatch", syntax, false).negate()),
                pattern(options, "path_match", syntax, true)
                        .and(pattern(options, "path_unmatch", syntax, false).negate()),
                mapping);
        options.finish();
        if (!template.kind.equals("*") && !KINDS.contains(template.kind))
            throw options.invalid("match_mapping_type", "must be * or one of " + KINDS);
        template.requireUsable(rules, options);
        return template;
    }

    private static Predicate<String> pattern(JsonOptions options, String option, Syntax syntax, boolean ifAbsent) {
        String pattern = options.text(option);
        if (pattern == null) return _ -> ifAbsent;
        try {
            return syntax == Syntax.REGEX
                    ? new MeteredPattern(pattern, 0)::matches
                    : name -> Wildcards.matches(pattern, name);
        } catch (IllegalArgumentException e) {
            throw options.error("has an invalid [" + option + "]: " + e.getMessage());
        }
    }

    /** Refuses now a mapping that no field could get, rather than each document that would need it. */
    private void requireUsable(IndexRules rules, JsonOptions options) {
        if (mapping.toString().contains("{name}")) return;
        if (REFUSED_ON_USE.contains(mapping.path("type").asText())) return;
        String complaint = null;
        for (String candidate : kind.equals("*") ? KINDS : List.of(kind)) {
            // Any mapping with no type passes as an object's, since the rest of it is dropped there.
            if (kind.equals("*")
                    && candidate.equals("object")
                    && !MappingMerger.isNested(mapping)
                    && !mapping.propertyStream().map(Map.Entry::getKey).allMatch(OBJECT_OPTIONS::contains)) continue;
            ObjectNode sample = Json.object();
            sample.putObject("properties").set("sample", apply("sample", DynamicFields.typed(typeOf(candidate))));
            try {
                Schema.of(rules, sample);
                return;
            } catch (SluiceException e) {
                if (complaint == null) complaint = e.getMessage();
            }
        }
        throw options.error("has an invalid mapping: " + complaint);
    }

    private static String typeOf(String kind) {
        return switch (kind) {
            case "string" -> "text";
            case "double" -> "float";
            default -> kind;
        };
    }

    /** The usual mapping is what the field would get without templates. */
    boolean matches(String prefix, String name, ObjectNode usual) {
        return (kind.equals("*") || typeOf(kind).equals(usual.path("type").asText()))
                && names.test(name)
                && paths.test(prefix + name);
    }

    ObjectNode apply(String name, ObjectNode usual) {
        String type = usual.path("type").asText();
        long names = NAME.matcher(mapping.toString()).results().count();
        if (names * name.length() > MappingSize.MAX_CHARACTERS) throw MappingSize.tooLarge();
        ObjectNode definition = (ObjectNode)
                fill(mapping, text -> text.replace("{dynamic_type}", type).replace("{name}", name));
        if (!definition.has("type")) definition.put("type", type);
        // A template that leaves the type open is meant for the values, and still meets the objects that hold them.
        if (type.equals("object")
                && !mapping.path("type").asText().equals("object")
                && !MappingMerger.isNested(definition)
                && MappingMerger.isObject(definition)) definition.retain(OBJECT_OPTIONS);
        if (usual.has("format")
                && !definition.has("format")
                && definition.path("type").asText().equals("date")) definition.setAll(usual);
        return definition;
    }

    private static JsonNode fill(JsonNode node, UnaryOperator<String> filler) {
        if (node.isTextual()) return Json.MAPPER.getNodeFactory().textNode(filler.apply(node.asText()));
        if (node.isArray())
            return Json.MAPPER
                    .createArrayNode()
                    .addAll(node.valueStream()
                            .map(element -> fill(element, filler))
                            .toList());
        if (!node.isObject()) return node;
        ObjectNode filled = Json.object();
        node.forEachEntry((key, value) -> filled.set(filler.apply(key), fill(value, filler)));
        return filled;
    }
}
