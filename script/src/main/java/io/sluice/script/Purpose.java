package io.sluice.script;

import java.util.List;
import java.util.stream.Stream;

/** What a script is run for, which decides its variables and the type of its result. */
public enum Purpose {
    WRITE(void.class, "ctx"),
    FILTER(boolean.class, "doc"),
    /** A score, or a key to sort by. */
    NUMBER(double.class, "doc", "_score"),
    TEXT(String.class, "doc", "_score"),
    FIELD(Object.class, "doc"),
    AGGREGATION(Object.class, "doc", "_score", "_value");

    final Class<?> result;

    @SuppressWarnings("ImmutableEnumChecker")
    final List<String> variables;

    Purpose(Class<?> result, String... variables) {
        this.result = result;
        this.variables =
                Stream.concat(Stream.of("params"), Stream.of(variables)).toList();
    }
}
