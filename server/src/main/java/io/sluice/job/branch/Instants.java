package io.sluice.job.branch;

import io.sluice.error.SluiceException;
import io.sluice.json.TimeValues;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;

/** Instants as an operator gives them. One without an offset is refused, since a wrong guess of its zone would be hours off. */
public final class Instants {
    private static final String NOW = "now";

    private Instants() {}

    public static long parse(String name, String text, long nowMillis) {
        if (text.matches("\\d{1,15}")) return Long.parseLong(text);
        if (text.equals(NOW)) return nowMillis;
        if (text.matches(NOW + "-\\d+[smhd]"))
            return nowMillis
                    - TimeValues.parse(name, text.substring(NOW.length() + 1)).toMillis();
        try {
            // A plus that was not escaped in a URL has become a space.
            return OffsetDateTime.parse(text.replaceFirst("^(.{10}) ", "$1T").replace(' ', '+'))
                    .toInstant()
                    .toEpochMilli();
        } catch (DateTimeException | ArithmeticException _) {
            throw SluiceException.illegalArgument("[" + name
                    + "] must be a time with its offset, such as 2027-01-08T14:02:00+01:00 or 2027-01-08T13:02:00Z, or now-10m, or epoch milliseconds, but was ["
                    + text + "]");
        }
    }

    public static String print(long millis) {
        return Instant.ofEpochMilli(millis).toString();
    }
}
