package io.sluice.catalog;

import io.sluice.common.CorruptDataException;
import io.sluice.common.Json;
import io.sluice.format.Envelope;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The catalog as it is stored: JSON in an envelope.
 *
 * @param recentChanges the ids of the last changes, newest last. A writer whose reply was lost finds out here whether
 *     its change landed, even after others have followed it.
 */
public record CatalogObject(Catalog catalog, List<Long> recentChanges) {
    static final int CHANGES_KEPT = 64;

    CatalogObject next(Catalog changed, long changeId) {
        List<Long> changes = Stream.concat(
                        recentChanges.stream().skip(Math.max(0, recentChanges.size() + 1 - CHANGES_KEPT)),
                        Stream.of(changeId))
                .toList();
        return new CatalogObject(
                new Catalog(catalog.clusterUuid(), catalog.version() + 1, changed.indices(), changed.deleted()),
                changes);
    }

    byte[] encode() {
        return Envelope.CATALOG.wrap(out -> out.bytes(Json.toBytes(this)));
    }

    public static CatalogObject decode(byte[] bytes) {
        try {
            return Json.MAPPER.readValue(Envelope.CATALOG.unwrap(bytes).bytes(), CatalogObject.class);
        } catch (IOException e) {
            throw new CorruptDataException("the catalog is not readable: " + e.getMessage());
        }
    }
}
