package io.sluice.mapping.date;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalField;
import java.time.temporal.TemporalQueries;
import java.time.temporal.WeekFields;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/** One way to write a date: a format that OpenSearch names, or a java.time pattern. */
sealed interface DateLayout permits DateLayout.Epoch, DateLayout.Calendar, UsualTimestamp {
    /** Epoch milliseconds, or nothing if the text is not in this layout. */
    OptionalLong parse(String text, ZoneId zone, boolean roundUp);

    String print(long millis, ZoneId zone);

    static DateLayout of(String name, boolean corrected) {
        return switch (name.startsWith("strict_") ? name.substring("strict_".length()) : name) {
            case "epoch_millis" -> new Epoch(0);
            case "epoch_second" -> new Epoch(3);
            case "date_optional_time", "date_optional_time_nanos" ->
                new UsualTimestamp(Calendar.optionalTime(name.startsWith("strict_")));
            case "date", "year_month_day" -> Calendar.of("uuuu-MM-dd");
            case "year_month" -> Calendar.of("uuuu-MM");
            case "year" -> Calendar.of("uuuu");
            case "basic_date" -> Calendar.of("uuuuMMdd");
            case "basic_date_time" -> Calendar.timestamp(Calendar.BASIC_SECONDS, true, "XX");
            case "basic_date_time_no_millis" -> Calendar.timestamp(Calendar.BASIC_SECONDS, false, "XX");
            case "date_time" -> Calendar.timestamp(Calendar.SECONDS, true, "XXX");
            case "date_time_no_millis" -> Calendar.timestamp(Calendar.SECONDS, false, "XXX");
            case "date_hour" -> Calendar.of("uuuu-MM-dd'T'HH");
            case "date_hour_minute" -> Calendar.of("uuuu-MM-dd'T'HH:mm");
            case "date_hour_minute_second" -> Calendar.of("uuuu-MM-dd'T'HH:mm:ss");
            case "date_hour_minute_second_millis", "date_hour_minute_second_fraction" ->
                Calendar.timestamp(Calendar.SECONDS, true, "");
            default -> {
                try {
                    if (name.isBlank()) throw new IllegalArgumentException("it is empty");
                    yield corrected ? Calendar.of(PatternSlips.corrected(name), true) : Calendar.of(name);
                } catch (IllegalArgumentException e) {
                    throw new IllegalArgumentException("Invalid format: [" + name + "]: " + e.getMessage(), e);
                }
            }
        };
    }

    /** A count of units since 1970, where a unit is 10^digits milliseconds. */
    record Epoch(int digits) implements DateLayout {
        private static final Pattern NUMBER = Pattern.compile("-?\\d{1,19}(\\.\\d{1,9})?");

        @Override
        public OptionalLong parse(String text, ZoneId zone, boolean roundUp) {
            if (digits == 0 && isDigits(text)) return OptionalLong.of(Long.parseLong(text));
            if (!NUMBER.matcher(text).matches()) return OptionalLong.empty();
            try {
                long millis = new BigDecimal(text)
                        .movePointRight(digits)
                        .setScale(0, RoundingMode.FLOOR)
                        .longValueExact();
                return OptionalLong.of(
                        roundUp && digits > 0 && !text.contains(".") ? Math.addExact(millis, 999) : millis);
            } catch (ArithmeticException outOfRange) {
                return OptionalLong.empty();
            }
        }

        /** And so few that a long holds them. */
        static boolean isDigits(String text) {
            for (int i = 0; i < text.length(); i++) {
                if (text.charAt(i) < '0' || text.charAt(i) > '9') return false;
            }
            return !text.isEmpty() && text.length() <= 18;
        }

        @Override
        public String print(long millis, ZoneId zone) {
            return BigDecimal.valueOf(millis, digits).stripTrailingZeros().toPlainString();
        }
    }

    /** Calendar fields. Those left out of a time are zero, or their largest when rounding up. */
    record Calendar(DateTimeFormatter parser, DateTimeFormatter printer, boolean readsQuarter) implements DateLayout {
        private static final String SECONDS = "uuuu-MM-dd'T'HH:mm:ss";
        private static final String BASIC_SECONDS = "uuuuMMdd'T'HHmmss";
        /**
         * The root locale's names with ISO 8601's weeks, which are Germany's. Its own weeks start on Sunday. The region must not be
         * given as an {@code rg} extension, which the JDK resolves through a builder that threads share without a lock.
         */
        private static final Locale ISO_WEEKS = Locale.of("", "DE");

        static Calendar of(String pattern) {
            return of(pattern, false);
        }

        static Calendar of(String pattern, boolean readsQuarter) {
            DateTimeFormatter both = strict(new DateTimeFormatterBuilder().appendPattern(pattern));
            return new Calendar(both, both, readsQuarter);
        }

        /** It prints an offset by the pattern, if any, and then reads +01, +0100, +01:00 or none. */
        static Calendar timestamp(String seconds, boolean fraction, String offsetPattern) {
            var parser = new DateTimeFormatterBuilder().appendPattern(seconds);
            if (fraction)
                parser.optionalStart()
                        .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true)
                        .optionalEnd();
            if (!offsetPattern.isEmpty()) parser.optionalStart().parseLenient().appendOffset("+HH", "Z");
            return new Calendar(
                    strict(parser),
                    of(seconds + (fraction ? ".SSS" : "") + offsetPattern).printer(),
                    false);
        }

