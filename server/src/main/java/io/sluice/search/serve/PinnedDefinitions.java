package io.sluice.search.serve;

import io.sluice.catalog.IndexMetadata;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The heap that scrolls and points in time keep alive in settings and mappings. The newest that is held of an index counts as shared
 * with the catalog. Not thread-safe.
 */
final class PinnedDefinitions {
    private static final class Pinned {
        final long bytes;
        int views;

        Pinned(IndexMetadata index) {
            // The settings are a tree.
            this.bytes = index.definition().mappingsText().length()
                    + 4L * index.settings().toString().length();
        }
    }

    private final Map<String, NavigableMap<Long, Pinned>> indices = new HashMap<>();
    private long bytes;

    long bytes() {
        return bytes;
    }

    boolean has(IndexMetadata index) {
        return indices.containsKey(index.uuid()) && indices.get(index.uuid()).containsKey(index.mappingVersion());
    }

    void add(IndexMetadata index) {
        NavigableMap<Long, Pinned> versions = indices.computeIfAbsent(index.uuid(), _ -> new TreeMap<>());
        bytes -= older(versions);
        versions.computeIfAbsent(index.mappingVersion(), _ -> new Pinned(index)).views++;
        bytes += older(versions);
    }

    void remove(IndexMetadata index) {
        NavigableMap<Long, Pinned> versions = Objects.requireNonNull(indices.get(index.uuid()));
        if (--Objects.requireNonNull(versions.get(index.mappingVersion())).views > 0) return;
        bytes -= older(versions);
        versions.remove(index.mappingVersion());
        bytes += older(versions);
        if (versions.isEmpty()) indices.remove(index.uuid());
    }

    private static long older(NavigableMap<Long, Pinned> versions) {
        return versions.sequencedValues().reversed().stream()
                .skip(1)
                .mapToLong(pinned -> pinned.bytes)
                .sum();
    }
}
