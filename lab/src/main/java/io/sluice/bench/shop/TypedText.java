package io.sluice.bench.shop;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.util.List;

/**
 * What a shopper typed, and how the shop matches it.
 *
 * @param words distinct, and as the analyzer leaves them
 * @param boosted whether listings that sell well score higher
 */
public record TypedText(List<String> words, Matching matching, boolean boosted) {
    public static final int TITLE_BOOST = 3;

    public enum Matching {
        /** Every word is in the title. */
        TITLE,
        /** Every word is in the title, or every word is in the summary. */
        BEST_FIELD,
        /** Each word is in the title or the summary. */
        ACROSS_FIELDS,
        /** The title has the words side by side. */
        PHRASE,
        /** The title has each word, or one that starts alike and is an edit or two away. */
        FUZZY,
        /** Some word is in the title or the summary. */
        ANY_WORD
    }

    ObjectNode json() {
        String text = String.join(" ", words);
        ObjectNode query = Json.object();
        switch (matching) {
            case TITLE -> inTitle(query, text);
            case BEST_FIELD -> inBoth(query, text).put("operator", "and");
            case ACROSS_FIELDS ->
                inBoth(query, text).put("type", "cross_fields").put("operator", "and");
            case PHRASE -> query.putObject("match_phrase").put("title", text);
            case FUZZY -> inTitle(query, text).put("fuzziness", "AUTO").put("prefix_length", 1);
            case ANY_WORD -> inBoth(query, text);
        }
        return query;
    }

    private static ObjectNode inTitle(ObjectNode query, String text) {
        return query.putObject("match").putObject("title").put("query", text).put("operator", "and");
    }

    private static ObjectNode inBoth(ObjectNode query, String text) {
        ObjectNode match = query.putObject("multi_match").put("query", text);
        match.putArray("fields").add("title^" + TITLE_BOOST).add("summary");
        return match;
    }
}