        static Calendar optionalTime(boolean padded) {
            int width = padded ? 2 : 1;
            var parser = new DateTimeFormatterBuilder()
                    .appendValue(
                            ChronoField.YEAR,
                            padded ? 4 : 1,
                            padded ? 4 : 5,
                            padded ? SignStyle.EXCEEDS_PAD : SignStyle.NORMAL)
                    .optionalStart()
                    .appendLiteral('-')
                    .appendValue(ChronoField.MONTH_OF_YEAR, width, 2, SignStyle.NOT_NEGATIVE)
                    .optionalStart()
                    .appendLiteral('-')
                    .appendValue(ChronoField.DAY_OF_MONTH, width, 2, SignStyle.NOT_NEGATIVE)
                    .optionalEnd()
                    .optionalEnd()
                    .optionalStart()
                    .appendLiteral('T')
                    .optionalStart()
                    .appendValue(ChronoField.HOUR_OF_DAY, width, 2, SignStyle.NOT_NEGATIVE)
                    .optionalStart()
                    .appendLiteral(':')
                    .appendValue(ChronoField.MINUTE_OF_HOUR, width, 2, SignStyle.NOT_NEGATIVE)
                    .optionalStart()
                    .appendLiteral(':')
                    .appendValue(ChronoField.SECOND_OF_MINUTE, width, 2, SignStyle.NOT_NEGATIVE)
                    .optionalStart()
                    .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true)
                    .optionalEnd()
                    .optionalStart()
                    .appendLiteral(',')
                    .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, false)
                    .optionalEnd()
                    .optionalEnd()
                    .optionalEnd()
                    .optionalStart()
                    .appendZoneOrOffsetId()
                    .optionalEnd()
                    .optionalStart()
                    .appendOffset("+HHmm", "Z");
            return new Calendar(strict(parser), timestamp(SECONDS, true, "XXX").printer(), false);
        }

        private static DateTimeFormatter strict(DateTimeFormatterBuilder builder) {
            return builder.toFormatter(ISO_WEEKS).withResolverStyle(ResolverStyle.STRICT);
        }

        @Override
        public OptionalLong parse(String text, ZoneId zone, boolean roundUp) {
            var position = new ParsePosition(0);
            // Unlike parse, parseObject reports a mismatch without an exception, and mismatches are routine here.
            if (!(parser.toFormat().parseObject(text, position) instanceof TemporalAccessor fields)
                    || position.getIndex() < text.length()) {
                return OptionalLong.empty();
            }
            try {
                ZoneId written = Objects.requireNonNullElse(fields.query(TemporalQueries.zone()), zone);
                // Resolving an hour fills in the smaller units with zeros, which hides that they were left out.
                TemporalAccessor given = roundUp ? parser.parseUnresolved(text, new ParsePosition(0)) : fields;
                LocalTime time = LocalTime.of(
                        get(fields, ChronoField.HOUR_OF_DAY, get(fields, ChronoField.HOUR_OF_AMPM, roundUp ? 23 : 0)),
                        get(given, ChronoField.MINUTE_OF_HOUR, roundUp ? 59 : 0),
                        get(given, ChronoField.SECOND_OF_MINUTE, roundUp ? 59 : 0),
                        get(given, ChronoField.NANO_OF_SECOND, roundUp ? 999_999_999 : 0));
                ZonedDateTime instant = date(fields).atTime(time).atZone(written);
                // If the clocks go back at midnight, a whole day ends with the second showing of its last hour.
                if (roundUp && !fields.isSupported(ChronoField.HOUR_OF_AMPM))
                    instant = instant.withLaterOffsetAtOverlap();
                return OptionalLong.of(instant.toInstant().toEpochMilli());
            } catch (DateTimeException | ArithmeticException noSuchDate) {
                return OptionalLong.empty();
            }
        }

        @Override
        public String print(long millis, ZoneId zone) {
            return printer.format(Instant.ofEpochMilli(millis).atZone(zone));
        }

        private LocalDate date(TemporalAccessor fields) {
            LocalDate whole = fields.query(TemporalQueries.localDate());
            if (whole != null) return whole;
            // YYYY is the year of a week, but is often written for yyyy.
            int weekYear = get(fields, WeekFields.ISO.weekBasedYear(), 1970);
            int year = get(fields, ChronoField.YEAR, get(fields, ChronoField.YEAR_OF_ERA, weekYear));
            TemporalField week = WeekFields.ISO.weekOfWeekBasedYear();
            if (fields.isSupported(week) && !fields.isSupported(ChronoField.MONTH_OF_YEAR)) {
                return LocalDate.of(year, 1, 4)
                        .with(week, fields.get(week))
                        .with(ChronoField.DAY_OF_WEEK, get(fields, ChronoField.DAY_OF_WEEK, 1));
            }
            if (fields.isSupported(ChronoField.DAY_OF_YEAR))
                return LocalDate.ofYearDay(year, fields.get(ChronoField.DAY_OF_YEAR));
            return LocalDate.of(
                    year,
                    get(fields, ChronoField.MONTH_OF_YEAR, readsQuarter ? firstMonth(fields) : 1),
                    get(fields, ChronoField.DAY_OF_MONTH, 1));
        }

        /** Of the quarter, if there is one. */
        private static int firstMonth(TemporalAccessor fields) {
            long quarter =
                    fields.isSupported(IsoFields.QUARTER_OF_YEAR) ? fields.getLong(IsoFields.QUARTER_OF_YEAR) : 1;
            return IsoFields.QUARTER_OF_YEAR.range().isValidValue(quarter) ? 3 * (int) quarter - 2 : 1;
        }

        private static int get(TemporalAccessor fields, TemporalField field, int fallback) {
            return fields.isSupported(field) ? fields.get(field) : fallback;
        }
    }
}
