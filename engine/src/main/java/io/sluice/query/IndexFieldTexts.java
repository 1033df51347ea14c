package io.sluice.query;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.mapping.field.MappedIndexName;
import java.util.regex.Pattern;

/** Finds {@code _index} where a query names its fields in a text, and not by a key. It may find too much, and never too little. */
public final class IndexFieldTexts {
    /** In JSON, the escape of a newline or the like ends in what looks like part of a word. */
    private static final Pattern AS_A_WORD = Pattern.compile("(?<=^|\\W|\\\\[bfnrt]|\\\\u\\p{XDigit}{4})_index(?!\\w)");

    private IndexFieldTexts() {}

    /** Whether that member of a JSON object is such a query. */
    public static boolean areIn(String key, JsonNode value) {
        return switch (key) {
            case "query_string", "collate" -> hasWord(value);
            case "multi_match", "simple_query_string" -> hasWord(value.path("fields"));
            case "wrapper" ->
                value.path("query").isTextual()
                        && isWrappedIn(value.path("query").asText());
            default -> false;
        };
    }

    /** Whether a query, as JSON, may name the field in any way. */
    public static boolean mayBeIn(String query) {
        return hasWord(query) || query.contains("\"wrapper\"");
    }

    private static boolean isWrappedIn(String base64) {
        try {
            return mayBeIn(WrappedQuery.unwrap(base64).toString());
        } catch (SluiceException _) {
            // It is no query, but perhaps the text for a field of that name.
            return false;
        }
    }

    private static boolean hasWord(JsonNode node) {
        if (node.isTextual()) return hasWord(node.textValue());
        for (JsonNode inner : node) {
            if (hasWord(inner)) return true;
        }
        return false;
    }

    private static boolean hasWord(String text) {
        return text.contains(MappedIndexName.NAME) && AS_A_WORD.matcher(text).find();
    }
}
