package io.sluice.mapping.date;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Mends patterns that are written as other languages have them. In java.time, YYYY is a week's year and DD the day of the year. */
final class PatternSlips {
    private static final Pattern QUOTED = Pattern.compile("'[^']*'");
    private static final Pattern QUOTED_OR_SLIP = Pattern.compile("'[^']*'|Y+|D+");

    private PatternSlips() {}

    /** Beside a month and no week, they can only mean the calendar's year and the day of that month. */
    static String corrected(String pattern) {
        String letters = QUOTED.matcher(pattern).replaceAll("");
        if (!(letters.contains("M") || letters.contains("L")) || letters.contains("w")) return pattern;
        return QUOTED_OR_SLIP.matcher(pattern).replaceAll(match -> {
            String run = match.group();
            if (run.startsWith("Y")) return run.replace('Y', 'y');
            boolean dayOfMonth = (run.equals("D") || run.equals("DD")) && !letters.contains("d");
            return dayOfMonth ? run.replace('D', 'd') : Matcher.quoteReplacement(run);
        });
    }
}
