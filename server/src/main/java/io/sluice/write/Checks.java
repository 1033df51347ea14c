package io.sluice.write;

import io.sluice.error.SluiceException;
import io.sluice.mapping.Schema;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Checks that several document endpoints share, with OpenSearch's wording. */
public final class Checks {
    static final int MAX_ID_BYTES = 512;
    public static final int MAX_ROUTING_BYTES = 32_766;

    /** What OpenSearch's own clients send for a version that is not set. */
    public static final long ANY_VERSION = -3;

    private Checks() {}

    public static @Nullable Long unless(long notSet, long value) {
        return value == notSet ? null : value;
    }

    public static void id(String id) {
        if (id.isEmpty()) throw SluiceException.illegalArgument("if _id is specified it must not be empty");
        wellFormed("_id", id);
        int bytes = id.getBytes(StandardCharsets.UTF_8).length;
        if (bytes > MAX_ID_BYTES) {
            String shown = id.length() > 2 * MAX_ID_BYTES ? id.substring(0, MAX_ID_BYTES) + "..." : id;
            throw SluiceException.invalid("id [" + shown + "] is too long, must be no longer than " + MAX_ID_BYTES
                    + " bytes but was: " + bytes);
        }
    }

    /** UTF-8 cannot hold half of a surrogate pair, so two such ids would become the same one. */
    public static void wellFormed(String name, String text) {
        for (int i = 0; i < text.length(); ) {
            int c = text.codePointAt(i);
            if (c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE) {
                throw SluiceException.illegalArgument("[" + name + "] has an unpaired surrogate at position " + i);
            }
            i += Character.charCount(c);
        }
    }

    /** Checks the routing key of a document, or that it needs none. */
    public static void routing(@Nullable String key, Schema schema, @Nullable String index, @Nullable String id) {
        if (key != null && !key.isEmpty()) {
            routing(key);
        } else if (schema.routingRequired()) {
            throw new SluiceException(
                    400, "routing_missing_exception", "routing is required for [" + index + "]/[" + id + "]");
        }
    }

    /** A document's routing key is indexed as one term. */
    static void routing(String key) {
        wellFormed("routing", key);
        if (key.length() > MAX_ROUTING_BYTES / 3 && key.getBytes(StandardCharsets.UTF_8).length > MAX_ROUTING_BYTES)
            throw SluiceException.illegalArgument("[routing] must be no longer than " + MAX_ROUTING_BYTES + " bytes");
    }

    public static String versionType(String text) {
        return switch (text) {
            case "internal", "external", "external_gte" -> text;
            case "external_gt" -> "external";
            default -> throw SluiceException.illegalArgument("No version type match [" + text + "]");
        };
    }
}
