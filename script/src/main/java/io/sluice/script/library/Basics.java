package io.sluice.script.library;

import io.sluice.script.runtime.Casts;
import io.sluice.script.runtime.FieldValues;
import io.sluice.script.runtime.Location;
import io.sluice.script.runtime.Run;
import io.sluice.script.runtime.ScriptValues;
import io.sluice.script.runtime.Texts;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The methods of every value, and of a field's doc values. */
public final class Basics {
    private static final int MAX_PATTERN_LENGTH = 256;

    private Basics() {}

    public static String toString(Object value, Run run) {
        return Texts.of(value, run);
    }

    public static boolean equals(Object value, @Nullable Object other, Run run) {
        return ScriptValues.same(value, other, run);
    }

    public static int hashCode(Object value, Run run) {
        return ScriptValues.hash(value, run);
    }

    public static int compareTo(Comparable<?> value, @Nullable Object other, Run run) {
        Object widened = switch (value) {
            case Integer _ -> Casts.asInt(other);
            case Long _ -> Casts.asLong(other);
            case Float _ -> Casts.asFloat(other);
            case Double _ -> Casts.asDouble(other);
            default -> other;
        };
        return ScriptValues.compare(value, widened, run);
    }

    @Static(value = Objects.class, name = "equals")
    public static boolean areEqual(@Nullable Object a, @Nullable Object b, Run run) {
        return ScriptValues.same(a, b, run);
    }

    @Static(Objects.class)
    public static boolean isNull(@Nullable Object value) {
        return value == null;
    }

    @Static(Objects.class)
    public static boolean nonNull(@Nullable Object value) {
        return value != null;
    }

    @Static(DateTimeFormatter.class)
    public static DateTimeFormatter ofPattern(String pattern, Run run) {
        if (pattern.length() > MAX_PATTERN_LENGTH)
            throw new IllegalArgumentException("a pattern may have at most " + MAX_PATTERN_LENGTH + " characters");
        run.allocateElements(pattern.length());
        return DateTimeFormatter.ofPattern(pattern, Locale.US);
    }

    /** Scripts that were written for Joda's dates use it. */
    public static long getMillis(ZonedDateTime date) {
        return date.toInstant().toEpochMilli();
    }

    public static Object getValue(FieldValues values) {
        return values.first();
    }

    public static int size(FieldValues values) {
        return values.size();
    }

    public static boolean isEmpty(FieldValues values) {
        return values.size() == 0;
    }

    public static double getLat(Location place) {
        return place.latitude();
    }

    public static double getLon(Location place) {
        return place.longitude();
    }

    public static double getLat(FieldValues places) {
        return ((Location) places.first()).latitude();
    }

    public static double getLon(FieldValues places) {
        return ((Location) places.first()).longitude();
    }

    public static double arcDistance(FieldValues places, double latitude, double longitude) {
        return ((Location) places.first()).metresTo(latitude, longitude);
    }

    public static double arcDistanceWithDefault(
            FieldValues places, double latitude, double longitude, double otherwise) {
        return places.isEmpty() ? otherwise : arcDistance(places, latitude, longitude);
    }
}
