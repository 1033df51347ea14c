package io.sluice.catalog;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.error.SluiceException;
import io.sluice.format.Keys;
import io.sluice.format.Stored;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import io.sluice.runtime.Signal;
import io.sluice.shard.Freshness;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The catalog in the bucket, changed by conditional writes and cached here with a known age. */
public final class BucketCatalog {
    private static final Logger LOG = LoggerFactory.getLogger(BucketCatalog.class);

    /** Changes are also pushed, so this only bounds how long a node that missed one can stay wrong. */
    private static final long READ_EVERY_MILLIS = 10_000;

    private static final long MIN_READ_GAP_MILLIS = 25;
    private static final long PATIENCE_MILLIS = 30_000;
    private static final int MAX_WAITING_CHANGES = 1_000;

    private final Fibers fibers;
    private final Bucket bucket;
    private final List<Consumer<Catalog>> listeners = new CopyOnWriteArrayList<>();
    private final Signal readAsked;
    private volatile Catalog current;
    private volatile Moment provenAt;
    private CompletableFuture<Catalog> nextRead = new CompletableFuture<>();
    private CompletableFuture<Boolean> lastChange = CompletableFuture.completedFuture(true);
    private int waitingChanges;

    /** Reads the catalog, or creates it in an empty bucket. For fibers only. */
    public BucketCatalog(Fibers fibers, Bucket bucket) {
        this.fibers = fibers;
        this.bucket = bucket;
        this.readAsked = new Signal(fibers);
        this.provenAt = Moment.now(fibers);
        this.current = readOrCreate(bucket.requests(Priority.URGENT, () -> true), fibers.random())
                .value()
                .catalog();
    }

    public Catalog current() {
        return current;
    }

    public Freshness freshness() {
        return provenAt::ageMillis;
    }

    public void onChange(Consumer<Catalog> listener) {
        listeners.add(listener);
    }

    /** The fiber that reads the catalog, now and then and on request. */
    public void keepFresh() {
        while (true) {
            readAsked.await(READ_EVERY_MILLIS);
            CompletableFuture<Catalog> read = nextRead;
            nextRead = new CompletableFuture<>();
            try {
                read(bucket.requests(Priority.URGENT, () -> true));
                read.complete(current);
            } catch (CorruptDataException e) {
                LOG.error("cannot read the catalog: {}", e.getMessage());
                read.completeExceptionally(e);
            }
            fibers.sleep(MIN_READ_GAP_MILLIS);
        }
    }

    /** Returns a catalog that was the latest at some instant after this call. For fibers only. */
    public Catalog refresh() {
        CompletableFuture<Catalog> read = nextRead;
        readAsked.raise();
        if (!fibers.waitFor(read, Freshness.LIMIT_MILLIS)) throw unavailable("the catalog could not be read");
        return fibers.await(read);
    }

    /** Applies a change exactly once. This node's changes take turns, so that they do not fight. For fibers only. */
    public CatalogObject update(UnaryOperator<Catalog> change) {
        if (waitingChanges >= MAX_WAITING_CHANGES)
            throw SluiceException.rejected("too many catalog changes are waiting");
        long deadline = fibers.millis() + PATIENCE_MILLIS;
        CompletableFuture<Boolean> before = lastChange;
        CompletableFuture<Boolean> mine = new CompletableFuture<>();
        lastChange = mine;
        waitingChanges++;
        try {
            fibers.await(before);
            return apply(change, bucket.requests(Priority.URGENT, () -> fibers.millis() < deadline));
        } catch (CancellationException _) {
            throw unavailable("the change to the catalog may or may not have been saved");
        } finally {
            waitingChanges--;
            mine.complete(true);
        }
    }

    /** Takes a catalog that is known to have been stored. For fibers only. */
    public void accept(Catalog stored) {
        if (!stored.clusterUuid().equals(current.clusterUuid())) {
            throw new CorruptDataException("the catalog is of cluster " + stored.clusterUuid() + ", not "
                    + current.clusterUuid() + "; all nodes must use one bucket");
        }
        if (stored.version() <= current.version()) return;
        current = stored;
        listeners.forEach(listener -> listener.accept(stored));
    }

    private CatalogObject apply(UnaryOperator<Catalog> change, Requests requests) {
        long id = fibers.random().nextLong();
        Stored<CatalogObject> latest = read(requests);
        while (true) {
            Catalog old = latest.value().catalog();
            Catalog changed = fibers.call(() -> change.apply(old));
            if (changed.equals(old)) return latest.value();
            CatalogObject next = latest.value().next(changed, id);
            byte[] bytes = next.encode();
            // A catalog that nodes cannot read back, such as one nested too deeply, would stop the whole cluster.
            try {
                CatalogObject.decode(bytes);
            } catch (CorruptDataException e) {
                throw SluiceException.illegalArgument("the change cannot be stored: " + e.getMessage());
            }
            if (requests.write(Keys.CATALOG, bytes, latest.unchanged()) instanceof Requests.Outcome.Lost lost) {
                latest = Stored.of(lost.stored(), CatalogObject::decode);
                next = latest.value();
            }
            accept(next.catalog());
            if (next.recentChanges().contains(id)) return next;
            if (next.catalog().version() - old.version() > CatalogObject.CHANGES_KEPT)
                throw new CancellationException();
        }
    }

    private Stored<CatalogObject> read(Requests requests) {
        Moment sentAt = Moment.now(fibers);
        BlobStore.Blob blob = requests.get(Keys.CATALOG);
        if (blob == null) throw new CorruptDataException("the catalog is missing from the bucket");
        Stored<CatalogObject> stored = Stored.of(blob, CatalogObject::decode);
        accept(stored.value().catalog());
        if (sentAt.millis() > provenAt.millis()) provenAt = sentAt;
        return stored;
    }

    private static Stored<CatalogObject> readOrCreate(Requests requests, RandomGenerator random) {
        BlobStore.Blob blob = requests.get(Keys.CATALOG);
        if (blob != null) return Stored.of(blob, CatalogObject::decode);
        String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
        CatalogObject empty = new CatalogObject(new Catalog(uuid, 0, new TreeMap<>(), List.of()), List.of());
        return switch (requests.write(Keys.CATALOG, empty.encode(), BlobStore.Condition.ABSENT)) {
            case Requests.Outcome.Won won -> new Stored<>(empty, won.etag());
            case Requests.Outcome.Lost lost -> Stored.of(lost.stored(), CatalogObject::decode);
        };
    }

    private static SluiceException unavailable(String outcome) {
        return new SluiceException(503, "blob_store_exception", "the blob store did not answer in time, so " + outcome);
    }
}
