package io.sluice.search.view;

import com.github.benmanes.caffeine.cache.Interner;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.search.message.ShardRef;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The names of the aliases that a point in time's indices had when it was opened. */
record OpeningAliases(Map<String, Set<String>> byUuid) {
    static final OpeningAliases NONE = new OpeningAliases(Map.of());

    /** An index can have thousands, so views share them. */
    private static final Interner<Set<String>> SHARED = Interner.newWeakInterner();

    static OpeningAliases of(List<ShardRef> shards, Catalog catalog) {
        return new OpeningAliases(shards.stream()
                .map(shard -> shard.index().uuid())
                .distinct()
                .map(catalog::byUuid)
                .filter(Objects::nonNull)
                .filter(index -> !index.aliases().isEmpty())
                .collect(Collectors.toUnmodifiableMap(IndexMetadata::uuid, OpeningAliases::namesOf)));
    }

    private static Set<String> namesOf(IndexMetadata index) {
        return SHARED.intern(
                index.aliases().propertyStream().map(Map.Entry::getKey).collect(Collectors.toUnmodifiableSet()));
    }

    List<String> uuidsOf(String alias) {
        return byUuid.entrySet().stream()
                .filter(index -> index.getValue().contains(alias))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** The heap that the sets take. The names themselves are the catalog's. */
    static long bytes(Stream<OpeningAliases> all) {
        Set<Set<String>> counted = Collections.newSetFromMap(new IdentityHashMap<>());
        all.forEach(aliases -> counted.addAll(aliases.byUuid.values()));
        return counted.stream().mapToLong(names -> 8L * names.size()).sum();
    }
}
