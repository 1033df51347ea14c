package io.sluice.mapping.analysis;

import io.sluice.json.JsonOptions;
import io.sluice.mapping.analysis.Chain.Filter;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.miscellaneous.WordDelimiterFilter;
import org.apache.lucene.analysis.miscellaneous.WordDelimiterGraphFilter;
import org.apache.lucene.analysis.miscellaneous.WordDelimiterIterator;

/** The two filters that split a word into its parts. */
final class WordDelimiters {
    /** The bits of {@link WordDelimiterIterator}, which keeps most of them to itself. */
    private static final Map<String, Integer> TYPES =
            Map.of("LOWER", 1, "UPPER", 2, "ALPHA", 3, "DIGIT", 4, "ALPHANUM", 7, "SUBWORD_DELIM", 8);

    private WordDelimiters() {}

    static Filter graph(JsonOptions options) {
        int flags = flags(options)
                | (options.flag("ignore_keywords", false) ? WordDelimiterGraphFilter.IGNORE_KEYWORDS : 0);
        boolean adjustOffsets = options.flag("adjust_offsets", true);
        byte[] types = types(options);
        var protectedWords = new CharArraySet(options.words("protected_words"), false);
        UnaryOperator<TokenStream> wrap =
                in -> new WordDelimiterGraphFilter(in, adjustOffsets, types, flags, protectedWords);
        return TokenFilters.other(wrap).onGraph(TokenFilters.tokenByToken(wrap));
    }

    // OpenSearch's [word_delimiter] is Lucene's deprecated filter, which has the same flags.
    @SuppressWarnings("deprecation")
    static Filter flat(JsonOptions options) {
        int flags = flags(options);
        byte[] types = types(options);
        var protectedWords = new CharArraySet(options.words("protected_words"), false);
        return TokenFilters.other(in -> new WordDelimiterFilter(in, types, flags, protectedWords))
                .onGraph(TokenFilters.tokenByToken(
                        in -> new WordDelimiterGraphFilter(in, true, types, flags, protectedWords)));
    }

    private static int flags(JsonOptions options) {
        return (options.flag("generate_word_parts", true) ? WordDelimiterGraphFilter.GENERATE_WORD_PARTS : 0)
                | (options.flag("generate_number_parts", true) ? WordDelimiterGraphFilter.GENERATE_NUMBER_PARTS : 0)
                | (options.flag("catenate_words", false) ? WordDelimiterGraphFilter.CATENATE_WORDS : 0)
                | (options.flag("catenate_numbers", false) ? WordDelimiterGraphFilter.CATENATE_NUMBERS : 0)
                | (options.flag("catenate_all", false) ? WordDelimiterGraphFilter.CATENATE_ALL : 0)
                | (options.flag("split_on_case_change", true) ? WordDelimiterGraphFilter.SPLIT_ON_CASE_CHANGE : 0)
                | (options.flag("preserve_original", false) ? WordDelimiterGraphFilter.PRESERVE_ORIGINAL : 0)
                | (options.flag("split_on_numerics", true) ? WordDelimiterGraphFilter.SPLIT_ON_NUMERICS : 0)
                | (options.flag("stem_english_possessive", true)
                        ? WordDelimiterGraphFilter.STEM_ENGLISH_POSSESSIVE
                        : 0);
    }

    private static byte[] types(JsonOptions options) {
        SortedMap<Character, Integer> given = new TreeMap<>();
        for (String rule : options.texts("type_table")) {
            int arrow = rule.lastIndexOf("=>");
            String character = arrow < 0
                    ? ""
                    : CharFilters.unescape(rule.substring(0, arrow).trim());
            Integer type =
                    arrow < 0 ? null : TYPES.get(rule.substring(arrow + 2).trim());
            if (character.length() != 1 || type == null)
                throw options.error("has a rule in [type_table] that is not like [$ => DIGIT]: [" + rule + "]");
            given.put(character.charAt(0), type);
        }
        byte[] usual = WordDelimiterIterator.DEFAULT_WORD_DELIM_TABLE;
        if (given.isEmpty()) return usual;
        byte[] types = new byte[Math.max(usual.length, given.lastKey() + 1)];
        AnalysisMeter.onCompiled(types.length);
        for (int character = 0; character < types.length; character++)
            types[character] = WordDelimiterIterator.getType(character);
        given.forEach((character, type) -> types[character] = type.byteValue());
        return types;
    }
}
