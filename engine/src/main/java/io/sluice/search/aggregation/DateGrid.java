package io.sluice.search.aggregation;

import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.zone.ZoneOffsetTransition;
import java.util.function.DoublePredicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Buckets that begin at round times on a zone's clocks. A step is that instant in milliseconds, before the offset is added.
 *
 * @param floor the round time at or before a time
 * @param usualMillis about how long a bucket is
 * @param byDay whether a time that the clocks show twice begins only one bucket
 */
record DateGrid(UnaryOperator<LocalDateTime> floor, long usualMillis, boolean byDay, ZoneId zone, long offset)
        implements Grid {
    private static final Pattern SPAN = Pattern.compile("([+-]?\\d{1,7})(ms|s|m|h|d)|([+-]?\\d{1,15})(?:ms)?");
    private static final long DAY = Duration.ofDays(1).toMillis();

    /** Beyond this a double no longer holds each millisecond. */
    private static final double MAX_MILLIS = 0x1p52;

    static DateGrid parse(JsonOptions options) {
        String calendar = options.text("calendar_interval");
        if ((calendar == null) == (options.get("fixed_interval") == null))
            throw options.error(
                    "needs exactly one of [calendar_interval] and [fixed_interval], and does not support [interval]");
        ZoneId zone = zone(options);
        long offset = millis(options, "offset");
        if (calendar == null) {
            long interval = millis(options, "fixed_interval");
            if (interval <= 0) throw options.invalid("fixed_interval", "must be positive");
            return fixed(interval, zone, offset);
        }
        return switch (calendar) {
            case "second", "1s" -> fixed(1_000, zone, offset);
            case "minute", "1m" -> fixed(60_000, zone, offset);
            case "hour", "1h" -> fixed(3_600_000, zone, offset);
            case "day", "1d" -> days(day -> day, 1, zone, offset);
            case "week", "1w" -> days(day -> day.with(DayOfWeek.MONDAY), 7, zone, offset);
            case "month", "1M" -> days(day -> day.withDayOfMonth(1), 31, zone, offset);
            case "quarter", "1q" -> days(day -> day.with(IsoFields.DAY_OF_QUARTER, 1), 92, zone, offset);
            case "year", "1y" -> days(day -> day.withDayOfYear(1), 366, zone, offset);
            default ->
                throw options.invalid("calendar_interval", "must be one unit of the calendar, such as day or 1M");
        };
    }

    private static DateGrid fixed(long interval, ZoneId zone, long offset) {
        return new DateGrid(
                time -> time.minus(
                        Math.floorMod(time.toInstant(ZoneOffset.UTC).toEpochMilli(), interval), ChronoUnit.MILLIS),
                interval,
                false,
                zone,
                offset);
    }

    private static DateGrid days(UnaryOperator<LocalDate> first, int days, ZoneId zone, long offset) {
        return new DateGrid(time -> first.apply(time.toLocalDate()).atStartOfDay(), days * DAY, true, zone, offset);
    }

    private static ZoneId zone(JsonOptions options) {
        try {
            return ZoneId.of(options.text("time_zone", "Z"));
        } catch (DateTimeException e) {
            throw options.invalid("time_zone", "must be a known zone or an offset");
        }
    }

    private static long millis(JsonOptions options, String name) {
        Matcher span = SPAN.matcher(options.text(name, "0"));
        if (!span.matches()) throw options.invalid(name, "must be a whole number and one of ms, s, m, h, d");
        if (span.group(3) != null) return Long.parseLong(span.group(3));
        return Long.parseLong(span.group(1))
                * switch (span.group(2)) {
                    case "d" -> DAY;
                    case "h" -> 3_600_000;
                    case "m" -> 60_000;
                    case "s" -> 1_000;
                    default -> 1;
                };
    }

    @Override
    public double stepOf(double value) {
        return stepOfBound(value - (double) offset);
    }

    @Override
    public double stepOfBound(double bound) {
        if (Double.isInfinite(bound)) return bound;
        if (Math.abs(bound) > MAX_MILLIS)
            throw SluiceException.illegalArgument("[date_histogram] cannot take " + bound + " for a date");
        Instant instant = Instant.ofEpochMilli((long) bound);
        while (true) {
            ZoneOffset shift = zone.getRules().getOffset(instant);
            LocalDateTime round = floor.apply(LocalDateTime.ofInstant(instant, shift));
            if (byDay)
                return (double)
                        round.toLocalDate().atStartOfDay(zone).toInstant().toEpochMilli();
            ZoneOffsetTransition change = zone.getRules().previousTransition(instant.plusMillis(1));
            if (change == null || !round.toInstant(shift).isBefore(change.getInstant()))
                return (double) round.toInstant(shift).toEpochMilli();
            // The clocks have changed since the round time. If they skipped it, its bucket begins with the change.
            if (change.isGap() && !round.isBefore(change.getDateTimeBefore()))
                return (double) change.getInstant().toEpochMilli();
            instant = change.getInstant().minusMillis(1);
        }
    }

    /** Buckets differ in length, so this overshoots and comes back. */
    @Override
    public double after(double step) {
        double next = step;
        for (double probe = step + (double) usualMillis; next <= step; probe += (double) usualMillis)
            next = stepOfBound(probe);
        for (double earlier = stepOfBound(next - 1); earlier > step; earlier = stepOfBound(next - 1)) next = earlier;
        return next;
    }

    @Override
    public double keyOf(double step) {
        return step + (double) offset;
    }

    @Override
    public DoublePredicate within(double min, double max) {
        double first = stepOfBound(min);
        double end = stepOfBound(max);
        return step -> keyOf(step) >= first && keyOf(step) < end;
    }
}
