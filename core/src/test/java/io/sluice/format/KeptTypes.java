package io.sluice.format;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.Stream;

/** A field of each type for the kept bucket, since how a type is indexed is a stored format too. */
final class KeptTypes {
    /** Long enough to be stored compressed. */
    static final String STORY = "Once upon a time. ".repeat(300);

    private record Field(String name, String mapping, String value, String query) {}

    private static final List<Field> FIELDS = Stream.concat(
                    Stream.of("integer", "short", "byte", "double", "float", "half_float")
                            .map(type -> exact(type, "", "-42")),
                    Stream.of(
                            exact("unsigned_long", "", "18446744073709551614"),
                            exact("scaled_float", ", 'scaling_factor': 100", "19.99"),
                            exact("date", "", "'2026-02-03T04:05:06.789Z'"),
                            exact("boolean", "", "true"),
                            exact("ip", "", "'192.0.2.1'"),
                            new Field(
                                    "story",
                                    "'type': 'text'",
                                    "'" + STORY + "'",
                                    "{'match_phrase': {'story': 'upon a time'}}"),
                            new Field(
                                    "place",
                                    "'type': 'geo_point'",
                                    "'48.8,2.3'",
                                    "{'geo_distance': {'distance': '1m', 'place': '48.8,2.3'}}"),
                            new Field(
                                    "bytes",
                                    "'type': 'binary', 'doc_values': true",
                                    "'AAEC'",
                                    "{'exists': {'field': 'bytes'}}")))
            .toList();

    private KeptTypes() {}

    static String mappings() {
        return json(FIELDS.stream()
                .map(field -> "'%s': {%s}".formatted(field.name, field.mapping))
                .collect(joining(", ")));
    }

    /** Members to append to a document. */
    static String values() {
        return json(FIELDS.stream()
                .map(field -> ", '%s': %s".formatted(field.name, field.value))
                .collect(joining()));
    }

    /** Each finds just the documents that have the values. */
    static List<String> queries() {
        return FIELDS.stream().map(field -> json(field.query)).toList();
    }

    private static Field exact(String type, String parameters, String value) {
        return new Field(
                type, "'type': '" + type + "'" + parameters, value, "{'term': {'%s': %s}}".formatted(type, value));
    }

    private static String json(String singleQuoted) {
        return singleQuoted.replace('\'', '"');
    }
}
