package io.sluice.tool.copy;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Formats;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.RetentionHolds;
import io.sluice.catalog.SnapshotEntry;
import io.sluice.format.Extent;
import io.sluice.format.Keys;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import io.sluice.snapshot.PinnedShard;
import io.sluice.snapshot.SnapshotContent;
import io.sluice.tool.Progress;
import io.sluice.tool.Text;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Copies a snapshot's objects under the keys that they have, and then lists the snapshot in the other bucket's catalog. An
 * object appears whole or not at all. One that is there already is read, and is kept if it has what the snapshot needs. That
 * resumes a copy, and makes that of a later snapshot incremental. For fibers only.
 */
record SnapshotCopy(Fibers fibers, Requests from, Requests to, int streams, Progress progress) {
    private static final int LOOKS_AT_ONCE = 32;

    /** @param mended those of the copied objects that took the place of one that was not whole */
    record Result(int copied, long bytes, int skipped, int mended) {}

    Result run(String name) {
        SnapshotEntry entry = firstLook("from", () -> find(name));
        SnapshotContent content = SnapshotContent.read(fibers, from, entry.uuid());
        Set<String> keys = content.keys().collect(Collectors.toSet());
        NoControllerCheck vacancy =
                firstLook("to", () -> requireFit(entry, keys)) ? NoControllerCheck.establish(fibers, to) : null;
        SortedMap<String, NeededParts> wanted = NeededParts.of(content.shards().toList(), fibers, from);
        Set<String> present = presentAmong(wanted.keySet());
        Set<String> unfit = unfit(wanted.values().stream()
                .filter(parts -> present.contains(parts.key()))
                .toList());
        requireReplaceable(unfit);
        to.putWhole(Keys.BACKUP_BEGUN, BlobStore.Body.of(new byte[1]));
        List<NeededParts> lacking = wanted.values().stream()
                .filter(parts -> !present.contains(parts.key()) || unfit.contains(parts.key()))
                .toList();
        to.unfinishedUploads().stream()
                .filter(upload -> wanted.containsKey(upload.key()))
                .forEach(to::abort);

        // An object may hold more than the snapshot's files, so this is a little low.
        long total = lacking.stream().mapToLong(NeededParts::end).sum();
        AtomicLong done = new AtomicLong();
        LongConsumer onBytes = bytes -> progress.show(
                done.addAndGet(bytes), total, () -> Text.size(done.get()) + " of about " + Text.size(total));
        fibers.map(lacking, streams, parts -> new ObjectCopy(fibers, from, to, parts).run(onBytes));

        // The other bucket gets attachments inside the record, where no cleanup of its own definitions can take them.
        to.putWhole(
                Keys.snapshot(entry.uuid()),
                BlobStore.Body.of(content.withWholeAttachments(from).encode()));
        if (vacancy != null) vacancy.requireUnbroken();
        list(entry, wanted.keySet());
        requirePresent(wanted.keySet());
        return new Result(lacking.size(), done.get(), wanted.size() - lacking.size(), unfit.size());
    }

    /** Each is asked for, since a listing may be out of date, and an object that it lacked would be overwritten unchecked. */
    private Set<String> presentAmong(Collection<String> keys) {
        return fibers
                .map(List.copyOf(keys), LOOKS_AT_ONCE, key -> Optional.of(key).filter(this::exists))
                .stream()
                .flatMap(Optional::stream)
                .collect(Collectors.toSet());
    }

    private boolean exists(String key) {
        return to.getStart(key, 1) != null;
    }

    /** A mistake in the options shows here, and the store's own words do not say of which bucket. */
    private static <T> T firstLook(String direction, Supplier<T> look) {
        try {
            return look.get();
        } catch (BlobException e) {
            throw new IllegalStateException("cannot read the bucket to copy " + direction + ": " + e.getMessage());
        }
    }

