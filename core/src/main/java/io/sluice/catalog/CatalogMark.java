package io.sluice.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Signal;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Notes beside the catalog a version that it has reached. Cleanup deletes what the catalog does not name, so an older catalog that was put
 * back must not pass for the last. The note may lag or be missing, which only hides such a mistake.
 */
public final class CatalogMark {
    private static final long REST_MILLIS = 250;
    private static final long LOOK_EVERY_MILLIS = 2_000;

    /** A key that fails must not keep a node from starting. */
    private static final long PATIENCE_MILLIS = 5_000;

    private CatalogMark() {}

    /** The fiber that follows each change with a note, while this node is the controller. */
    public static void keep(Fibers fibers, Bucket bucket, BucketCatalog catalogs, BooleanSupplier isController) {
        Requests requests = bucket.requests(Priority.CLEANUP, isController);
        Signal changed = new Signal(fibers);
        catalogs.onChange(_ -> changed.raise());
        for (long noted = 0; ; fibers.sleep(REST_MILLIS)) {
            changed.await(LOOK_EVERY_MILLIS);
            Catalog catalog = catalogs.current();
            if (catalog.version() == noted || !isController.getAsBoolean()) continue;
            try {
                requests.putWhole(Keys.CATALOG_MARK, BlobStore.Body.of(encode(catalog)));
                noted = catalog.version();
            } catch (CancellationException _) {
                // The next controller stores it.
            }
        }
    }

    /** Throws if the bucket has had a later catalog than it has now. For fibers only. */
    public static void requireLast(Fibers fibers, Bucket bucket, Catalog known) {
        Requests requests = bucket.requests(Priority.URGENT, () -> true);
        long deadline = fibers.millis() + PATIENCE_MILLIS;
        BlobStore.Blob mark;
        try {
            mark = requests.onlyWhile(() -> fibers.millis() < deadline).get(Keys.CATALOG_MARK);
        } catch (CancellationException _) {
            return;
        }
        requireLast(
                mark == null ? null : mark.bytes(),
                known,
                () -> Optional.ofNullable(requests.get(Keys.CATALOG))
                        .map(stored -> CatalogObject.decode(stored.bytes()).catalog())
                        .orElse(known));
    }

    /** The same for a note that was read after {@code known}, so that the catalog may have changed between the two. */
    public static void requireLast(byte @Nullable [] mark, Catalog known, Supplier<Catalog> readAgain) {
        String text = mark == null ? "" : new String(mark, UTF_8);
        String cluster = known.clusterUuid() + " ";
        if (!text.startsWith(cluster) || !text.substring(cluster.length()).matches("\\d{1,18}")) return;
        long reached = Long.parseLong(text.substring(cluster.length()));
        if (reached <= known.version()) return;
        long found = readAgain.get().version();
        if (found < reached)
            throw new CorruptDataException("the catalog has version " + found + ", but this bucket has had version "
                    + reached + ". Put the last one back. To go on without the changes since then, delete "
                    + Keys.CATALOG_MARK
                    + ". The indices, mappings and snapshots that they made are then lost for good");
    }

    private static byte[] encode(Catalog catalog) {
        return (catalog.clusterUuid() + " " + catalog.version()).getBytes(UTF_8);
    }
}
