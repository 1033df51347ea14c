package io.sluice.mapping.analysis;

import io.sluice.json.JsonOptions;
import java.io.Reader;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.charfilter.HTMLStripCharFilter;
import org.apache.lucene.analysis.charfilter.MappingCharFilter;
import org.apache.lucene.analysis.charfilter.NormalizeCharMap;

/** Steps that change the text before it is split into tokens. */
final class CharFilters {
    private static final Pattern ESCAPE = Pattern.compile("\\\\(u[0-9a-fA-F]{4}|.)");
    private static final int MAX_RULE_LENGTH = 256;
    private static final int LONGEST_UNMETERED_MATCH = 8;
    /** For each tag that is never closed, Lucene looks to the end of the text, which it has read by then. */
    private static final int HTML_PIECE_LENGTH = 16;

    /** A step, and how many times longer it can make a text. */
    record Step(UnaryOperator<Reader> wrap, double growth, Set<Trait> traits) {}

    private CharFilters() {}

    static Step create(JsonOptions options, boolean corrected) {
        String type = options.requireText("type");
        return switch (type) {
            case "html_strip" -> {
                Set<String> kept = Set.copyOf(options.texts("escaped_tags"));
                yield new Step(reader -> withoutHtml(reader, kept), 1, Set.of(Trait.STRIPS_HTML, Trait.REMOVES_TEXT));
            }
            case "icu_normalizer" -> IcuSteps.charNormalizer(options);
            case "mapping" -> mapping(options);
            case "pattern_replace" -> PatternReplace.charFilter(options, corrected);
            default -> throw options.error("has the unsupported type [" + type + "]");
        };
    }

    private static Reader withoutHtml(Reader html, Set<String> keptTags) {
        Reader plain = new HTMLStripCharFilter(html, keptTags);
        return html instanceof MeteredText text ? new TimedText(plain, text.meter, HTML_PIECE_LENGTH) : plain;
    }

    private static Step mapping(JsonOptions options) {
        options.require("mappings");
        var map = new NormalizeCharMap.Builder();
        double growth = 1;
        Set<String> seen = new HashSet<>();
        Set<Trait> traits = new HashSet<>();
        for (String rule : options.texts("mappings")) {
            int arrow = rule.lastIndexOf("=>");
            String from = arrow < 0 ? "" : unescape(rule.substring(0, arrow).trim());
            if (from.isEmpty() || !seen.add(from) || rule.length() > MAX_RULE_LENGTH) {
                throw options.error("has an invalid, repeated or overlong rule: [" + rule + "]");
            }
            String to = unescape(rule.substring(arrow + 2).trim());
            map.add(from, to);
            traits.addAll(LettersApart.traitsOfMapping(from, to));
            growth = Math.max(growth, (double) to.length() / from.length());
        }
        NormalizeCharMap rules = map.build();
        if (seen.stream().allMatch(from -> from.length() <= LONGEST_UNMETERED_MATCH))
            return new Step(reader -> new MappingCharFilter(rules, reader), growth, traits);
        UnaryOperator<Reader> metered = MeteredLookAhead.forRules(seen);
        traits.add(Trait.METERED);
        return new Step(reader -> new MappingCharFilter(rules, metered.apply(reader)), growth, traits);
    }

    static String unescape(String text) {
        return ESCAPE.matcher(text).replaceAll(match -> {
            String code = match.group(1);
            if (code.length() == 5)
                return Matcher.quoteReplacement(Character.toString(HexFormat.fromHexDigits(code, 1, 5)));
            return Matcher.quoteReplacement(
                    "ntrbf".contains(code) ? match.group().translateEscapes() : code);
        });
    }
}
