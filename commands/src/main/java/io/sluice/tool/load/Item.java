package io.sluice.tool.load;

import org.jspecify.annotations.Nullable;

/**
 * One line of the input.
 *
 * @param version null to replace whatever has its id
 * @param yields it keeps its version, but gives way to any other write or delete of its id
 * @param replacesLoaded it has the lowest version and wins a tie, so it replaces an earlier line of this run or another
 * @param leastVersion what the document's version is raised to, if the line replaces whatever has its id
 * @param origin a hash of the index and routing key that an exported hit had, which with its id tell it from any other
 *     document. It is {@link #NO_ORIGIN} for other lines.
 * @param source on one line
 */
record Item(
        long line,
        String id,
        IdKind idKind,
        @Nullable String routing,
        @Nullable Long version,
        boolean yields,
        boolean replacesLoaded,
        long leastVersion,
        long origin,
        String source) {
    /** Below that of every ordinary write and delete, so that such a line yields to all of them. */
    static final long LOWEST_VERSION = 0;

    static final long NO_ORIGIN = 0;

    static final long NO_LEAST_VERSION = -1;

    boolean hasLeastVersion() {
        return leastVersion >= LOWEST_VERSION;
    }

    Item withRouting(String key) {
        return new Item(line, id, idKind, key, version, yields, replacesLoaded, leastVersion, origin, source);
    }

    Item withVersionAtLeast(long least) {
        return new Item(
                line,
                id,
                idKind,
                routing,
                Math.max(rank(), least),
                yields,
                replacesLoaded,
                leastVersion,
                origin,
                source);
    }

    /** The version, or the lowest if it has none. */
    long rank() {
        return version == null ? LOWEST_VERSION : version;
    }

    /** What it counts as against a document that this load has not written. */
    long rankAmongOthers() {
        return yields ? LOWEST_VERSION : rank();
    }

    enum IdKind {
        /** No other line or document has it. */
        MADE_UP,
        /** Another line that has it is simply replaced. */
        PLAIN,
        /** Another line could have it with another routing key or origin, or with the same version. */
        TRACKED
    }
}
