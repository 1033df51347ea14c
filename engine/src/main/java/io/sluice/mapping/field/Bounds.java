package io.sluice.mapping.field;

import org.jspecify.annotations.Nullable;

/** A range as a user wrote it. A null end is open; the format and zone apply to dates. */
public record Bounds(
        @Nullable String from,
        boolean includeFrom,
        @Nullable String to,
        boolean includeTo,
        @Nullable String format,
        @Nullable String timeZone) {}
