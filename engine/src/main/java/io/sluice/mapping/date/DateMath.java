package io.sluice.mapping.date;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Evaluates dates such as {@code now-1d/d} and {@code 2027-01-05||+1M}. */
public record DateMath(DateFormat format, ZoneId zone) {
    private static final Pattern STEP = Pattern.compile("(/|[+-]\\d{0,9})([yMwdhHms])");

    /** With {@code roundUp}, a rounded or partial date stands for its last millisecond, not its first. */
    public long evaluate(String text, boolean roundUp, LongSupplier nowMillis) {
        if (text.startsWith("now")) return apply(nowMillis.getAsLong(), text.substring(3), roundUp);
        int bars = text.indexOf("||");
        if (bars < 0) return format.parse(text, zone, roundUp);
        return apply(format.parse(text.substring(0, bars), zone, false), text.substring(bars + 2), roundUp);
    }

    private long apply(long millis, String math, boolean roundUp) {
        try {
            ZonedDateTime time = Instant.ofEpochMilli(millis).atZone(zone);
            Matcher step = STEP.matcher(math);
            for (int at = 0; at < math.length(); at = step.end()) {
                if (!step.region(at, math.length()).lookingAt())
                    throw new BadDateException("invalid date math [" + math + "]");
                String operation = step.group(1);
                ChronoUnit unit = unit(step.group(2));
                if (operation.equals("/")) {
                    time = roundUp ? next(time, unit).minus(1, ChronoUnit.MILLIS) : floor(time, unit);
                } else {
                    time = time.plus(Long.parseLong(operation.length() == 1 ? operation + "1" : operation), unit);
                }
            }
            return time.toInstant().toEpochMilli();
        } catch (DateTimeException | ArithmeticException e) {
            throw new IllegalArgumentException("date math [" + math + "] is out of range", e);
        }
    }

    /** Where the clocks change at midnight, a day may begin at 01:00, or at the first of two midnights. */
    private static ZonedDateTime floor(ZonedDateTime time, ChronoUnit unit) {
        if (unit.isTimeBased()) return time.truncatedTo(unit);
        LocalDate day = time.toLocalDate();
        LocalDate first = switch (unit) {
            case YEARS -> day.withDayOfYear(1);
            case MONTHS -> day.withDayOfMonth(1);
            case WEEKS -> day.with(DayOfWeek.MONDAY);
            default -> day;
        };
        return first.atStartOfDay(time.getZone());
    }

    /** The start of the unit after the one that holds the time. */
    private static ZonedDateTime next(ZonedDateTime time, ChronoUnit unit) {
        ZonedDateTime later = floor(time, unit).plus(1, unit);
        return unit.isTimeBased() ? later : floor(later, unit);
    }

    private static ChronoUnit unit(String letter) {
        return switch (letter) {
            case "y" -> ChronoUnit.YEARS;
            case "M" -> ChronoUnit.MONTHS;
            case "w" -> ChronoUnit.WEEKS;
            case "d" -> ChronoUnit.DAYS;
            case "m" -> ChronoUnit.MINUTES;
            case "s" -> ChronoUnit.SECONDS;
            default -> ChronoUnit.HOURS;
        };
    }
}
