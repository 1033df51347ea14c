package io.sluice.search.request;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.script.Script;
import io.sluice.search.syntax.Options;
import io.sluice.source.SourceFilter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What each hit shows.
 *
 * @param stored false for {@code "stored_fields": "_none_"}, which leaves out even the id
 * @param hiddenSource whether the source includes what the mapping hides, as an export needs
 */
public record HitContents(
        boolean stored,
        SourceFilter source,
        boolean hiddenSource,
        boolean version,
        boolean seqNoAndTerm,
        boolean explain,
        List<FieldPattern> storedFields,
        List<FieldPattern> docValueFields,
        List<FieldPattern> sourceFields,
        List<ScriptField> scriptFields,
        List<Highlight> highlights) {
    private static final int MAX_PATTERNS = 100;

    /** A field that a script computes. With {@code ignoreFailure}, a hit on which the script fails lacks it. */
    public record ScriptField(String name, Script script, boolean ignoreFailure) {}

    /** A field name, which may have wildcards, and the format for its numbers or dates. */
    public record FieldPattern(String pattern, @Nullable String format) {}

    static HitContents parse(JsonOptions body) {
        JsonNode sourceOption = body.get("_source");
        JsonNode storedOption = body.get("stored_fields");
        List<FieldPattern> storedFields = patterns("stored_fields", storedOption);
        List<FieldPattern> sourceFields = patterns("fields", body.get("fields"));
        List<ScriptField> scriptFields = scriptFields(body.get("script_fields"));
        boolean none = names(storedFields, "_none_");
        SourceFilter source = sourceOption != null
                ? SourceFilter.fromJson(sourceOption)
                : (storedOption == null && scriptFields.isEmpty()) || names(storedFields, "_source")
                        ? SourceFilter.ALL
                        : SourceFilter.NONE;
        for (String included : source.includes()) {
            if (source.excludes().contains(included)) {
                throw SluiceException.illegalArgument(
                        "The same entry [" + included + "] cannot be both included and excluded in _source.");
            }
        }
        if (none && storedFields.size() > 1)
            throw SluiceException.illegalArgument("cannot combine _none_ with other fields");
        if (none && (source.enabled() || !sourceFields.isEmpty())) {
            throw SluiceException.illegalArgument(
                    "[stored_fields] cannot be disabled if [_source] or [fields] is requested");
        }
        return new HitContents(
                !none,
                source,
                body.flag("hidden_source", false),
                body.flag("version", false),
                body.flag("seq_no_primary_term", false),
                body.flag("explain", false),
                storedFields,
                patterns("docvalue_fields", body.get("docvalue_fields")),
                sourceFields,
                scriptFields,
                Highlight.parseAll(body.get("highlight")));
    }

    private static List<ScriptField> scriptFields(@Nullable JsonNode definitions) {
        if (definitions == null) return List.of();
        if (!definitions.isObject() || definitions.size() > MAX_PATTERNS)
            throw SluiceException.parsing("[script_fields] must be an object with at most " + MAX_PATTERNS + " fields");
        return definitions
                .propertyStream()
                .map(entry -> {
                    JsonOptions options = Options.of("script_fields", entry.getValue());
                    var field = new ScriptField(
                            entry.getKey(),
                            Script.parse(options.require("script")),
                            options.flag("ignore_failure", false));
                    options.finish();
                    return field;
                })
                .toList();
    }

    private static boolean names(List<FieldPattern> patterns, String name) {
        return patterns.contains(new FieldPattern(name, null));
    }

    private static List<FieldPattern> patterns(String option, @Nullable JsonNode value) {
        if (value == null) return List.of();
        List<JsonNode> entries = JsonOptions.oneOrMany(value);
        if (entries.size() > MAX_PATTERNS) {
            throw SluiceException.illegalArgument("[" + option + "] has more than " + MAX_PATTERNS + " entries");
        }
        return entries.stream().map(entry -> pattern(option, entry)).toList();
    }

    private static FieldPattern pattern(String option, JsonNode entry) {
        if (entry.isTextual()) return new FieldPattern(entry.asText(), null);
        JsonOptions options = Options.of(option, entry);
        String format = options.text("format");
        FieldPattern pattern =
                new FieldPattern(options.requireText("field"), "use_field_mapping".equals(format) ? null : format);
        options.finish();
        return pattern;
    }
}
