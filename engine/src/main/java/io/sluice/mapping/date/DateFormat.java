package io.sluice.mapping.date;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/** A date field's {@code format}: layouts joined by {@code ||}. Any of them may parse, and the first prints. */
public record DateFormat(String pattern, List<DateLayout> layouts) {
    public static final String DEFAULT = "strict_date_optional_time||epoch_millis";
    private static final int MAX_LENGTH = 1000;

    public static DateFormat of(String pattern) {
        return of(pattern, true);
    }

    /** Without {@code corrected} it takes {@code YYYY} and {@code DD} literally and ignores a quarter, as releases before 0.3.0 did. */
    public static DateFormat of(String pattern, boolean corrected) {
        if (pattern.length() > MAX_LENGTH)
            throw new IllegalArgumentException("a date format may have at most " + MAX_LENGTH + " characters");
        return new DateFormat(
                pattern,
                Arrays.stream(pattern.split("\\|\\|", -1))
                        .map(name -> DateLayout.of(name, corrected))
                        .toList());
    }

    public long parse(String text, ZoneId zone, boolean roundUp) {
        OptionalLong millis = tryParse(text, zone, roundUp);
        if (millis.isPresent()) return millis.getAsLong();
        String shown = text.substring(0, Math.min(text.length(), 100));
        throw new BadDateException("failed to parse date field [" + shown + "] with format [" + pattern + "]");
    }

    public OptionalLong tryParse(String text, ZoneId zone, boolean roundUp) {
        for (DateLayout layout : layouts) {
            OptionalLong millis = layout.parse(text, zone, roundUp);
            if (millis.isPresent()) return millis;
        }
        return OptionalLong.empty();
    }

    public String print(long millis, ZoneId zone) {
        try {
            return layouts.getFirst().print(millis, zone);
        } catch (DateTimeException e) {
            throw new IllegalArgumentException(millis + " cannot be written as [" + pattern + "]", e);
        }
    }
}
