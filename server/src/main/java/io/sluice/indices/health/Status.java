package io.sluice.indices.health;

import io.sluice.error.SluiceException;
import java.util.Locale;
import java.util.stream.Stream;

/** OpenSearch's three colours, best first. */
public enum Status {
    /** Every copy that should exist serves. */
    GREEN,
    /** Every shard takes writes and searches, but some copy is missing or refuses. */
    YELLOW,
    RED;

    public static Status parse(String text) {
        return Stream.of(values())
                .filter(status -> status.name().equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(() -> SluiceException.illegalArgument("unknown cluster health status [" + text + "]"));
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
