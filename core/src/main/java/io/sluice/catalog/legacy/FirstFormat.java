package io.sluice.catalog.legacy;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.CorruptDataException;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.IndexMetadata;
import io.sluice.id.Ancestry;
import io.sluice.id.ShardId;
import io.sluice.json.Json;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** The catalog as release 0.1.0 stored it: one JSON document, with every mapping in it. */
public record FirstFormat(Whole catalog, List<Long> recentChanges) {
    private static final ObjectReader READER =
            Json.MAPPER.readerFor(FirstFormat.class).with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

    record Whole(String clusterUuid, long version, SortedMap<String, Index> indices, List<ShardId> deleted) {}

    record Index(
            String name,
            String uuid,
            long createdMillis,
            int shards,
            int replicas,
            long refreshMillis,
            ObjectNode settings,
            ObjectNode mappings,
            long mappingVersion,
            ObjectNode aliases) {
        IndexMetadata metadata() {
            return new IndexMetadata(
                    name,
                    uuid,
                    createdMillis,
                    shards,
                    replicas,
                    refreshMillis,
                    settings,
                    mappings,
                    mappingVersion,
                    aliases);
        }
    }

    public static CatalogObject decode(byte[] json) {
        FirstFormat stored;
        try {
            stored = READER.readValue(json);
        } catch (IOException e) {
            throw new CorruptDataException("the catalog is not readable: " + e.getMessage());
        }
        if (stored == null || !stored.isSound())
            throw new CorruptDataException("the catalog holds values that no release writes");
        Whole whole = stored.catalog;
        SortedMap<String, IndexMetadata> indices = new TreeMap<>();
        whole.indices.values().forEach(index -> indices.put(index.name, index.metadata()));
        return new CatalogObject(
                1,
                new Catalog(whole.clusterUuid, whole.version, indices, whole.deleted),
                stored.recentChanges,
                Ancestry.NONE);
    }

    private boolean isSound() {
        return recentChanges.stream().allMatch(Objects::nonNull)
                && catalog.deleted.stream().allMatch(shard -> shard != null && ShardId.isUuid(shard.indexUuid()))
                && catalog.indices.values().stream()
                        .allMatch(index -> index != null && index.metadata().isSound());
    }
}
