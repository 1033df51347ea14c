package io.sluice.catalog;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Formats;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.error.SluiceException;
import io.sluice.format.Keys;
import io.sluice.format.Stored;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import io.sluice.runtime.SafetyTimes;
import io.sluice.runtime.Signal;
import io.sluice.shard.Freshness;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The catalog in the bucket, changed by conditional writes and cached here with a known age. */
public final class BucketCatalog {
    private static final Logger LOG = LoggerFactory.getLogger(BucketCatalog.class);
    /** Changes are also pushed, so this only bounds how long a node that missed one can stay wrong. */
    private static final long READ_EVERY_MILLIS = 10_000;

    private static final long MIN_READ_GAP_MILLIS = 25;

    /** Nodes that nobody vouches for read it for every request, which under a low cap would leave the controller no requests. */
    private static final long THROTTLED_READ_GAP_MILLIS = 1_000;

    private static final long PATIENCE_MILLIS = 30_000;
    private static final int MAX_WAITING_CHANGES = 2_000;
    private static final int LOSSES_BEFORE_A_CLAIM = 2;

    private final Fibers fibers;
    private final Bucket bucket;
    private final List<Consumer<Catalog>> listeners = new CopyOnWriteArrayList<>();
    private final Signal readAsked;
    private final CatalogTurns turns;
    private volatile Catalog current;
    private volatile Moment provenAt;
    private volatile @Nullable Moment readingSince;
    private volatile boolean capMayBeLow;
    /** The newest object that this node has read or written. Another node may have told it of a newer catalog. */
    private Stored<CatalogObject> lastSeen;

    private CompletableFuture<Catalog> nextRead = new CompletableFuture<>();
    private CompletableFuture<?> lastRead = CompletableFuture.completedFuture(true);
    private CompletableFuture<Boolean> hurried = new CompletableFuture<>();
    private ChangeBatch waiting = new ChangeBatch();
    private boolean storing;
    private boolean isAuthor;
    private long lastToldVersion;
    private volatile CatalogRules rules = CatalogRules.WITH_ANY_SHARDS;
    private volatile Runnable onUntoldDeletion = () -> {};

    /** Reads the catalog, or creates it in an empty bucket. For fibers only. */
    public BucketCatalog(Fibers fibers, Bucket bucket) {
        this(fibers, bucket, Map.of());
    }

    /** The same, with the {@link KeptDefinitions} of an earlier run. */
    public BucketCatalog(Fibers fibers, Bucket bucket, Map<String, Definition> kept) {
        this.fibers = fibers;
        this.bucket = bucket;
        this.readAsked = new Signal(fibers);
        this.turns = new CatalogTurns(fibers);
        this.provenAt = Moment.now(fibers);
        Catalog empty = Catalog.empty(fibers.random());
        Requests requests = bucket.requests(Priority.URGENT, () -> true);
        this.lastSeen = load(fibers, requests, readOrCreate(requests, empty), kept::get);
        this.current = lastSeen.value().catalog();
    }

    public Catalog current() {
        return current;
    }

    public Freshness freshness() {
        return provenAt::ageMillis;
    }

    CatalogRules rules() {
        return rules;
    }

    /** The limit on shards goes by the cluster's nodes, which are known only later. */
    public void limitShardsBy(LongSupplier limit) {
        rules = new CatalogRules(limit);
    }

    CatalogTurns turns() {
        return turns;
    }

    long unansweredMillis() {
        Moment since = readingSince;
        return since == null ? 0 : since.ageMillis();
    }

    /** The bucket's format version. The next {@link #update} raises it to this release's. For fibers only. */
    public int format() {
        return lastSeen.value().format();
    }

    public void onChange(Consumer<Catalog> listener) {
        listeners.add(listener);
    }

    /** The listener runs when a read finds an unfinished deletion in a catalog of which no node has told this one. It must not block. */
    void onUntoldDeletion(Runnable listener) {
        onUntoldDeletion = listener;
    }

    /** The fiber that reads the catalog, now and then and on request. */
    public void keepFresh() {
        while (true) {
            readAsked.await(READ_EVERY_MILLIS);
            CompletableFuture<Catalog> read = nextRead;
            lastRead = read;
            nextRead = new CompletableFuture<>();
            hurried = new CompletableFuture<>();
            readingSince = Moment.now(fibers);
            // Not within a run of reads: the refusals that a lost controller brings about say nothing of the cap.
            if (provenAt.ageMillis() > 2 * SafetyTimes.CATALOG_LEASE)
                capMayBeLow = bucket.budget().wasRefusedLately();
            try {
                long known = current.version();
                read(bucket.requests(Priority.URGENT, () -> true));
                if (current.version() > Math.max(known, lastToldVersion)
                        && !current.deleted().isEmpty()) onUntoldDeletion.run();
                read.complete(current);
            } catch (CorruptDataException e) {
                LOG.error("cannot read the catalog: {}", e.getMessage());
                read.completeExceptionally(e);
            }
            readingSince = null;
            fibers.sleep(MIN_READ_GAP_MILLIS);
            if (bucket.budget().wasRefusedLately())
                fibers.waitFor(hurried, THROTTLED_READ_GAP_MILLIS - MIN_READ_GAP_MILLIS);
        }
    }

