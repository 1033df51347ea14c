package io.sluice.region;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Formats;
import io.sluice.blob.BlobException;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.blob.RetryLimit;
import io.sluice.catalog.BucketCatalog;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.format.Keys;
import io.sluice.format.Owner;
import io.sluice.format.Stored;
import io.sluice.id.Eras;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.SafetyTimes;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The other region's bucket and catalog. It sends no request until one is needed. For fibers only. */
final class Leader {
    private static final long PATIENCE_MILLIS = 5_000;

    private final Fibers fibers;
    private final @Nullable Bucket bucket;
    private final CatalogService own;
    private @Nullable CompletableFuture<BucketCatalog> opening;

    /** @param bucket null if this node was given none */
    Leader(Fibers fibers, @Nullable Bucket bucket, CatalogService own) {
        this.fibers = fibers;
        this.bucket = bucket;
        this.own = own;
    }

    boolean isGiven() {
        return bucket != null;
    }

    Bucket bucket() {
        if (bucket == null)
            throw SluiceException.illegalArgument(
                    "this node knows no leader. Start every node with --leader-store-url or --leader-bucket");
        return bucket;
    }

    /** Why its bucket cannot be read now, or null. */
    @Nullable
    String outage() {
        if (bucket == null) return "this node was started without --leader-store-url";
        long millis = bucket.health().failingMillis();
        return millis < PATIENCE_MILLIS / 2
                ? null
                : "the leader's bucket has not answered for " + millis / 1_000 + " s";
    }

    /** Its catalog as of some instant after this call, or a 503. */
    Catalog latest() {
        BucketCatalog stored = catalog();
        Catalog latest = inTime(fibers.supply(stored::refresh));
        if (latest.clusterUuid().equals(own.current().clusterUuid()))
            throw SluiceException.illegalArgument("the leader's bucket is this cluster's own");
        // This cluster would write what the leader's nodes cannot read.
        if (stored.format() != Formats.written())
            throw SluiceException.illegalArgument(
                    "the leader must be at feature level " + Formats.knownLevel() + ", as this cluster is");
        return latest;
    }

    /** The same, if it is that cluster's. */
    Catalog latestOf(String cluster) {
        Catalog latest = latest();
        if (latest.clusterUuid().equals(cluster)) return latest;
        throw SluiceException.illegalArgument(
                "the leader's bucket holds cluster " + latest.clusterUuid() + ", and not " + cluster);
    }

    /** Returns the catalog with the change, or a later one. The caller has just been given the {@link #latest}. */
    Catalog update(UnaryOperator<Catalog> change) {
        BucketCatalog stored = catalog();
        stored.update(change);
        return stored.current();
    }

    private BucketCatalog catalog() {
        Formats.requireLevel(Formats.TAGGED_LEVEL, "following another region");
        Bucket given = bucket();
        if (opening == null || opening.isCompletedExceptionally()) opening = fibers.supply(() -> open(given));
        return inTime(opening);
    }

    private BucketCatalog open(Bucket given) {
        // An empty bucket would be given a catalog.
        if (given.requests(Priority.URGENT, () -> true)
                        .givingUp(RetryLimit.IF_REFUSED)
                        .get(Keys.CATALOG)
                == null) throw SluiceException.illegalArgument("the leader's bucket holds no cluster");
        BucketCatalog stored = new BucketCatalog(fibers, given);
        fibers.start(stored::keepFresh);
        return stored;
    }

    private <T> T inTime(CompletableFuture<T> read) {
        if (!fibers.waitFor(read, PATIENCE_MILLIS)) throw unreachable("it does not answer");
        try {
            return fibers.await(read);
        } catch (BlobException | CorruptDataException e) {
            throw unreachable(String.valueOf(e.getMessage()));
        }
    }

    private static SluiceException unreachable(String why) {
        return new SluiceException(503, "blob_store_exception", "the leader's bucket cannot be read: " + why);
    }

    /** The latest era in which the index has written files. A restored one goes on from its snapshot's terms. */
    long eraOf(IndexMetadata index) {
        if (index.region() != null) return index.region().era();
        long deadline = fibers.millis() + SafetyTimes.REQUEST_DEADLINE;
        Requests requests = bucket().requests(Priority.URGENT, () -> fibers.millis() < deadline);
        return inTime(fibers.supply(() -> Collections.max(fibers.<ShardId, Long>map(index.shardIds(), 256, shard -> {
            Stored<Owner> owner = Stored.owner(requests, shard);
            return owner == null ? 0L : Eras.of(owner.value().term());
        }))));
    }
}
