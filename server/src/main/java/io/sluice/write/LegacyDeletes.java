package io.sluice.write;

import org.jspecify.annotations.Nullable;

/**
 * How a delete says what it is about in log records and messages before format 6, which have no field for a {@link MarkerScope}. A
 * marker's {@linkplain MarkerKey#name name} stands in place of the id. A document whose id reads as such a name is told apart by
 * a routing key, which no marker has, and which release 0.5.0 ignores in a delete.
 */
public final class LegacyDeletes {
    private LegacyDeletes() {}

    public static String idFor(MarkerKey key) {
        return key.isDocument() ? key.id() : key.name();
    }

    public static @Nullable String routingFor(MarkerKey key, @Nullable String routing) {
        return routing == null && key.isDocument() && !MarkerKey.isItsOwnName(key.id()) ? key.id() : routing;
    }

    /** The marker that a delete may stand for, or else its document. The caller knows where such a marker can appear. */
    public static MarkerKey keyOf(String id, @Nullable String routing) {
        MarkerKey named = MarkerKey.ofName(id);
        return routing != null || named.isDocument() ? MarkerKey.ofDocument(id) : named;
    }
}
