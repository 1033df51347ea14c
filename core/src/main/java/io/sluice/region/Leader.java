package io.sluice.region;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Formats;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.blob.RetryLimit;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.ForeignCatalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.format.Keys;
import io.sluice.format.Owner;
import io.sluice.format.Stored;
import io.sluice.id.Eras;
import io.sluice.id.ShardId;
import io.sluice.id.Uuids;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.SafetyTimes;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The other region's bucket and catalog. It sends no request until one is needed. For fibers only. */
final class Leader {
    private static final long PATIENCE_MILLIS = 5_000;

    private final Fibers fibers;
    private final @Nullable Bucket bucket;
    private final CatalogService own;
    private final ForeignCatalog catalog;
    private final Turns<CatalogObject> reads;
    private final Turns<Boolean> refreshCalls;

    /** @param bucket null if this node was given none */
    Leader(Fibers fibers, @Nullable Bucket bucket, CatalogService own) {
        this.fibers = fibers;
        this.bucket = bucket;
        this.own = own;
        this.catalog = new ForeignCatalog(fibers);
        this.reads = new Turns<>(fibers, () -> catalog.read(requests()));
        this.refreshCalls = new Turns<>(fibers, this::storeRefreshCall);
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

    /** They are given up if the store refuses them, or once a client's request would have timed out. */
    Requests requests() {
        long deadline = fibers.millis() + SafetyTimes.REQUEST_DEADLINE;
        return bucket().requests(Priority.URGENT, () -> fibers.millis() < deadline)
                .givingUp(RetryLimit.IF_REFUSED);
    }

    /** The version of the formats that it was last seen to write, which may be below this cluster's. */
    int format() {
        return catalog.format();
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
    CatalogObject latest() {
        Formats.requireLevel(Formats.TAGGED_LEVEL, "following another region");
        CatalogObject latest = inTime(reads.share());
        if (latest.catalog().clusterUuid().equals(own.current().clusterUuid()))
            throw SluiceException.illegalArgument("the leader's bucket is this cluster's own");
        if (latest.format() < Formats.FIRST_TAGGED)
            throw SluiceException.illegalArgument(
                    "the leader must be at feature level " + Formats.TAGGED_LEVEL + " at least");
        return latest;
    }

    /** The same, if it is that cluster's. */
    Catalog latestOf(String cluster) {
        return requireCluster(latest().catalog(), cluster);
    }

    private static Catalog requireCluster(Catalog catalog, String cluster) {
        if (catalog.clusterUuid().equals(cluster)) return catalog;
        throw SluiceException.illegalArgument(
                "the leader's bucket holds cluster " + catalog.clusterUuid() + ", and not " + cluster);
    }

    /** Returns that cluster's catalog with the change, which may be made more than once. */
    Catalog update(String cluster, UnaryOperator<Catalog> change) {
        return catalog.update(requests(), latest -> change.apply(requireCluster(latest.catalog(), cluster)))
                .catalog();
    }

    /** Asks its writers to publish the followed shards' writes. Nothing waits for that, and many importers share one call. */
    void callForRefresh() {
        var _ = refreshCalls.share();
    }

    private boolean storeRefreshCall() {
        byte[] call = Uuids.next(fibers.random()).getBytes(StandardCharsets.UTF_8);
        requests().putWhole(Keys.REFRESH_CALL, BlobStore.Body.of(call));
        return true;
    }

    private <T> T inTime(CompletableFuture<T> read) {
        if (!fibers.waitFor(read, PATIENCE_MILLIS)) throw unreachable("it does not answer");
        try {
            return fibers.await(read);
        } catch (BlobException | CorruptDataException e) {
            throw unreachable(String.valueOf(e.getMessage()));
        } catch (CancellationException _) {
            throw unreachable("it does not answer");
        }
    }

    private static SluiceException unreachable(String why) {
        return new SluiceException(503, "blob_store_exception", "the leader's bucket cannot be read: " + why);
    }

    /** The latest era in which the index has written files. A restored one goes on from its snapshot's terms. */
    long eraOf(IndexMetadata index) {
        if (index.region() != null) return index.region().era();
        Requests requests = requests();
        return inTime(fibers.supply(() -> Collections.max(fibers.<ShardId, Long>map(index.shardIds(), 256, shard -> {
            Stored<Owner> owner = Stored.owner(requests, shard);
            return owner == null ? 0L : Eras.of(owner.value().term());
        }))));
    }
}
