package io.sluice.tool.export;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells what an OpenSearch index leaves out of {@code _source}. OpenSearch filters a source before storing it, so no request can
 * return the rest. Stored fields and doc values are no substitute: they hold values after parsing, normalizing and {@code copy_to}.
 */
final class UnstoredFields {
    private static final int MAX_NAMES = 100;

    private UnstoredFields() {}

    /** Given an index as {@code GET /{index}} shows it. Empty if its documents come back whole. */
    static Optional<String> describe(JsonNode index) {
        JsonNode rules = index.at("/mappings/_source");
        List<String> fields = leavesOf(index.path("mappings"), "").toList();
        if (!rules.path("enabled").asBoolean(true))
            return Optional.of("has [_source] disabled, so every field is missing" + listed(fields));
        if (index.at("/settings/index/derived_source/enabled").asBoolean())
            return Optional.of("derives its source from indexed values. That drops unmapped fields, rounds numbers and"
                    + " dates, and sorts lists. Any field may differ from what was written" + listed(fields));
        List<String> excludes = patterns(rules.path("excludes"));
        List<String> named = patterns(rules.path("includes"));
        List<String> includes = named.contains("*") ? List.of() : named;
        // The rules decide, and not the mapped fields that they match, since a document can have unmapped ones.
        if (includes.isEmpty() && excludes.isEmpty()) return Optional.empty();
        List<String> missing = fields.stream()
                .filter(field -> covers(excludes, field) || (!includes.isEmpty() && !covers(includes, field)))
                .toList();
        String rule = includes.isEmpty()
                ? "leaves " + excludes + " out of [_source]"
                : "keeps only " + includes + " in [_source]" + (excludes.isEmpty() ? "" : ", without " + excludes);
        return Optional.of(rule + (missing.isEmpty() ? "" : ". These mapped fields are missing" + listed(missing)));
    }

    private static List<String> patterns(JsonNode list) {
        return list.valueStream().map(JsonNode::asText).toList();
    }

    private static Stream<String> leavesOf(JsonNode object, String prefix) {
        return object.path("properties").properties().stream()
                .filter(field -> !field.getValue().path("type").asText().equals("alias"))
                .flatMap(field -> field.getValue().has("properties")
                        ? leavesOf(field.getValue(), prefix + field.getKey() + ".")
                        : Stream.of(prefix + field.getKey()));
    }

    /** Whether one of the patterns matches the field, or an object around it. */
    private static boolean covers(List<String> patterns, String field) {
        return patterns.stream()
                .map(pattern ->
                        Stream.of(pattern.split("\\*", -1)).map(Pattern::quote).collect(Collectors.joining(".*")))
                .anyMatch(regex -> field.matches(regex + "(\\..*)?"));
    }

    private static String listed(List<String> fields) {
        if (fields.isEmpty()) return "";
        String first = fields.stream().limit(MAX_NAMES).collect(Collectors.joining(", ", ": ", ""));
        return fields.size() <= MAX_NAMES ? first : first + " and " + (fields.size() - MAX_NAMES) + " more";
    }
}
