package io.sluice.node;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Region;
import io.sluice.error.Failures;
import io.sluice.format.Pin;
import io.sluice.id.Eras;
import io.sluice.id.ShardId;
import io.sluice.index.IndexResources;
import io.sluice.index.LuceneStorage;
import io.sluice.region.RegionHost;
import io.sluice.region.Regions;
import io.sluice.region.Tail;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.IndexFile;
import io.sluice.shard.Primary;
import io.sluice.shard.PrimaryLink;
import io.sluice.shard.ShardHost;
import io.sluice.shard.ShardStorage;
import io.sluice.source.Wildcards;
import io.sluice.write.LastCopies;
import io.sluice.write.primary.Primaries;
import io.sluice.write.primary.RecordSummaries;
import io.sluice.write.route.WriteRouter;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Gives replication its Lucene shards. */
final class LuceneHost implements ShardHost, RegionHost {

    private static final long DEFAULT_REFRESH_MILLIS = 1_000;

    private final ShardDisk disk;
    private final IndexResources resources;
    private final CatalogService catalog;
    private final Set<String> indicesAtStart;
    private final Primaries primaries;
    private final Consumer<ShardId> onDamage;
    private final Map<ShardId, Object> folderLocks = new ConcurrentHashMap<>();
    private final Map<ShardId, LuceneStorage> opened = new ConcurrentHashMap<>();

    /** A file that went bad in one of these would come back bad from a folder that shares it. */
    private final Set<ShardId> damaged = ConcurrentHashMap.newKeySet();

    private volatile @Nullable WriteRouter writes;
    private volatile @Nullable Regions regions;

    LuceneHost(
            ShardDisk disk,
            IndexResources resources,
            CatalogService catalog,
            Primaries primaries,
            Consumer<ShardId> onDamage) {
        this.disk = disk;
        this.resources = resources;
        this.catalog = catalog;
        this.indicesAtStart = catalog.current().indices().values().stream()
                .map(IndexMetadata::uuid)
                .collect(Collectors.toSet());
        this.primaries = primaries;
        this.onDamage = onDamage;
        primaries.countImportedIn(opened::get);
    }

    @Override
    public ShardStorage open(ShardId shard) throws IOException {
        synchronized (lockOf(shard)) {
            LuceneStorage storage = LuceneStorage.open(disk.folder(shard), resources, _ -> {
                damaged.add(shard);
                onDamage.accept(shard);
            });
            // Otherwise a damaged object would be served, and found out, again and again.
            if (!damaged.contains(shard)) storage.allowPartialCopy();
            opened.put(shard, storage);
            return storage;
        }
    }

    /** A shard borrows only from shards of its own number. */
    @Override
    public boolean share(ShardId shard, IndexFile borrowed) throws IOException {
        LuceneStorage own = opened.get(shard);
        if (own == null || damaged.contains(shard)) return false;
        for (Map.Entry<ShardId, LuceneStorage> other : opened.entrySet()) {
            if (other.getKey().number() == shard.number()
                    && !other.getKey().equals(shard)
                    && own.link(borrowed, other.getValue())) return true;
        }
        return false;
    }

    /** Deletes the shard's folder, unless it turns out to be in use. Only that shard's opening waits for it. */
    void discardUnless(ShardId shard, BooleanSupplier inUse) throws IOException {
        synchronized (lockOf(shard)) {
            if (inUse.getAsBoolean()) return;
            opened.remove(shard);
            damaged.remove(shard);
            disk.discard(shard);
        }
    }

    private Object lockOf(ShardId shard) {
        return folderLocks.computeIfAbsent(shard, _ -> new Object());
    }

    @Override
    public void requireMapping(ShardId shard, long mappingVersion) {
        IndexMetadata index = catalog.current().byUuid(shard.indexUuid());
        if (index == null || index.mappingVersion() < mappingVersion) refreshCatalog(shard);
    }

    @Override
    public Primary promote(ShardId shard, long term, @Nullable CommitPoint base, PrimaryLink link) throws IOException {
        requireMapping(shard, base == null ? 0 : base.mappingVersion());
        // The shard's terms may have gone on to an era that this node has not heard of.
        if (Eras.of(term) > Eras.of(firstTerm(shard))) refreshCatalog(shard);
        IndexMetadata index = catalog.current().byUuid(shard.indexUuid());
        if (term < firstTerm(index))
            throw new CancellationException("the index of " + shard + " has begun a later era");
        LuceneStorage storage = Objects.requireNonNull(opened.get(shard));
        if (index != null && index.isImported())
            return Objects.requireNonNull(regions).openImporter(index, shard, term, base, storage, link);
        Primary primary = primaries.promote(shard, storage, term, base, link);
        try {
            if (base != null && base.imported() != null) Tail.replay(base.imported(), storage, primary);
            return primary;
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(primary::close);
            throw e;
        }
    }

    /** They are made after replication. */
    void importWith(Regions made) {
        regions = made;
    }

