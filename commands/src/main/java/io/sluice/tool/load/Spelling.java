package io.sluice.tool.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a value looks like, as far as that decides whether a field's type keeps it. One value can have several. */
enum Spelling {
    /** A number that is not in quotes. */
    BARE_NUMBER,
    FRACTION,
    /** As many shops export a price. */
    QUOTED_FRACTION,
    /** A float would be off by half a hundredth or more, or be 0. Digits lost below that are a measurement's noise. */
    MORE_THAN_A_FLOAT_HOLDS,
    /** Text that any number field takes, though nobody writes a quantity so: {@code 007}, {@code 12E3}, {@code +4930}. */
    CODE_LIKE_A_NUMBER,
    /** Text that only a decimal field takes, by Java's syntax: {@code 32D}, {@code 0x1p3}. */
    CODE_LIKE_A_DECIMAL,
    /** A date field takes it, for a time that nobody means: {@code 4711-01}, or {@code 20240105} as milliseconds. */
    CODE_LIKE_A_DATE,
    YEAR,
    MONTH,
    DAY,
    /** A date that needs a format: {@code 05/01/2024}, {@code 5 Jan 2024}. */
    LOCAL_DAY,
    EMPTY,
    /** Stands for no value, as {@code N/A} and the empty string do. */
    PLACEHOLDER,
    /** Text that is no plain number, date or placeholder. */
    WORD;

    private static final int LONGEST_NUMBER = 400;
    private static final int LONGEST_LOCAL_DATE = 30;
    private static final int LONGEST_PLACEHOLDER = 7;
    private static final double HALF_A_HUNDREDTH = 0.005;
    private static final int FIRST_LIKELY_YEAR = 1400;
    private static final int LAST_LIKELY_YEAR = 2199;
    /** In 1973. Seconds since 1970, and dates such as 20240105, are below it. */
    private static final double FIRST_LIKELY_MILLIS = 1e11;
    /** In 2286. Microseconds are above it. */
    private static final double LAST_LIKELY_MILLIS = 1e13;

    private static final Set<String> PLACEHOLDERS =
            Set.of("", "-", "--", "—", "?", "n/a", "#n/a", "na", "nan", "nil", "none", "null", "\\n", "unknown");
    /** What databases write for "always" and "never". */
    private static final Pattern END_OF_TIME = Pattern.compile("(000[01]|1000|3000|9999).01.01|(2999|3000|9999).12.31");

    private static final String DIGITS = "[-+]?(\\d++\\.?\\d*+|\\.\\d++)([eE][-+]?\\d++)?";
    private static final Pattern NUMBER = Pattern.compile(DIGITS);
    private static final Pattern PLAIN_NUMBER = Pattern.compile("-?((0|[1-9]\\d*+)(\\.\\d++)?|\\.\\d++)");
    private static final Pattern JAVA_DECIMAL =
            Pattern.compile(DIGITS + "[dDfF]|[-+]?0[xX][\\p{XDigit}.]++[pP][-+]?\\d++[dDfF]?");
    private static final Pattern DATE =
            Pattern.compile("(?<year>\\d{4})[-/]\\d\\d(?<day>[-/]\\d\\d(?<time>[T ]\\d\\d.*+)?)?");
    private static final String MONTH_NAME = "(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*+";
    private static final Pattern LOCAL_DATE = Pattern.compile(
            "(\\d\\d?[-/. ](\\d\\d?|" + MONTH_NAME + ")[-/. ]|" + MONTH_NAME + " \\d\\d?,? )(19|20)\\d\\d( [\\d:]++)?",
            Pattern.CASE_INSENSITIVE);

    static void forEach(JsonNode value, Consumer<Spelling> action) {
        if (value.isNumber()) {
            action.accept(BARE_NUMBER);
            ofNumber(value.doubleValue(), action);
        } else if (value.isTextual()) {
            if (value.asText().isEmpty()) action.accept(EMPTY);
            ofText(value.asText().trim(), action);
        }
    }

    private static void ofText(String text, Consumer<Spelling> action) {
        if (text.length() <= LONGEST_PLACEHOLDER && PLACEHOLDERS.contains(text.toLowerCase(Locale.ROOT))) {
            action.accept(PLACEHOLDER);
        } else if (text.length() <= LONGEST_LOCAL_DATE
                && Character.isDigit(text.charAt(text.length() - 1))
                && LOCAL_DATE.matcher(text).matches()) {
            action.accept(LOCAL_DAY);
        } else if (text.length() > LONGEST_NUMBER || "0123456789+-.".indexOf(text.charAt(0)) < 0) {
            action.accept(WORD);
        } else if (NUMBER.matcher(text).matches()) {
            ofNumber(Double.parseDouble(text), action);
            if (!PLAIN_NUMBER.matcher(text).matches()) {
                action.accept(CODE_LIKE_A_NUMBER);
                action.accept(WORD);
            } else if (text.contains(".")) {
                action.accept(QUOTED_FRACTION);
            }
        } else if (!ofDate(text, action)) {
            if (JAVA_DECIMAL.matcher(text).matches()) action.accept(CODE_LIKE_A_DECIMAL);
            action.accept(WORD);
        }
    }

    private static void ofNumber(double number, Consumer<Spelling> action) {
        if (number != Math.rint(number)) action.accept(FRACTION);
        float kept = (float) number;
        boolean isOff = Math.abs(kept - number) >= HALF_A_HUNDREDTH || (kept == 0 && number != 0);
        // 1e20 is far from its float too, but no other number that passes here shares that float.
        if (isOff && Float.isFinite(kept) && Double.parseDouble(Float.toString(kept)) != number)
            action.accept(MORE_THAN_A_FLOAT_HOLDS);
        if (isLikelyYear(number)) action.accept(YEAR);
        else if (Math.abs(number) < FIRST_LIKELY_MILLIS || Math.abs(number) >= LAST_LIKELY_MILLIS)
            action.accept(CODE_LIKE_A_DATE);
    }

    /** Returns whether it is a likely date. */
    private static boolean ofDate(String text, Consumer<Spelling> action) {
        Matcher date = DATE.matcher(text);
        if (!date.matches()) return false;
        boolean likely = date.group("time") != null
                || isLikelyYear(Integer.parseInt(date.group("year")))
                || END_OF_TIME.matcher(text).matches();
        if (!likely) action.accept(CODE_LIKE_A_DATE);
        else action.accept(date.group("day") != null ? DAY : MONTH);
        return likely;
    }

    private static boolean isLikelyYear(double number) {
        return number >= FIRST_LIKELY_YEAR && number <= LAST_LIKELY_YEAR && number == Math.rint(number);
    }
}
