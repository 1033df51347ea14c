package io.sluice.catalog;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import io.sluice.binary.CorruptDataException;
import io.sluice.format.Envelope;
import io.sluice.id.ShardId;
import io.sluice.json.Json;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The catalog as it is stored: JSON in an envelope.
 *
 * @param recentChanges the ids of the last changes, newest last. A writer whose reply was lost finds out here whether
 *     its change landed, even after others have followed it.
 */
public record CatalogObject(Catalog catalog, List<Long> recentChanges) {
    static final int CHANGES_KEPT = 64;
    private static final ObjectReader READER =
            Json.MAPPER.readerFor(CatalogObject.class).with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

    CatalogObject next(Catalog changed, long changeId) {
        List<Long> changes = Stream.concat(
                        recentChanges.stream().skip(Math.max(0, recentChanges.size() + 1 - CHANGES_KEPT)),
                        Stream.of(changeId))
                .toList();
        return new CatalogObject(
                new Catalog(catalog.clusterUuid(), catalog.version() + 1, changed.indices(), changed.deleted()),
                changes);
    }

    private boolean isSound() {
        return recentChanges.stream().allMatch(Objects::nonNull)
                && catalog.deleted().stream().allMatch(shard -> ShardId.isUuid(shard.indexUuid()))
                && catalog.indices().values().stream()
                        .allMatch(index -> index != null
                                && ShardId.isUuid(index.uuid())
                                && index.shards() >= 1
                                && index.shards() <= IndexMetadata.MAX_SHARDS
                                && index.replicas() >= 0);
    }

    public byte[] encode() {
        return Envelope.CATALOG.wrap(out -> out.bytes(Json.toBytes(this)));
    }

    public static CatalogObject decode(byte[] bytes) {
        try {
            CatalogObject stored =
                    READER.readValue(Envelope.CATALOG.unwrap(bytes).bytes());
            if (stored == null || !stored.isSound())
                throw new CorruptDataException("the catalog holds values that no release writes");
            return stored;
        } catch (IOException e) {
            throw new CorruptDataException("the catalog is not readable: " + e.getMessage());
        }
    }
}
