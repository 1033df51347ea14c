package io.sluice.indices.metadata;

import io.sluice.catalog.AlreadyExistsException;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The rules for the names of indices and aliases. They are OpenSearch's. No name is ever used in a key or a path. */
public final class Names {
    private static final String FORBIDDEN = "\\/*?\"<>| ,#:";
    private static final int MAX_BYTES = 255;

    private Names() {}

    public static void checkNewIndex(Catalog catalog, String name) {
        IndexMetadata existing = catalog.indices().get(name);
        if (existing != null) {
            throw new AlreadyExistsException(
                    "resource_already_exists_exception", "index [" + name + "/" + existing.uuid() + "]");
        }
        String flaw = flaw(name);
        if (!name.equals(name.toLowerCase(Locale.ROOT))) flaw = "must be lowercase";
        if (isAlias(catalog, name)) flaw = "already exists as alias";
        if (flaw != null)
            throw new SluiceException(
                    400, "invalid_index_name_exception", "Invalid index name [" + name + "], " + flaw);
    }

    static void checkAlias(Catalog catalog, String name) {
        String flaw =
                catalog.indices().containsKey(name) ? "an index exists with the same name as the alias" : flaw(name);
        if (flaw != null)
            throw new SluiceException(
                    400, "invalid_alias_name_exception", "Invalid alias name [" + name + "], " + flaw);
    }

    public static void checkSnapshot(String name) {
        String flaw = name.equals(name.toLowerCase(Locale.ROOT)) ? flaw(name) : "must be lowercase";
        if (flaw != null)
            throw new SluiceException(
                    400, "invalid_snapshot_name_exception", "Invalid snapshot name [" + name + "], " + flaw);
    }

    static boolean isAlias(Catalog catalog, String name) {
        return !catalog.byAlias(name).isEmpty();
    }

    static @Nullable String flaw(String name) {
        if (name.isEmpty()) return "must not be empty";
        if (name.equals(".") || name.equals("..")) return "must not be '.' or '..'";
        if ("_-+".indexOf(name.charAt(0)) >= 0) return "must not start with '_', '-', or '+'";
        if (name.chars().anyMatch(c -> FORBIDDEN.indexOf(c) >= 0))
            return "must not contain the following characters [" + FORBIDDEN + "]";
        if (name.codePoints().anyMatch(c -> Character.isISOControl(c) || Character.getType(c) == Character.SURROGATE)) {
            return "must not contain control characters or half of a surrogate pair";
        }
        int bytes = name.getBytes(StandardCharsets.UTF_8).length;
        return bytes > MAX_BYTES ? "index name is too long, (" + bytes + " > " + MAX_BYTES + ")" : null;
    }
}
