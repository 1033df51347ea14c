package io.sluice.bench;

import io.sluice.option.Arguments.MistakeException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A stretch of the measured window with more traffic, written {@code 3x@60+120}: three times, from second 60 for 120. */
record Burst(double factor, int startSecond, int seconds) {
    private static final Pattern SHAPE = Pattern.compile("(\\d{1,4}(?:\\.\\d+)?)x@(\\d{1,6})s?\\+(\\d{1,6})s?");

    static Burst parse(String text) {
        Matcher parts = SHAPE.matcher(text);
        if (!parts.matches() || Double.parseDouble(parts.group(1)) < 1) {
            throw new MistakeException(
                    "a burst is FACTORx@START+SECONDS, such as 3x@60+120, with a factor of 1 or more");
        }
        return new Burst(
                Double.parseDouble(parts.group(1)), Integer.parseInt(parts.group(2)), Integer.parseInt(parts.group(3)));
    }

    /** The largest factor among those bursts, or 1. */
    static double highest(List<String> bursts) {
        return bursts.stream().mapToDouble(burst -> parse(burst).factor()).max().orElse(1);
    }

    @Override
    public String toString() {
        return factor + "x@" + startSecond + "+" + seconds;
    }
}
