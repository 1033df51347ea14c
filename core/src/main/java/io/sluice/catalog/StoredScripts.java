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

    /** The kind of a search template's {@link Attachment}. Scripts and search templates share their ids. */
    public static final String TEMPLATE_KIND = "search_template";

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

    static boolean isShared(String id, Catalog catalog) {
        return catalog.scripts().source(id) != null && catalog.extensions().attachment(TEMPLATE_KIND, id) != null;
    }

    /**
     * The changed catalog, in which each script or search template that the change has brought replaces one of the other kind. If it
     * has brought both, the template stays, which is the one that users were shown.
     */
    public static Catalog withOneOfEachId(Catalog before, Catalog changed) {
        Catalog next = changed;
        for (Attachment template : changed.extensions().attachments()) {
            String id = template.name();
            if (!template.kind().equals(TEMPLATE_KIND) || changed.scripts().source(id) == null) continue;
            if (!template.equals(before.extensions().attachment(TEMPLATE_KIND, id)))
                next = next.with(next.scripts().without(id));
            else if (!changed.scripts().require(id).equals(before.scripts().source(id)))
                next = next.with(next.extensions().detaching(template::equals));
        }
        return next;
    }
}
