package io.sluice.rest.admin.cat;

import io.sluice.rest.RestRequest;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How a table writes its values: sizes and times in the unit asked for, or else in the largest that fits. */
record Cells(String byteUnit, String timeUnit) {
    private static final String ANY = "";
    private static final List<Unit> BYTE_UNITS = List.of(
            new Unit("b", 1),
            new Unit("kb", 1L << 10),
            new Unit("mb", 1L << 20),
            new Unit("gb", 1L << 30),
            new Unit("tb", 1L << 40),
            new Unit("pb", 1L << 50));
    private static final List<Unit> TIME_UNITS = List.of(
            new Unit("ms", 1),
            new Unit("s", 1_000),
            new Unit("m", 60_000),
            new Unit("h", 3_600_000),
            new Unit("d", 86_400_000));

    private record Unit(String name, long size) {}

    /** A cell that has a unit, and sorts by its amount. */
    record Amount(long value, boolean isBytes) {}

    static Amount bytes(long bytes) {
        return new Amount(bytes, true);
    }

    static Amount millis(long millis) {
        return new Amount(millis, false);
    }

    static String timeOfDay(long millis) {
        return DateTimeFormatter.ISO_LOCAL_TIME.format(
                Instant.ofEpochSecond(millis / 1000).atOffset(ZoneOffset.UTC));
    }

    static Cells of(RestRequest request) {
        String bytes =
                request.choice("bytes", List.of(ANY, "b", "k", "kb", "m", "mb", "g", "gb", "t", "tb", "p", "pb"));
        return new Cells(
                bytes.isEmpty() || bytes.endsWith("b") ? bytes : bytes + "b",
                request.choice("time", List.of(ANY, "ms", "s", "m", "h", "d")));
    }

    static boolean isNumeric(@Nullable Object cell) {
        return cell instanceof Number || cell instanceof Amount;
    }

    /** Empty cells come first. */
    static int compare(@Nullable Object left, @Nullable Object right) {
        if (left == null || right == null) return Boolean.compare(left != null, right != null);
        if (left instanceof Amount a && right instanceof Amount b) return Long.compare(a.value(), b.value());
        if (left instanceof Number a && right instanceof Number b)
            return Double.compare(a.doubleValue(), b.doubleValue());
        return left.toString().compareTo(right.toString());
    }

    @Nullable
    String text(@Nullable Object cell) {
        return switch (cell) {
            case null -> null;
            case Amount amount ->
                amount.isBytes()
                        ? scale(amount.value(), BYTE_UNITS, byteUnit)
                        : scale(amount.value(), TIME_UNITS, timeUnit);
            case Double fraction -> String.format(Locale.ROOT, "%.2f", fraction);
            default -> cell.toString();
        };
    }

    private static String scale(long value, List<Unit> units, String asked) {
        Unit fitting = units.getFirst();
        for (Unit unit : units) {
            if (unit.name().equals(asked)) return String.valueOf(value / unit.size());
            if (value >= unit.size()) fitting = unit;
        }
        long tenths = value % fitting.size() * 10 / fitting.size();
        return value / fitting.size() + (tenths == 0 ? "" : "." + tenths) + fitting.name();
    }
}
