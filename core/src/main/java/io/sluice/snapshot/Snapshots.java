package io.sluice.snapshot;

import io.sluice.binary.Formats;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Deletions;
import io.sluice.blob.PeriodicSteps;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.blob.StoreHealth;
import io.sluice.catalog.AlreadyExistsException;
import io.sluice.catalog.Attachment;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.CopyRoom;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.RetentionHolds;
import io.sluice.catalog.SnapshotEntry;
import io.sluice.cluster.ClusterView;
import io.sluice.error.SluiceException;
import io.sluice.format.Keys;
import io.sluice.format.Pin;
import io.sluice.id.Uuids;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.Fibers;
import io.sluice.transport.Transport;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Takes, restores and cleans up after snapshots. Any thread may call it, and no call blocks, unless it says otherwise. */
public final class Snapshots {

    /** The catalog lists them all, and a node that cleans up keeps 8 bytes for each object of each. */
    private static final long STORE_PATIENCE_MILLIS = 30_000;

    private static final long ORPHANS_EVERY_MILLIS = 5_000;
    private static final int MOST_ROUNDS_TO_READ_ALL_PINS = 60;
    private static final int LOOKS_AT_ONCE = 8;
    private static final int NAMES_SHOWN = 10;

    /** Of attachments: the objects, a field's buffer that doubles, and the record. */
    private static final int COPIES_WHILE_WRITTEN = 5;

    private final Fibers fibers;
    private final Bucket bucket;
    private final CatalogService catalogs;
    private final Transport transport;
    private final ClusterView cluster;
    private final SnapshotJobs jobs;
    private final CopyRoom room;

    /** The first completes once the catalog lists the snapshot, and the second once it has succeeded or failed. */
    public record Taking(CompletableFuture<Void> listed, CompletableFuture<SnapshotEntry> ended) {}

    /** An index of a snapshot, and the new index that it is to become. */
    public record Restored(SnapshotContent.Index source, IndexMetadata index) {}

    public Snapshots(
            Fibers fibers,
            Bucket bucket,
            CatalogService catalogs,
            Transport transport,
            ClusterView cluster,
            MemoryBudget memory) {
        this.room = new CopyRoom(fibers, memory);
        this.fibers = fibers;
        this.bucket = bucket;
        this.catalogs = catalogs;
        this.transport = transport;
        this.cluster = cluster;
        this.jobs = new SnapshotJobs(fibers, catalogs, transport, cluster.localNode());
    }

    /** As below, where no client has asked for it. */
    public Taking take(
            String name, Function<Catalog, List<IndexMetadata>> choice, String metadata, boolean withGlobalState) {
        return take(name, choice, metadata, withGlobalState, _ -> false, ChangeTerms.NONE);
    }

    /**
     * Takes a snapshot of the indices that the function chooses. It has every write acknowledged before this call.
     *
     * @param isDispensable whether the snapshot goes on without an index that cannot be taken, if there are others
     */
    public Taking take(
            String name,
            Function<Catalog, List<IndexMetadata>> choice,
            String metadata,
            boolean withGlobalState,
            Predicate<IndexMetadata> isDispensable,
            ChangeTerms terms) {
        CompletableFuture<Void> listed = new CompletableFuture<>();
        CompletableFuture<SnapshotEntry> ended =
                offFiber(() -> take(name, choice, metadata, withGlobalState, isDispensable, terms, listed));
        return new Taking(
                listed.applyToEitherAsync(ended.thenAccept(_ -> {}), Function.identity(), fibers::offload), ended);
    }

