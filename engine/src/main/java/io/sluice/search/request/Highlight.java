package io.sluice.search.request;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.JsonOptions;
import io.sluice.search.syntax.Options;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to mark the matches in the fields that a pattern names.
 *
 * @param query null for the search's own
 * @param fragments how many to show, or 0 for whole values
 * @param matchedFields other fields, whose analysis of the same text also finds matches
 * @param plain whether that highlighter was asked for. It marks the same words, but would cut other fragments
 */
public record Highlight(
        String pattern,
        @Nullable JsonNode query,
        String preTag,
        String postTag,
        int fragmentSize,
        int fragments,
        int noMatchSize,
        boolean bestFirst,
        boolean escapeHtml,
        boolean requireFieldMatch,
        List<String> matchedFields,
        boolean plain) {
    private static final int MAX_PATTERNS = 100;
    private static final int MAX_TAG_LENGTH = 256;
    private static final Highlight DEFAULTS =
            new Highlight("", null, "<em>", "</em>", 100, 5, 0, false, false, true, List.of(), false);

    /** From a body's {@code highlight}, whose options are the defaults for each of its fields. */
    static List<Highlight> parseAll(@Nullable JsonNode definition) {
        if (definition == null) return List.of();
        JsonOptions options = Options.of("highlight", definition);
        List<JsonNode> groups = options.list("fields");
        Highlight shared = DEFAULTS.with("", options);
        List<Highlight> all = new ArrayList<>();
        for (JsonNode group : groups) {
            if (!group.isObject()) throw options.invalid("fields", "must be an object or a list of objects");
            if (all.size() + group.size() > MAX_PATTERNS)
                throw options.error("has more than " + MAX_PATTERNS + " fields");
            group.forEachEntry((pattern, own) -> all.add(shared.with(pattern, Options.of("highlight", own))));
        }
        if (all.stream().anyMatch(each -> each.plain && each.fragments > 0))
            throw options.error("supports the [type] [plain] only with a [number_of_fragments] of 0");
        return all;
    }

    private Highlight with(String fieldPattern, JsonOptions options) {
        String type = Options.choice(options, "type", "unified", "plain");
        options.onlyDefault("boundary_scanner", "sentence");
        // The source is always what is highlighted.
        options.flag("force_source", false);
        if (options.get("pre_tags") != null && options.get("post_tags") == null)
            throw options.error("has [pre_tags] but no [post_tags]");
        boolean styled = "styled".equals(Options.choice(options, "tags_schema", "default", "styled"));
        String order = Options.choice(options, "order", "none", "score");
        String encoder = Options.choice(options, "encoder", "default", "html");
        JsonNode ownQuery = options.get("highlight_query");
        List<String> matched = options.texts("matched_fields");
        if (matched.size() > MAX_PATTERNS) throw options.error("has more than " + MAX_PATTERNS + " [matched_fields]");
        Highlight highlight = new Highlight(
                fieldPattern,
                ownQuery != null ? ownQuery : query,
                tag(options, "pre_tags", styled ? "<em class=\"hlt1\">" : preTag),
                tag(options, "post_tags", styled ? "</em>" : postTag),
                size(options, "fragment_size", fragmentSize),
                size(options, "number_of_fragments", fragments),
                size(options, "no_match_size", noMatchSize),
                order == null ? bestFirst : order.equals("score"),
                encoder == null ? escapeHtml : encoder.equals("html"),
                options.flag("require_field_match", requireFieldMatch),
                matched.isEmpty() ? matchedFields : matched,
                type == null ? plain : type.equals("plain"));
        options.finish();
        return highlight;
    }

    /** As in OpenSearch, -1 is the same as leaving the option out. */
    private static int size(JsonOptions options, String name, int fallback) {
        int size = options.integer(name, fallback, -1, Integer.MAX_VALUE);
        return size < 0 ? fallback : size;
    }

    /** OpenSearch's unified highlighter also uses only the first. */
    private static String tag(JsonOptions options, String name, String fallback) {
        String tag = options.texts(name).stream().findFirst().orElse(fallback);
        if (tag.length() > MAX_TAG_LENGTH)
            throw options.invalid(name, "must have at most " + MAX_TAG_LENGTH + " characters");
        return tag;
    }
}
