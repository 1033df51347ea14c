package io.sluice.mapping.date;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;
import java.util.OptionalLong;

/**
 * Reads what programs mostly send, such as {@code 2027-01-08T14:02:00.123Z}, by the places of its digits, and leaves all else to the
 * general layout. That one copies its state at each optional part, which was a twenty-fifth of the cost of loading short listings.
 */
record UsualTimestamp(DateLayout general) implements DateLayout {
    /** A zero stands for any digit. */
    private static final String LONGEST = "0000-00-00T00:00:00.000000000";

    private static final int POINT = LONGEST.indexOf('.');

    /** A longer number is for the next layout, which is usually that of milliseconds. */
    private static final int LONGEST_YEAR = 5;

    @Override
    public OptionalLong parse(String text, ZoneId zone, boolean roundUp) {
        if (text.length() > LONGEST_YEAR && Epoch.isDigits(text)) return OptionalLong.empty();
        if (roundUp || !hasTheShape(text)) return general.parse(text, zone, roundUp);
        int year = number(text, 0, 4);
        int month = number(text, 5, 7);
        int day = number(text, 8, 10);
        int hour = number(text, 11, 13);
        int minute = number(text, 14, 16);
        int second = number(text, 17, 19);
        boolean exists = month >= 1
                && month <= 12
                && day >= 1
                && day <= Month.of(month).length(Year.isLeap(year))
                && hour < 24
                && minute < 60
                && second < 60;
        if (!exists) return general.parse(text, zone, false);
        long seconds = ((LocalDate.of(year, month, day).toEpochDay() * 24 + hour) * 60 + minute) * 60 + second;
        return OptionalLong.of(seconds * 1_000 + number(text, POINT + 1, POINT + 4));
    }

    private static boolean hasTheShape(String text) {
        int end = text.length() - 1;
        if (end < POINT || end == POINT + 1 || end > LONGEST.length() || text.charAt(end) != 'Z') return false;
        for (int i = 0; i < end; i++) {
            char found = text.charAt(i);
            if ((found >= '0' && found <= '9' ? '0' : found) != LONGEST.charAt(i)) return false;
        }
        return true;
    }

    /** Digits that a short fraction lacks are zeros. */
    private static int number(String text, int from, int to) {
        int value = 0;
        for (int i = from; i < to; i++) value = 10 * value + (i < text.length() - 1 ? text.charAt(i) - '0' : 0);
        return value;
    }

    @Override
    public String print(long millis, ZoneId zone) {
        return general.print(millis, zone);
    }
}
