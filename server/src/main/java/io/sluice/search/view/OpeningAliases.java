package io.sluice.search.view;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.benmanes.caffeine.cache.Interner;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.json.Json;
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
public record OpeningAliases(Map<String, Set<String>> byUuid) {
    /** No alias can have this name. */
    public static final String ALL = "*";

    static final OpeningAliases NONE = new OpeningAliases(Map.of());

    /** An index can have thousands, so views share them. */
    private static final Interner<Set<String>> SHARED = Interner.newWeakInterner();

    static OpeningAliases of(List<ShardRef> shards, Catalog catalog) {
        return new OpeningAliases(indicesOf(shards, catalog)
                .filter(index -> !index.aliases().isEmpty())
                .collect(Collectors.toUnmodifiableMap(IndexMetadata::uuid, OpeningAliases::namesOf)));
    }

    private static Set<String> namesOf(IndexMetadata index) {
        return SHARED.intern(
                index.aliases().propertyStream().map(Map.Entry::getKey).collect(Collectors.toUnmodifiableSet()));
    }

    /** Only that alias, or {@link #ALL}. */
    OpeningAliases only(String alias) {
        if (alias.equals(ALL)) return this;
        return new OpeningAliases(uuidsOf(alias).stream().collect(Collectors.toMap(uuid -> uuid, _ -> Set.of(alias))));
    }

    private Set<String> of(String uuid) {
        return byUuid.getOrDefault(uuid, Set.of());
    }

    /** The catalog as if those shards' indices still had these aliases. It is good only for looking up names. */
    public Catalog putBack(List<ShardRef> shards, Catalog present) {
        List<IndexMetadata> changed = indicesOf(shards, present)
                .filter(index -> !namesOf(index).equals(of(index.uuid())))
                .map(index -> {
                    ObjectNode aliases = Json.object();
                    of(index.uuid()).forEach(aliases::putObject);
                    return index.withAliases(aliases);
                })
                .toList();
        return changed.isEmpty() ? present : present.withAll(changed);
    }

    private static Stream<IndexMetadata> indicesOf(List<ShardRef> shards, Catalog catalog) {
        return shards.stream()
                .map(shard -> shard.index().uuid())
                .distinct()
                .map(catalog::byUuid)
                .filter(Objects::nonNull);
    }

    public List<String> uuidsOf(String alias) {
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
