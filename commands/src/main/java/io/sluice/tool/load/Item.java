package io.sluice.tool.load;

import org.jspecify.annotations.Nullable;

/**
 * One line of the input.
 *
 * @param version null to replace whatever has its id
 * @param mayRepeat whether another line could have its id with another routing key or the same version
 * @param source on one line
 */
record Item(
        long line,
        String id,
        @Nullable String routing,
        @Nullable Long version,
        boolean mayRepeat,
        String source) {
    /** Below that of every ordinary write and delete, so that such a line yields to all of them. */
    static final long LOWEST_VERSION = 0;
}
