package io.sluice.catalog;

import io.sluice.binary.Formats;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.error.SluiceException;
import io.sluice.format.Keys;
import io.sluice.format.Stored;
import io.sluice.runtime.Fibers;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The catalog of another region. Unlike a cluster's own, it may go back to an earlier state or become another cluster's while this node runs,
 * so each read gives just what the bucket has. For fibers only.
 */
public final class ForeignCatalog {
    private final Fibers fibers;

    /** It spares the decoding of an object that has not changed, and the reads of its definitions. */
    private @Nullable Stored<CatalogObject> lastSeen;

    public ForeignCatalog(Fibers fibers) {
        this.fibers = fibers;
    }

    public CatalogObject read(Requests requests) {
        return readStored(requests).value();
    }

    /** The version of the formats that its cluster was last seen to write. */
    public int format() {
        return lastSeen == null ? Formats.FIRST_TAGGED : lastSeen.value().format();
    }

    /** Returns the catalog with the change, which may be made more than once. It keeps its format. */
    public CatalogObject update(Requests requests, Function<CatalogObject, Catalog> change) {
        while (true) {
            Stored<CatalogObject> latest = readStored(requests);
            CatalogObject old = latest.value();
            Catalog changed = fibers.call(() -> change.apply(old));
            if (changed.equals(old.catalog())) return old;
            CatalogRules.WITH_ANY_SHARDS.check(old.catalog(), changed);
            if (old.format() < Formats.written() && hasNewDefinition(changed))
                throw new SluiceException(
                        503,
                        "replication_conflict_exception",
                        "the other region must be at feature level " + Formats.knownLevel() + ", as this one is");
            CatalogObject next = old.nextInItsFormat(
                    new DefinitionObjects(fibers, requests).upload(changed, old.catalog()),
                    fibers.random().nextLong());
            if (requests.write(Keys.CATALOG, fibers.call(next::encodeInItsFormat), latest.unchanged())
                    instanceof Requests.Outcome.Won) return next;
        }
    }

    private static boolean hasNewDefinition(Catalog catalog) {
        return catalog.indices().values().stream()
                .anyMatch(index -> index.abandoned() || !index.definition().isUploaded());
    }

    private Stored<CatalogObject> readStored(Requests requests) {
        BlobStore.Blob blob = requests.get(Keys.CATALOG);
        if (blob == null) throw SluiceException.illegalArgument("the leader's bucket holds no cluster");
        Stored<CatalogObject> last = lastSeen;
        // A damaged definition is read again each time, since it may have been put back.
        if (last != null
                && last.etag().equals(blob.etag())
                && last.value().catalog().damage().isEmpty()) return last;
        lastSeen = BucketCatalog.load(
                fibers,
                requests,
                blob,
                last == null
                        ? _ -> null
                        : BucketCatalog.definitionsOf(last.value().catalog()));
        return lastSeen;
    }
}
