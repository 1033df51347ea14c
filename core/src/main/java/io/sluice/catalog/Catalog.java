package io.sluice.catalog;

import io.sluice.id.ShardId;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every index of the cluster.
 *
 * @param version rises by one with each stored change
 * @param indices by name
 * @param deleted the shards of deleted indices whose owner records are not yet tombstones
 */
public record Catalog(
        String clusterUuid, long version, SortedMap<String, IndexMetadata> indices, List<ShardId> deleted) {
    public Catalog {
        indices = Collections.unmodifiableSortedMap(new TreeMap<>(indices));
        deleted = List.copyOf(deleted);
    }

    public @Nullable IndexMetadata byUuid(String uuid) {
        for (IndexMetadata index : indices.values()) {
            if (index.uuid().equals(uuid)) return index;
        }
        return null;
    }

    public Catalog with(IndexMetadata index) {
        SortedMap<String, IndexMetadata> next = new TreeMap<>(indices);
        next.put(index.name(), index);
        return new Catalog(clusterUuid, version, next, deleted);
    }

    public Catalog withRetired(List<ShardId> shards) {
        return new Catalog(
                clusterUuid,
                version,
                indices,
                deleted.stream().filter(shard -> !shards.contains(shard)).toList());
    }

    public Catalog without(IndexMetadata index) {
        SortedMap<String, IndexMetadata> next = new TreeMap<>(indices);
        next.remove(index.name());
        return new Catalog(
                clusterUuid,
                version,
                next,
                Stream.concat(deleted.stream(), index.shardIds().stream()).toList());
    }
}