    @Override
    public long firstTerm(ShardId shard) {
        return firstTerm(catalog.current().byUuid(shard.indexUuid()));
    }

    private static long firstTerm(@Nullable IndexMetadata index) {
        return index == null || index.region() == null
                ? 1
                : Eras.firstTerm(index.region().era());
    }

    @Override
    public boolean isSuperseded(ShardId shard, long term) {
        IndexMetadata index = catalog.current().byUuid(shard.indexUuid());
        return index != null && index.isImported() && term < firstTerm(index);
    }

    @Override
    public boolean lacksCopies(ShardId shard, long maxSeqNo) {
        IndexMetadata index = catalog.current().byUuid(shard.indexUuid());
        return index != null
                && index.isImported()
                && index.definition().damage() == null
                && maxSeqNo < LastCopies.of(index).inShard(shard.number());
    }

    @Override
    public boolean isFenced(ShardId shard) {
        return roleOf(shard) == Region.Role.FENCED;
    }

    @Override
    public boolean standsStill(ShardId shard) {
        IndexMetadata index = catalog.current().byUuid(shard.indexUuid());
        return index != null && index.region() != null && index.region().standsStill();
    }

    @Override
    public @Nullable CompletableFuture<?> lookForFence(ShardId shard) {
        boolean mayLackFence = Region.mayLackFence(catalog);
        Region.Role role = roleOf(shard);
        if (role == Region.Role.FENCED) return null;
        return mayLackFence || role == Region.Role.LEADING || isFollowed(shard) ? catalog.refresh() : null;
    }

    private Region.@Nullable Role roleOf(ShardId shard) {
        IndexMetadata index = catalog.current().byUuid(shard.indexUuid());
        return index == null || index.region() == null ? null : index.region().role();
    }

    @Override
    public boolean isFollowed(ShardId shard) {
        Catalog known = catalog.current();
        IndexMetadata index = known.byUuid(shard.indexUuid());
        return index != null && !index.isImported() && Region.isFollowed(known, index.uuid());
    }

    @Override
    public boolean matches(String pattern, String indexName) {
        return Wildcards.matches(pattern, indexName);
    }

    @Override
    public CommitPoint blank() {
        return LuceneStorage.blank();
    }

    @Override
    public long lastRecordIn(CommitPoint commitPoint) {
        return RecordSummaries.lastRecordIn(commitPoint);
    }

    @Override
    public boolean isDeleted(ShardId shard) {
        return catalog.current().deleted().contains(shard);
    }

    @Override
    public boolean existedAtStart(ShardId shard) {
        return indicesAtStart.contains(shard.indexUuid());
    }

    @Override
    public void saveLogLengths(byte[] notes) throws IOException {
        disk.saveLogLengths(notes);
    }

    @Override
    public byte[] loadLogLengths() throws IOException {
        return disk.loadLogLengths();
    }

    /** The router is made after replication. */
    void hastenWith(WriteRouter router) {
        writes = router;
    }

    @Override
    public void hasten(ShardId shard, long seqNo) {
        IndexMetadata index = catalog.current().byUuid(shard.indexUuid());
        WriteRouter router = writes;
        if (index != null && router != null) router.hasten(index.name(), shard, seqNo);
    }

    @Override
    public long refreshIntervalMillis(ShardId shard) {
        IndexMetadata index = catalog.current().byUuid(shard.indexUuid());
        return index == null ? DEFAULT_REFRESH_MILLIS : index.refreshMillis();
    }

    @Override
    public @Nullable Keeping keeping(ShardId shard) {
        Catalog known = catalog.current();
        IndexMetadata index = known.byUuid(shard.indexUuid());
        if (index == null || index.definition().damage() != null) return null;
        // A rewind to when a rebuild was still filling it would give only a part. An importer has no log.
        long retentionMillis =
                known.rebuildInto(index.uuid()) == null && !index.isImported() ? index.retentionMillis() : 0;
        return new Keeping(
                retentionMillis, RecordSummaries.idOf(index.definition().id()));
    }

    @Override
    public List<String> unpinnedInKnownCatalog(List<String> garbage) {
        return Pin.unpinned(garbage, catalog.current().extensions().pins());
    }

    @Override
    public long maxSeqNoOf(byte[] record) {
        return RecordSummaries.maxSeqNoOf(record);
    }

    @Override
    public Gist gistOf(byte[] record) {
        return RecordSummaries.of(record);
    }

    /** Neither a silent store nor a deleted index is this disk's fault, so they cancel the step and do not fail it. */
    private void refreshCatalog(ShardId shard) {
        Catalog latest;
        try {
            latest = catalog.refresh().join();
        } catch (CompletionException e) {
            throw new CancellationException(Failures.unwrap(e).getMessage());
        }
        if (latest.byUuid(shard.indexUuid()) == null)
            throw new CancellationException("the index of " + shard + " is deleted");
    }
}
