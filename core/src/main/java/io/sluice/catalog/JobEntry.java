package io.sluice.catalog;

import io.sluice.schema.Tag;
import io.sluice.schema.UnknownFields;
import java.util.Collections;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What the catalog has of a long job, from before it runs until after it has ended.
 *
 * @param created the indices that it has created, by name. Each is noted in the same change that adds it, and the note outlives it, so that a
 *     later runner can tell an index that was deleted from one that was never made
 * @param denied the names that it may no longer create. One with a {@code *} is a deletion's patterns and exclusions, joined by commas
 * @param repeated whether a client has sent its request again, and got its task
 */
public record JobEntry(
        @Tag(1) long id,
        @Tag(2) SortedMap<String, Created> created,
        @Tag(3) SortedSet<String> denied,
        @Tag(4) boolean repeated,
        UnknownFields unknown) {
    /** The target of a split or shrink does not begin open. */
    public record Created(@Tag(1) String uuid, @Tag(2) boolean open) {}

    public JobEntry {
        created = Collections.unmodifiableSortedMap(new TreeMap<>(created));
        denied = Collections.unmodifiableSortedSet(new TreeSet<>(denied));
    }

    public static JobEntry of(long id) {
        return new JobEntry(id, new TreeMap<>(), new TreeSet<>(), false, UnknownFields.NONE);
    }

    /** Whether the job has created an index of that name, or has been denied that very name. */
    public boolean hasSettled(String name) {
        return created.containsKey(name) || denied.contains(name);
    }

    /** Whether its index of that name is gone from the catalog, or that very name was denied before it came to create one. */
    public boolean hasLost(String name, Catalog catalog) {
        Created index = created.get(name);
        return index == null ? denied.contains(name) : catalog.byUuid(index.uuid()) == null;
    }

    public JobEntry withCreated(IndexMetadata index) {
        SortedMap<String, Created> next = new TreeMap<>(created);
        next.put(index.name(), new Created(index.uuid(), !index.closed()));
        return new JobEntry(id, next, denied, repeated, unknown);
    }

    /** It changes nothing for an index that the job has created. */
    public JobEntry withDenied(String name) {
        if (hasSettled(name)) return this;
        SortedSet<String> next = new TreeSet<>(denied);
        next.add(name);
        return new JobEntry(id, created, next, repeated, unknown);
    }

    public JobEntry asRepeated() {
        return new JobEntry(id, created, denied, true, unknown);
    }
}
