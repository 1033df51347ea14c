package io.sluice.catalog;

import io.sluice.error.SluiceException;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The sources of the cluster's stored scripts, by id. They are part of the catalog, which must stay small. Immutable. */
public record StoredScripts(SortedMap<String, String> sources) {
    public static final StoredScripts NONE = new StoredScripts(new TreeMap<>());

    /** Of ids and sources together. */
    private static final int MAX_CHARACTERS = 1 << 20;

    private static final int MAX_COUNT = 10_000;

    public StoredScripts {
        sources = Collections.unmodifiableSortedMap(new TreeMap<>(sources));
    }

    public static SluiceException missing(String id) {
        return new SluiceException(
                404, "resource_not_found_exception", "unable to find script [" + id + "] in cluster state");
    }

    public @Nullable String source(String id) {
        return sources.get(id);
    }

    /** Throws a 404 if there is none. */
    public String require(String id) {
        String source = source(id);
        if (source == null) throw missing(id);
        return source;
    }

    public StoredScripts with(String id, String source) {
        return withAll(Map.of(id, source));
    }

    StoredScripts withAll(Map<String, String> added) {
        SortedMap<String, String> next = new TreeMap<>(sources);
        next.putAll(added);
        long characters = next.entrySet().stream()
                .mapToLong(script ->
                        (long) script.getKey().length() + script.getValue().length())
                .sum();
        if (characters > MAX_CHARACTERS || next.size() > MAX_COUNT) {
            throw SluiceException.illegalArgument("a cluster may store " + MAX_COUNT + " scripts with " + MAX_CHARACTERS
                    + " characters in all. Delete some, or send this one with each request");
        }
        return new StoredScripts(next);
    }

    public StoredScripts without(String id) {
        require(id);
        SortedMap<String, String> next = new TreeMap<>(sources);
        next.remove(id);
        return new StoredScripts(next);
    }
}
