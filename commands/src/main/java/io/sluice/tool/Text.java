package io.sluice.tool;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Figures and names as a terminal should show them. */
public final class Text {
    private static final List<String> UNITS = List.of("kB", "MB", "GB", "TB");

    private Text() {}

    /** Without the characters that a terminal would act on. */
    public static String printable(String text) {
        return text.replaceAll("\\p{Cc}", " ");
    }

    public static String size(long bytes) {
        if (bytes < 1_000) return bytes + " B";
        int power = Math.min(UNITS.size(), (int) Math.log10((double) bytes) / 3);
        return String.format(Locale.ROOT, "%.1f %s", bytes / Math.pow(1_000, power), UNITS.get(power - 1));
    }

    public static String count(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    static String seconds(long millis) {
        return String.format(Locale.ROOT, "%.1f s", millis / 1e3);
    }

    /** Rows of equal length, in columns. */
    static String table(List<String> headings, Stream<List<Object>> rows) {
        List<List<String>> lines = Stream.concat(
                        Stream.of(headings),
                        rows.map(row -> row.stream()
                                .map(cell -> printable(cell.toString()))
                                .toList()))
                .toList();
        String format = IntStream.range(0, headings.size())
                .mapToObj(column -> "%-"
                        + lines.stream()
                                .mapToInt(line -> line.get(column).length())
                                .max()
                                .orElseThrow() + "s")
                .collect(Collectors.joining("  "));
        return lines.stream()
                .map(line -> format.formatted(line.toArray()).stripTrailing())
                .collect(Collectors.joining("\n"));
    }
}