    private SnapshotEntry take(
            String name,
            Function<Catalog, List<IndexMetadata>> choice,
            String metadata,
            boolean withGlobalState,
            Predicate<IndexMetadata> isDispensable,
            ChangeTerms terms,
            CompletableFuture<Void> listed) {
        RetentionHolds.Job job = jobs.newJob(List.of(), Stream.empty());
        long now = fibers.wallMillis();
        List<IndexMetadata> indices = new CopyOnWriteArrayList<>();
        UnaryOperator<Catalog> start = catalog -> {
            requireRoom(catalog, name);
            indices.clear();
            indices.addAll(choice.apply(catalog));
            indices.forEach(index -> index.definition().requireWhole());
            List<String> names = indices.stream().map(IndexMetadata::name).toList();
            int shards = indices.stream().mapToInt(IndexMetadata::shards).sum();
            return catalog.with(catalog.holds()
                    .with(new SnapshotEntry(
                            name,
                            job.id(),
                            names,
                            shards,
                            metadata,
                            now,
                            0,
                            SnapshotEntry.State.IN_PROGRESS,
                            "",
                            withGlobalState)));
        };
        RuntimeException failure = missing(name);
        try {
            jobs.run(job, start, terms, () -> {
                listed.complete(null);
                return pinAndStore(job, indices, withGlobalState, isDispensable);
            });
        } catch (RuntimeException e) {
            failure = e;
        }
        SnapshotEntry entry = catalogs.current().holds().snapshot(name).orElse(null);
        if (entry != null && entry.uuid().equals(job.id()) && entry.state() != SnapshotEntry.State.IN_PROGRESS)
            return entry;
        throw listed.isDone() && !catalogs.current().holds().lists(job.id()) ? missing(name) : explain(failure);
    }

    /** Returns the change that says what was left out. */
    private UnaryOperator<Catalog> pinAndStore(
            RetentionHolds.Job job,
            List<IndexMetadata> indices,
            boolean withGlobalState,
            Predicate<IndexMetadata> isDispensable) {
        SortedMap<String, SluiceException> failures = new TreeMap<>();
        Map<String, List<PinnedShard>> pinned = primariesFor(job).pin(indices, (index, failure) -> {
            failures.putIfAbsent(index.name(), failure);
            if (!isDispensable.test(index) || failures.size() == indices.size()) throw failure;
        });
        Map<Boolean, List<IndexMetadata>> byOutcome =
                indices.stream().collect(Collectors.partitioningBy(index -> pinned.containsKey(index.uuid())));
        store(job, Objects.requireNonNull(byOutcome.get(true)), pinned, withGlobalState);
        if (failures.isEmpty()) return UnaryOperator.identity();
        List<IndexMetadata> leftOut = Objects.requireNonNull(byOutcome.get(false));
        String why = "it holds nothing of "
                + failures.keySet().stream().limit(NAMES_SHOWN).toList()
                + (failures.size() > NAMES_SHOWN ? " and " + (failures.size() - NAMES_SHOWN) + " more" : "")
                + ": " + failures.firstEntry().getValue().reason();
        return catalog -> catalog.with(catalog.holds().leavingOut(job.id(), leftOut, why));
    }

    private void store(
            RetentionHolds.Job job,
            List<IndexMetadata> indices,
            Map<String, List<PinnedShard>> pinned,
            boolean withGlobalState) {
        // Read after the checkpoints were made, so that each mapping has every field that they use.
        Catalog latest = fibers.await(catalogs.refresh());
        SnapshotJobs.requireListed(latest, job);
        List<SnapshotContent.Index> held = indices.stream()
                .map(index -> new SnapshotContent.Index(
                        // An alias may since have moved to an index that was not chosen, as at a rebuild's switch.
                        Objects.requireNonNull(latest.byUuid(index.uuid())).withAliases(index.aliases()),
                        Objects.requireNonNull(pinned.get(index.uuid()))))
                .toList();
        SnapshotContent content = SnapshotContent.of(held, latest, withGlobalState);
        if (Formats.atLevel(Formats.LINEAGE_LEVEL)) {
            fibers.map(content.pinnedAttachments(), LOOKS_AT_ONCE, each -> each.requireStored(requestsFor(job)));
            store(job, content);
            return;
        }
        // An older node would not keep what it pins.
        long bytes = content.pinnedAttachments().stream()
                .mapToLong(Attachment::bytes)
                .sum();
        try (MemoryClaim _ = room.take(COPIES_WHILE_WRITTEN * bytes, SnapshotJobs.LONGEST_MILLIS / 2)) {
            store(job, content.withWholeAttachments(requestsFor(job)));
        }
    }

