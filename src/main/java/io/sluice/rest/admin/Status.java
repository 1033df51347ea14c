package io.sluice.rest.admin;

import io.sluice.common.SluiceException;
import java.util.Locale;
import java.util.stream.Stream;

/** OpenSearch's three colours, best first. */
enum Status {
    /** Every copy that should exist serves. */
    GREEN,
    /** Every shard takes writes and searches, but some copy is missing or refuses. */
    YELLOW,
    RED;

    static Status parse(String text) {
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