    private SnapshotEntry find(String name) {
        BlobStore.Blob catalog = from.get(Keys.CATALOG);
        if (catalog == null) throw new IllegalStateException("the bucket to copy from holds no cluster");
        SnapshotEntry entry = CatalogObject.decode(catalog.bytes())
                .catalog()
                .holds()
                .snapshot(name)
                .orElseThrow(() -> new IllegalStateException("there is no snapshot named [" + name + "]"));
        if (entry.state() == SnapshotEntry.State.SUCCESS) return entry;
        throw new IllegalStateException("the state of [" + name + "] is " + entry.state() + ", so it cannot be copied");
    }

    /**
     * Throws if the bucket is in other use, and says whether a node has ever run on it. A cluster that has run there, as for a restore drill,
     * leaves objects of every kind. Its catalog then says what the bucket is.
     */
    private boolean requireFit(SnapshotEntry entry, Set<String> wanted) {
        List<String> keys = to.list("");
        BlobStore.Blob catalog = to.get(Keys.CATALOG);
        boolean hasRoll = !presentAmong(Keys.ROLL).isEmpty();
        boolean hadCluster = catalog != null && hasRoll;
        for (String key : keys) {
            boolean copied = Keys.parseSegmentKey(key) != null
                    || key.startsWith(Keys.SNAPSHOTS)
                    || key.startsWith(Keys.PROBES)
                    || key.equals(Keys.CATALOG)
                    || Keys.ROLL.contains(key);
            if (!copied && !hadCluster && mayExist(key)) throw inUse("the object " + key);
        }
        if (catalog != null) {
            CatalogObject there = CatalogObject.decode(catalog.bytes());
            if (there.format() < Formats.OLDEST_WRITTEN) requireNoRaisePastTheSource();
            withSnapshot(there.catalog(), entry, wanted);
        }
        return hasRoll;
    }

    /** The release that runs the source could no longer restore the snapshots that it has copied there. */
    private void requireNoRaisePastTheSource() {
        BlobStore.Blob source = from.get(Keys.CATALOG);
        if (source != null && CatalogObject.decode(source.bytes()).format() < Formats.OLDEST_WRITTEN)
            throw new IllegalStateException(
                    "both buckets are of a release before 0.5.0, which could not open the backup after"
                            + " this copy. Copy with that release, upgrade the cluster first, or copy to an empty bucket.");
    }

    /** A store refuses to give the first byte of an empty object. */
    private boolean mayExist(String key) {
        try {
            return exists(key);
        } catch (BlobException _) {
            return true;
        }
    }

    /** The keys of those that the other bucket does not have whole. */
    private Set<String> unfit(List<NeededParts> present) {
        Set<String> unfit = new TreeSet<>();
        AtomicLong checked = new AtomicLong();
        fibers.map(present, streams, parts -> {
            if (!parts.areWholeIn(to, fibers)) unfit.add(parts.key());
            progress.show(
                    checked.incrementAndGet(),
                    present.size(),
                    () -> checked + " of " + present.size() + " objects that were there already are checked");
            return parts;
        });
        return unfit;
    }

    /** A bucket that was put back from a copy uses its keys again, so an object that is unfit here may be right for an earlier snapshot. */
    private void requireReplaceable(Set<String> keys) {
        BlobStore.Blob catalog = keys.isEmpty() ? null : to.get(Keys.CATALOG);
        if (catalog == null) return;
        Catalog there = CatalogObject.decode(catalog.bytes()).catalog();
        if (!there.indices().isEmpty())
            throw new IllegalStateException("the bucket to copy to has other bytes under "
                    + keys.iterator().next() + ", which its index ["
                    + Text.printable(there.indices().firstKey())
                    + "] may use. Delete its indices, or copy to an empty bucket.");
        for (SnapshotEntry earlier : there.holds().snapshots()) {
            for (PinnedShard shard : shardsOf(earlier)) {
                if (shard.keys().stream().noneMatch(keys::contains)) continue;
                for (NeededParts parts : readableParts(shard)) {
                    if (keys.contains(parts.key()) && parts.areWholeIn(to, fibers) && !parts.areWholeIn(from, fibers))
                        throw new IllegalStateException(
                                "the bucket to copy to has other bytes under " + parts.key() + ", which its snapshot ["
                                        + earlier.name()
                                        + "] needs. That happens once a cluster's bucket has been put back or cloned. Copy to an empty bucket.");
                }
            }
        }
    }