    private void store(RetentionHolds.Job job, SnapshotContent content) {
        requestsFor(job).putWhole(Keys.snapshot(job.id()), BlobStore.Body.of(fibers.call(content::encode)));
        PinList.store(fibers, requestsFor(job), job.id(), content);
    }

    PrimaryCalls primariesFor(RetentionHolds.Job job) {
        return new PrimaryCalls(fibers, transport, cluster, job.id(), () -> jobs.isWanted(job));
    }

    /** For a question that needs nothing kept. */
    PrimaryCalls primaries() {
        return new PrimaryCalls(fibers, transport, cluster, Uuids.next(fibers.random()), () -> true);
    }

    public Branches branches() {
        return new Branches(fibers, catalogs, jobs, this);
    }

    /** A client is waiting, so a store that keeps failing ends the job, with the cause. */
    Requests requestsFor(RetentionHolds.Job job) {
        StoreHealth health = bucket.health();
        return bucket.requests(Priority.URGENT, () -> jobs.isWanted(job))
                .givingUp((_, _) -> health.stuckWrite(STORE_PATIENCE_MILLIS) != null
                        || health.failingMillis() >= STORE_PATIENCE_MILLIS);
    }

    private static void requireRoom(Catalog catalog, String name) {
        if (catalog.holds().snapshot(name).isPresent())
            throw new AlreadyExistsException("invalid_snapshot_name_exception", "a snapshot named [" + name + "]");
        if (catalog.holds().snapshots().size() >= RetentionHolds.MAX_SNAPSHOTS)
            throw SluiceException.illegalArgument("the bucket has " + RetentionHolds.MAX_SNAPSHOTS
                    + " snapshots, which is the limit. Delete one first.");
    }

    /** Gives the step what a snapshot that has succeeded holds. That counts until the step has ended. */
    public <T> CompletableFuture<T> reading(SnapshotEntry entry, Function<SnapshotContent, CompletableFuture<T>> step) {
        return offFiber(() -> {
                    long deadline = fibers.millis() + STORE_PATIENCE_MILLIS;
                    Requests requests = bucket.requests(Priority.URGENT, () -> fibers.millis() < deadline);
                    return SnapshotContent.read(fibers, requests, entry.uuid(), room);
                })
                .thenCompose(held -> held.claim()
                        .closeAfter(CompletableFuture.completedFuture(held.content())
                                .thenCompose(step)));
    }

    /**
     * Completes once the new indices are in the catalog, all or none.
     *
     * @param add adds them to a catalog, or throws if it cannot take them
     */
    public CompletableFuture<CatalogService.Change> restore(
            SnapshotEntry from, List<Restored> indices, UnaryOperator<Catalog> add, ChangeTerms terms) {
        UnaryOperator<Catalog> checked = catalog -> {
            if (!catalog.holds().lists(from.uuid())) throw missing(from.name());
            return add.apply(catalog);
        };
        return offFiber(() -> {
            RetentionHolds.Job job = jobs.newJob(
                    indices.stream()
                            .flatMap(restored -> restored.index().shardIds().stream())
                            .toList(),
                    indices.stream()
                            .flatMap(restored -> restored.source().shards().stream())
                            .flatMap(shard -> shard.keys().stream())
                            .map(key -> Objects.requireNonNull(Keys.parseSegmentKey(key))
                                    .shard()
                                    .indexUuid()));
            UnaryOperator<Catalog> trial = catalog -> {
                catalogs.rules().check(catalog.with(catalog.holds().with(job)), checked.apply(catalog));
                return catalog;
            };
            return jobs.run(job, trial, terms, () -> {
                Restoration restoration = new Restoration(fibers, requestsFor(job));
                List<RetentionHolds.Loan> loans = indices.stream()
                        .map(restored -> restoration.prepare(
                                Restoration.Origin.at(restored.source().shards()), restored.index()))
                        .toList();
                return catalog -> {
                    Catalog next = checked.apply(catalog);
                    for (RetentionHolds.Loan loan : loans)
                        next = next.with(next.holds().with(loan));
                    return next;
                };
            });
        });
    }