    /** Lets the next read go without the pause that throttling puts before it. For fibers only. */
    void hurryOnce() {
        hurried.complete(true);
    }

    /** Asks for a read that nobody waits for yet. Under a low cap an election needs those requests. Any thread may call it. */
    void readIfOlderThan(long millis) {
        if (readingSince == null && !capMayBeLow && provenAt.ageMillis() >= millis) readAsked.raise();
    }

    /** See {@link CatalogService#renew}. For fibers only. */
    Catalog renew(BooleanSupplier isRecent) {
        if (!isRecent.getAsBoolean() && !fibers.waitFor(lastRead, Freshness.LIMIT_MILLIS))
            throw unavailable("the catalog could not be read");
        return isRecent.getAsBoolean() ? current : refreshAtOnce();
    }

    /** See {@link CatalogService#refreshAtOnce}. For fibers only. */
    Catalog refreshAtOnce() {
        hurryOnce();
        return refresh();
    }

    /** Returns a catalog that was the latest at some instant after this call. For fibers only. */
    public Catalog refresh() {
        CompletableFuture<Catalog> read = nextRead;
        readAsked.raise();
        if (!fibers.waitFor(read, Freshness.LIMIT_MILLIS)) throw unavailable("the catalog could not be read");
        return fibers.await(read);
    }

    /** Reads a definition that the catalog has had. For fibers only. */
    Definition definition(String indexUuid, Definition.Id id) {
        Definition found = new DefinitionObjects(fibers, patientRequests()).read(indexUuid, id);
        if (found != null) return found;
        throw new CorruptDataException(DefinitionObjects.key(indexUuid, id) + " is missing from the bucket");
    }

    /** For fibers only. */
    Optional<byte[]> attachment(long tag) {
        return Optional.ofNullable(patientRequests().get(Keys.attachment(tag))).map(BlobStore.Blob::bytes);
    }

    /** Applies a change exactly once. Those that wait on this node are stored together. For fibers only. */
    public void update(UnaryOperator<Catalog> change) {
        store(change, ChangeTerms.NONE);
    }

    /** As {@link #update}. Changes that were stored together get the same delta. */
    CatalogDelta store(UnaryOperator<Catalog> change, ChangeTerms terms) {
        if (waiting.size() >= MAX_WAITING_CHANGES)
            throw SluiceException.rejected("too many catalog changes are waiting");
        long queuedAt = fibers.millis();
        CompletableFuture<CatalogDelta> outcome = waiting.add(
                catalog -> {
                    // By now its names may stand for other indices.
                    terms.requireInTime();
                    if (fibers.millis() - queuedAt > PATIENCE_MILLIS)
                        throw unavailable("the change to the catalog was not saved");
                    return change.apply(catalog);
                },
                terms);
        if (!storing) fibers.start(this::storeWaiting);
        storing = true;
        return fibers.await(outcome);
    }

    /** Returns once this node has the change, which is known to have been stored. For fibers only. */
    void learn(CatalogDelta delta) {
        lastToldVersion = Math.max(lastToldVersion, delta.version());
        if (delta.version() <= current.version()) return;
        if (delta.baseVersion() == current.version()) accept(delta.applyTo(current));
        else refresh();
    }

    private void storeWaiting() {
        while (waiting.size() > 0) {
            long since = fibers.millis();
            turns.await(since, false);
            ChangeBatch batch = waiting;
            waiting = new ChangeBatch();
            try {
                batch.onStored(store(batch, since, patientRequests()));
            } catch (CancellationException _) {
                batch.fail(unavailable("the change to the catalog may or may not have been saved"));
            } catch (RuntimeException e) {
                batch.fail(e);
            }
            turns.end();
        }
        storing = false;
    }

    private CatalogDelta store(ChangeBatch batch, long since, Requests requests) {
        long id = fibers.random().nextLong();
        DefinitionObjects definitions = new DefinitionObjects(fibers, requests);
        Stored<CatalogObject> latest = read(requests);
        CompletableFuture<Void> tested = null;
        for (int losses = 0; ; losses++) {
            if (losses > 0 && turns.await(since, losses >= LOSSES_BEFORE_A_CLAIM)) latest = read(requests);
            Catalog old = latest.value().catalog();
            Catalog changed = fibers.call(() -> batch.applyTo(old, rules));
            if (changed.equals(old) && !batch.settlesDoubt() && latest.value().format() >= Formats.written())
                return CatalogDelta.between(old, old);
            if (tested == null) tested = fibers.run(bucket::testConditions);
            CatalogObject next = latest.value().next(definitions.upload(changed, old), id);
            boolean signs = !isAuthor && Formats.atLevel(Formats.LINEAGE_LEVEL);
            if (signs) next = next.byNewAuthor();
            fibers.await(tested);
            try {
                latest = replace(latest, next, requests.onlyWhile(batch::isInTime));
            } catch (CancellationException _) {
                // A try may yet land. Writing the catalog as it was decides that, and the changes that have time left
                // go on.
                latest =
                        replace(latest, latest.value().next(old, fibers.random().nextLong()), requests);
            }
            if (latest.value().recentChanges().contains(id)) {
                isAuthor |= signs;
                return CatalogDelta.between(old, next.catalog());
            }
            if (latest.value().catalog().version() - old.version() > CatalogObject.CHANGES_KEPT)
                throw new CancellationException();
        }
    }