    /** One that cannot be read has nothing left to lose. */
    private List<PinnedShard> shardsOf(SnapshotEntry earlier) {
        try {
            return SnapshotContent.read(fibers, to, earlier.uuid()).shards().toList();
        } catch (CorruptDataException _) {
            return List.of();
        }
    }

    private Collection<NeededParts> readableParts(PinnedShard shard) {
        Extent manifest = shard.checkpoint().manifest();
        BlobStore.Start start = to.getStart(manifest.key(), 1);
        if (start == null || start.length() < manifest.end()) return List.of();
        try {
            return NeededParts.of(List.of(shard), fibers, to).values();
        } catch (CorruptDataException _) {
            return List.of();
        }
    }

    /** Until the snapshot was listed, nothing kept its objects from a cluster that was running there after all. */
    private void requirePresent(Set<String> keys) {
        Set<String> present = presentAmong(keys);
        for (String key : keys) {
            if (!present.contains(key))
                throw new IllegalStateException("the copy is incomplete, since " + key
                        + " was deleted meanwhile. Is a cluster running on that bucket?");
        }
    }

    private void list(SnapshotEntry entry, Set<String> keys) {
        while (true) {
            BlobStore.Blob blob = to.get(Keys.CATALOG);
            Catalog old = blob == null
                    ? Catalog.empty(fibers.random())
                    : CatalogObject.decode(blob.bytes()).catalog();
            Catalog next = withSnapshot(old, entry, keys);
            if (next.equals(old)) return;
            BlobStore.Condition unchanged =
                    blob == null ? BlobStore.Condition.ABSENT : new BlobStore.Condition.Matches(blob.etag());
            to.write(
                    Keys.CATALOG,
                    CatalogObject.first(old)
                            .next(next, fibers.random().nextLong())
                            .encode(),
                    unchanged);
        }
    }

    /** The shards that the objects belong to count as deleted there, so that the objects go once nothing pins them. */
    private static Catalog withSnapshot(Catalog catalog, SnapshotEntry entry, Set<String> keys) {
        List<ShardId> shards = keys.stream()
                .map(key -> Objects.requireNonNull(Keys.parseSegmentKey(key)).shard())
                .distinct()
                .toList();
        for (IndexMetadata index : catalog.indices().values()) {
            boolean restored = catalog.holds().loans().stream()
                    .anyMatch(loan -> loan.borrower().equals(index.uuid()));
            if (!restored || shards.stream().anyMatch(shard -> shard.indexUuid().equals(index.uuid())))
                throw inUse("the index " + index.name());
        }
        if (catalog.holds().lists(entry.uuid())) return catalog;
        if (catalog.holds().snapshot(entry.name()).isPresent())
            throw new IllegalStateException("the bucket to copy to has another snapshot named [" + entry.name() + "]");
        if (catalog.holds().snapshots().size() >= RetentionHolds.MAX_SNAPSHOTS)
            throw new IllegalStateException("the bucket to copy to has " + RetentionHolds.MAX_SNAPSHOTS
                    + " snapshots, which is the limit. Start a cluster on it to delete some, or copy to another.");
        return catalog.with(catalog.holds().with(entry)).withUnwanted(shards);
    }

    private static IllegalStateException inUse(String sign) {
        return new IllegalStateException(
                "the bucket to copy to must be empty, or hold only copied snapshots and indices restored from them, but it has "
                        + Text.printable(sign));
    }
}
