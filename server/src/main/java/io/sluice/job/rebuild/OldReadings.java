package io.sluice.job.rebuild;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.mapping.analysis.Edition;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the parts of a definition that an {@link Edition} before 0.4.0 may read in its own way. A target that takes one from its source
 * must keep the source's edition, and any other can have the newest.
 */
final class OldReadings {
    /** A week's year, a day of the year, or a quarter. */
    private static final Pattern DATE_LETTERS = Pattern.compile("[YDQq]");

    private OldReadings() {}

    /** Of a setting under {@code analysis}. */
    static boolean inSetting(String name, JsonNode value) {
        return name.endsWith(".synonyms") || value.toString().contains("\\G");
    }

    static boolean inMappings(JsonNode mappings) {
        return Stream.of("format", "print_format", "dynamic_date_formats")
                .flatMap(option -> mappings.findValues(option).stream())
                .anyMatch(format -> DATE_LETTERS.matcher(format.toString()).find());
    }
}
