package io.sluice.mapping.analysis;

import io.sluice.common.JsonOptions;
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

    private CharFilters() {}

    static UnaryOperator<Reader> create(JsonOptions options) {
        String type = options.requireText("type");
        return switch (type) {
            case "html_strip" -> {
                Set<String> kept = Set.copyOf(options.texts("escaped_tags"));
                yield reader -> new HTMLStripCharFilter(reader, kept);
            }
            case "mapping" -> {
                NormalizeCharMap map = mappings(options);
                yield reader -> new MappingCharFilter(map, reader);
            }
            default -> throw options.error("has the unsupported type [" + type + "]");
        };
    }

    private static NormalizeCharMap mappings(JsonOptions options) {
        options.require("mappings");
        var map = new NormalizeCharMap.Builder();
        Set<String> seen = new HashSet<>();
        for (String rule : options.texts("mappings")) {
            int arrow = rule.lastIndexOf("=>");
            String from = arrow < 0 ? "" : unescape(rule.substring(0, arrow).trim());
            if (from.isEmpty() || !seen.add(from) || rule.length() > MAX_RULE_LENGTH) {
                throw options.error("has an invalid, repeated or overlong rule: [" + rule + "]");
            }
            map.add(from, unescape(rule.substring(arrow + 2).trim()));
        }
        return map.build();
    }

    private static String unescape(String text) {
        return ESCAPE.matcher(text).replaceAll(match -> {
            String code = match.group(1);
            if (code.length() == 5)
                return Matcher.quoteReplacement(Character.toString(HexFormat.fromHexDigits(code, 1, 5)));
            return Matcher.quoteReplacement(
                    "ntrbf".contains(code) ? match.group().translateEscapes() : code);
        });
    }
}
