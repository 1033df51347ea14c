package io.sluice.json;

import io.sluice.error.SluiceException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations as OpenSearch writes them, such as {@code 250ms} or {@code 5m}. */
public final class TimeValues {
    private static final Pattern SHAPE = Pattern.compile("(\\d{1,18})\\s*(nanos|micros|ms|s|m|h|d)");

    private static final long MOST_MONTHS = 120;

    private TimeValues() {}

    /** Also takes {@code 0}, and {@code -1}, which gives minus one millisecond. The name is for the error. */
    public static Duration parse(String name, String text) {
        Duration time = parseStored(name, text);
        if (isInMonths(text))
            throw SluiceException.illegalArgument("failed to parse setting [" + name + "] with value [" + text
                    + "] as a time value: months have no fixed length. Write d for days, or m for minutes");
        return time;
    }

    /** For how long something is to be kept. A stored {@code M} counts as the longest month, so that nothing is deleted early. */
    public static Duration parseStoredRetention(String name, String text) {
        Duration time = parseStored(name, text);
        return isInMonths(text) ? Duration.ofDays(Math.min(time.toMinutes(), MOST_MONTHS) * 31) : time;
    }

    public static boolean isInMonths(String text) {
        return text.strip().endsWith("M");
    }

    /** For a value that was accepted once. Releases up to 0.6.0 took {@code M} for minutes, and an interval keeps that pace. */
    public static Duration parseStored(String name, String text) {
        String value = text.strip().toLowerCase(Locale.ROOT);
        if (value.equals("0")) return Duration.ZERO;
        if (value.equals("-1") || value.equals("-1ms")) return Duration.ofMillis(-1);
        Matcher parts = SHAPE.matcher(value);
        if (!parts.matches()) {
            throw SluiceException.illegalArgument("failed to parse setting [" + name + "] with value [" + text
                    + "] as a time value: expected a whole number and one of nanos, micros, ms, s, m, h, d");
        }
        TimeUnit unit = switch (parts.group(2)) {
            case "nanos" -> TimeUnit.NANOSECONDS;
            case "micros" -> TimeUnit.MICROSECONDS;
            case "ms" -> TimeUnit.MILLISECONDS;
            case "s" -> TimeUnit.SECONDS;
            case "m" -> TimeUnit.MINUTES;
            case "h" -> TimeUnit.HOURS;
            default -> TimeUnit.DAYS;
        };
        // Capped at about 73 years, so that adding it to a clock reading cannot overflow.
        return Duration.ofNanos(Math.min(unit.toNanos(Long.parseLong(parts.group(1))), Long.MAX_VALUE / 4));
    }
}
