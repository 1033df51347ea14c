package io.sluice.mapping.analysis;

import io.sluice.json.JsonOptions;
import java.util.Locale;
import java.util.regex.Pattern;

/** Reads the regular expressions in a step's options. */
final class PatternOptions {
    private PatternOptions() {}

    static MeteredPattern compile(JsonOptions options, String option, String source, int flags, boolean corrected) {
        try {
            return new MeteredPattern(source, flags, corrected);
        } catch (IllegalArgumentException e) {
            throw options.error("has an invalid [" + option + "]: " + e.getMessage());
        }
    }

    static int flags(JsonOptions options) {
        int flags = 0;
        for (String name : options.text("flags", "").toUpperCase(Locale.ROOT).split("\\|", -1)) {
            flags |= switch (name.strip()) {
                case "" -> 0;
                case "CASE_INSENSITIVE" -> Pattern.CASE_INSENSITIVE;
                case "MULTILINE" -> Pattern.MULTILINE;
                case "DOTALL" -> Pattern.DOTALL;
                case "UNICODE_CASE" -> Pattern.UNICODE_CASE;
                case "UNIX_LINES" -> Pattern.UNIX_LINES;
                case "LITERAL" -> Pattern.LITERAL;
                case "UNICODE_CHAR_CLASS", "UNICODE_CHARACTER_CLASS" -> Pattern.UNICODE_CHARACTER_CLASS;
                default -> throw options.error("does not support the flag [" + name + "]");
            };
        }
        return flags;
    }
}