    /** Returns what the bucket holds afterwards, which may be another's object. */
    private Stored<CatalogObject> replace(Stored<CatalogObject> old, CatalogObject next, Requests requests) {
        return remember(
                switch (requests.write(Keys.CATALOG, fibers.call(next::encode), old.unchanged())) {
                    case Requests.Outcome.Won won -> new Stored<>(next, won.etag());
                    case Requests.Outcome.Lost lost -> load(fibers, requests, lost.stored(), definitionsOf(current));
                });
    }

    private Stored<CatalogObject> read(Requests requests) {
        Requests.Dated<BlobStore.Blob> read = require(requests);
        BlobStore.Blob blob = read.value();
        // A damaged definition is read again each time, since it may have been put back.
        boolean known = blob.etag().equals(lastSeen.etag()) && current.damage().isEmpty();
        Stored<CatalogObject> stored =
                known ? lastSeen : remember(load(fibers, requests, blob, definitionsOf(current)));
        if (read.sentAt().millis() > provenAt.millis()) provenAt = read.sentAt();
        return stored;
    }

    private Stored<CatalogObject> remember(Stored<CatalogObject> stored) {
        Catalog catalog = stored.value().catalog();
        requireSameCluster(catalog);
        if (stored.value().contradicts(lastSeen.value()))
            bucket.reportFlaw(
                    "the blob store has replaced the catalog with one that lacks a change which it had confirmed");
        if (catalog.version() >= lastSeen.value().catalog().version()) lastSeen = stored;
        accept(catalog);
        return stored;
    }

    private void accept(Catalog stored) {
        boolean mended = stored.version() == current.version()
                && stored.damage().size() < current.damage().size();
        if (stored.version() <= current.version() && !mended) return;
        current = stored;
        listeners.forEach(listener -> listener.accept(stored));
    }

    private void requireSameCluster(Catalog other) {
        if (other.clusterUuid().equals(current.clusterUuid())) return;
        throw new CorruptDataException("the catalog is of cluster " + other.clusterUuid() + ", not "
                + current.clusterUuid() + "; all nodes must use one bucket");
    }

    static Function<String, @Nullable Definition> definitionsOf(Catalog catalog) {
        return uuid -> {
            IndexMetadata index = catalog.byUuid(uuid);
            return index == null ? null : index.definition();
        };
    }

    private Requests patientRequests() {
        long deadline = fibers.millis() + PATIENCE_MILLIS;
        return bucket.requests(Priority.URGENT, () -> fibers.millis() < deadline);
    }

    /** Decodes the object, or a later one, and reads those of its definitions that {@code known} lacks. */
    static Stored<CatalogObject> load(
            Fibers fibers, Requests requests, BlobStore.Blob first, Function<String, @Nullable Definition> known) {
        BlobStore.Blob blob = first;
        List<String> damageBefore = List.of();
        while (true) {
            byte[] bytes = blob.bytes();
            CatalogObject stored = fibers.call(() -> CatalogObject.decode(bytes));
            Catalog filled = new DefinitionObjects(fibers, requests).fill(stored.catalog(), known);
            if (damageBefore.containsAll(filled.damage()))
                return new Stored<>(
                        new CatalogObject(stored.format(), filled, stored.recentChanges(), stored.ancestry()),
                        blob.etag());
            // Cleanup may have taken a definition that was replaced meanwhile.
            damageBefore = filled.damage();
            blob = require(requests).value();
        }
    }

    private static Requests.Dated<BlobStore.Blob> require(Requests requests) {
        Requests.Dated<BlobStore.Blob> blob = requests.getDated(Keys.CATALOG);
        if (blob == null) throw new CorruptDataException("the catalog is missing from the bucket");
        return blob;
    }

    private static BlobStore.Blob readOrCreate(Requests requests, Catalog empty) {
        BlobStore.Blob blob = requests.get(Keys.CATALOG);
        if (blob != null) return blob;
        byte[] bytes = CatalogObject.first(empty).encode();
        return switch (requests.write(Keys.CATALOG, bytes, BlobStore.Condition.ABSENT)) {
            case Requests.Outcome.Won won -> new BlobStore.Blob(bytes, won.etag());
            case Requests.Outcome.Lost lost -> lost.stored();
        };
    }

    private static SluiceException unavailable(String outcome) {
        return new SluiceException(503, "blob_store_exception", "the blob store did not answer in time, so " + outcome);
    }
}
