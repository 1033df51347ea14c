package io.sluice.node;

import io.sluice.binary.Formats;
import io.sluice.blob.BlobException;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.blob.RetryLimit;
import io.sluice.catalog.BucketCatalog;
import io.sluice.catalog.CatalogMark;
import io.sluice.format.Keys;
import io.sluice.probe.StartCheck;
import io.sluice.roll.RollSigns;
import io.sluice.runtime.Fibers;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Makes sure that a starting node's bucket is its cluster's, and that the store is fit for use. For fibers only. */
record BucketOpener(
        Fibers fibers,
        Bucket bucket,
        Runnable checkStore,
        ShardDisk disk,
        @Nullable String wanted) {
    static final String WAITING =
            "this node is starting, and waits for the blob store, which has been failing its requests."
                    + " It cannot tell whether its disk is current until then. Its log has the cause";

    /** A busy machine's first requests can take seconds. */
    private static final long OUTAGE_MILLIS = 5_000;

    private static final long LOOK_EVERY_MILLIS = 250;

    BucketOpener(Fibers fibers, Bucket bucket, String address, ShardDisk disk, @Nullable String wanted) {
        this(fibers, bucket, () -> StartCheck.run(fibers, bucket, address), disk, wanted);
    }

    /** Waits until the opening has ended, or the store has kept failing it. */
    boolean meetsOutage(CompletableFuture<?> opening) {
        while (!fibers.waitFor(opening, LOOK_EVERY_MILLIS)) {
            if (bucket.health().failingMillis() >= OUTAGE_MILLIS
                    && bucket.health().hasFailedRepeatedly()) return true;
        }
        return false;
    }

    /** Waits for a store that is down, and throws for the wrong bucket or an unfit store. */
    BucketCatalog open() {
        String onDisk = fibers.call(() -> Optional.ofNullable(disk.cluster())).orElse(null);
        // A bucket that is not this cluster's is left as it was.
        if (!hasCatalog()) {
            if (onDisk != null) throw notTheDisks(onDisk, "is empty");

            if (wanted != null) throw notTheWanted("is empty");
            BlobException refusal = null;
            try {
                requireNoLostCatalog();
            } catch (BlobException e) {
                refusal = e;
            }

            // Nodes that race to create the catalog rely on the store's conditions. It also explains a refusal best.
            checkStore.run();
            if (refusal != null)
                throw new IllegalStateException(
                        "the blob store does not let this node see that the bucket is empty", refusal);
            Formats.learnOfLevel(Formats.highestLevel());
            return new BucketCatalog(fibers, bucket);
        }
        // The catalog comes first: nothing is written to a bucket in a format that this release cannot read.
        BucketCatalog catalog = new BucketCatalog(fibers, bucket, fibers.call(disk::loadDefinitions));
        String inBucket = catalog.current().clusterUuid();
        if (onDisk != null && !onDisk.equals(inBucket)) throw notTheDisks(onDisk, "holds cluster " + inBucket);
        if (wanted != null && !wanted.equals(inBucket)) throw notTheWanted("holds cluster " + inBucket);
        CatalogMark.requireLast(fibers, bucket, catalog.current());
        boolean outdated = catalog.format() < Formats.OLDEST_WRITTEN;
        if (outdated) new OldClusterCheck(fibers, bucket).pass();
        checkStore.run();
        // Rewriting the catalog raises the level, and the first controller brings the roll up to it.
        if (outdated) catalog.update(UnaryOperator.identity());
        RollSigns.markOldKeys(fibers, bucket.requests(Priority.CATCH_UP, () -> true));
        return catalog;
    }

    /** A new cluster's cleanup would delete the definitions and snapshots of the old one. */
    private void requireNoLostCatalog() {
        Requests requests = bucket.requests(Priority.URGENT, () -> true).givingUp(RetryLimit.IF_REFUSED);
        // A listing may be out of date either way. A cluster that has run has a roll, and a backup its mark, which need
        // none.
        RollSigns.anyKey(fibers, requests).ifPresent(this::requireCatalogBeside);
        if (exists(requests, Keys.BACKUP_BEGUN)) requireCatalogBeside(Keys.BACKUP_BEGUN);
        for (String prefix : List.of(Keys.DEFINITIONS, Keys.SNAPSHOTS, Keys.SHARDS)) {
            List<String> keys = requests.list(prefix);
            for (String key : keys.isEmpty() ? keys : List.of(keys.getFirst(), keys.getLast()))
                if (exists(requests, key)) requireCatalogBeside(key);
        }
    }

    /** The catalog is read last, since another node may have begun meanwhile. */
    private void requireCatalogBeside(String key) {
        if (!hasCatalog())
            throw new IllegalStateException("the bucket has no catalog, but it has " + key
                    + ". Put its catalog back, finish the copy-snapshot that was writing to it, or empty it.");
    }

    private static boolean exists(Requests requests, String key) {
        return requests.getStart(key, 1) != null;
    }

    private boolean hasCatalog() {
        try {
            return bucket.requests(Priority.URGENT, () -> true)
                            .givingUp(RetryLimit.IF_REFUSED)
                            .get(Keys.CATALOG)
                    != null;
        } catch (BlobException e) {
            throw new IllegalStateException("the blob store refuses this node", e);
        }
    }

    private IllegalStateException notTheWanted(String inBucket) {
        return new IllegalStateException(
                "--cluster-uuid is " + wanted + ", but the bucket " + inBucket + ". Check --store-url and --bucket.");
    }

    private IllegalStateException notTheDisks(String onDisk, String inBucket) {
        return new IllegalStateException(
                "the folder " + disk.directory() + " belongs to cluster " + onDisk + ", but the bucket " + inBucket
                        + ". Check --store-url and --bucket. To move this node to another cluster, empty its folder.");
    }
}