    /** The fiber that, while this node is the controller, gives up jobs whose nodes have died, keeps the schedules and cleans up. */
    public void tend(BooleanSupplier isController, long graceMillis) {
        Requests requests = bucket.requests(Priority.CLEANUP, () -> true);
        PeriodicSteps<String> steps = requests.steps(0, graceMillis);
        PeriodicSteps<String> lists = requests.steps(PeriodicSteps.SHORT_MILLIS, graceMillis);
        Deletions deletions = requests.deletions();
        SnapshotSchedule schedule = new SnapshotSchedule(fibers, catalogs, this, bucket.health(), graceMillis);
        PinExpiry pinExpiry = new PinExpiry(fibers, catalogs, graceMillis);
        for (long sweptAt = fibers.millis(), rounds = 0; ; ) {
            fibers.sleep(ORPHANS_EVERY_MILLIS);
            schedule.tend(isController.getAsBoolean());
            List<Pin> expired = pinExpiry.watch();
            if (!isController.getAsBoolean()) continue;
            if (!expired.isEmpty()) steps.run("expired pins", () -> pinExpiry.remove(expired));
            jobs.endOrphans();
            if (fibers.millis() - sweptAt < graceMillis) continue;
            sweptAt = fibers.millis();
            long round = rounds++;
            steps.run("snapshots", () -> {
                List<String> keys = requests.list(Keys.SNAPSHOTS);
                sweep(keys, deletions);
                mendPinLists(Set.copyOf(keys), round, requests, lists);
            });
        }
    }

    /** Deletes the objects of snapshots that are no longer listed. Each was listed before its object was written. */
    private void sweep(List<String> keys, Deletions deletions) {
        List<String> unlisted = unlisted(keys, catalogs.current());
        if (!unlisted.isEmpty()) deletions.delete(unlisted(unlisted, fibers.await(catalogs.refresh())));
    }

    /** Stores the lists of pins that are missing, and those among this round's share that are damaged. Nothing else reads them. */
    private void mendPinLists(Set<String> keys, long round, Requests requests, PeriodicSteps<String> lists) {
        List<String> uuids = catalogs.current().holds().snapshots().stream()
                .filter(entry -> entry.state() == SnapshotEntry.State.SUCCESS)
                .map(SnapshotEntry::uuid)
                .toList();
        int turns = Math.min(uuids.size(), MOST_ROUNDS_TO_READ_ALL_PINS);
        for (int i = 0; i < uuids.size(); i++) {
            String uuid = uuids.get(i);
            boolean listed = keys.contains(Keys.pinList(uuid));
            if (listed && i % turns != round % turns) continue;
            lists.run(uuid, () -> {
                if (listed && !PinList.isDamaged(fibers, requests, uuid)) return;
                SnapshotContent.Held held = SnapshotContent.read(fibers, requests, uuid, room);
                try (MemoryClaim _ = held.claim()) {
                    PinList.store(fibers, requests, uuid, held.content());
                }
            });
        }
    }

    private static List<String> unlisted(List<String> keys, Catalog catalog) {
        return keys.stream()
                .filter(key -> !catalog.holds().lists(Keys.snapshotOf(key)))
                .toList();
    }

    public static SluiceException missing(String name) {
        return new SluiceException(404, "snapshot_missing_exception", "[bucket:" + name + "] is missing");
    }

    private static RuntimeException explain(RuntimeException failure) {
        if (failure instanceof SluiceException) return failure;
        if (failure instanceof CancellationException)
            return SnapshotJobs.failure("the blob store did not answer in time");
        if (failure instanceof BlobException) return SnapshotJobs.failure(String.valueOf(failure.getMessage()));
        return new SluiceException(500, "snapshot_exception", String.valueOf(failure.getMessage()));
    }

    /** What callers do next may take long, and must not hold up the protocol. */
    <T> CompletableFuture<T> offFiber(Supplier<T> body) {
        return fibers.supply(() -> {
                    try {
                        return body.get();
                    } catch (RuntimeException e) {
                        throw explain(e);
                    }
                })
                .whenCompleteAsync((_, _) -> {}, fibers::offload);
    }
}
