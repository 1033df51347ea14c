package io.sluice.tool.verify;

import io.sluice.binary.CorruptDataException;
import io.sluice.catalog.Attachment;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogMark;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.Definition;
import io.sluice.catalog.DefinitionChange;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.catalog.RetentionHolds;
import io.sluice.catalog.SnapshotEntry;
import io.sluice.format.Envelope;
import io.sluice.format.JobPart;
import io.sluice.format.Keys;
import io.sluice.format.Owner;
import io.sluice.id.ShardId;
import io.sluice.snapshot.Borrowed;
import io.sluice.snapshot.PinList;
import io.sluice.snapshot.SnapshotContent;
import io.sluice.tool.Progress;
import io.sluice.tool.Text;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Checks the catalog, then each writer's head and log, then each shard's owner record, manifest and files. */
final class BucketCheck {
    private static final int THREADS = 16;

    private final BucketReader bucket;
    private final boolean quick;
    private final Progress progress;
    private final Findings findings = new Findings();
    private final Set<ShardId> published = ConcurrentHashMap.newKeySet();

    /** By their tags. Hundreds of snapshots may pin the same. */
    private final Set<Long> soundAttachments = ConcurrentHashMap.newKeySet();

    /** @param unreferenced objects that the latest checkpoints and logs do not use, which is no damage. Empty if there is damage. */
    record Report(Findings findings, int indices, int shards, List<String> unreferenced) {}

    BucketCheck(BucketReader bucket, boolean quick, Progress progress) {
        this.bucket = bucket;
        this.quick = quick;
        this.progress = progress;
    }

    Report run() throws InterruptedException, ExecutionException {
        SortedSet<String> listed = bucket.list();
        Catalog catalog = readCatalog();
        findings.confirm(
                "catalog",
                _ -> CatalogMark.requireLast(
                        bucket.find(Keys.CATALOG_MARK, bytes -> bytes),
                        catalog,
                        () -> bucket.require(Keys.CATALOG, CatalogObject::decode)
                                .catalog()));
        Collection<IndexMetadata> indices = catalog.indices().values();
        Map<String, Consumer<Set<String>>> writers = new LinkedHashMap<>();
        SortedMap<String, Long> lastSlots = lastSlots(listed);
        writersOf(indices).forEach(writer -> lastSlots.putIfAbsent(writer, -1L));
        lastSlots.forEach((writer, last) ->
                writers.put("writer " + writer, new WriterCheck(bucket, findings, writer, last, published)::look));
        confirmAll("writers", writers);
        Set<ShardId> withObjects = shardsOf(listed.stream());
        findings.withChapters.addAll(shardsOf(listed.stream().filter(key -> key.startsWith(Keys.CHAPTERS))));
        published.addAll(withObjects);
        Map<String, Consumer<Set<String>>> shards = new LinkedHashMap<>();
        for (IndexMetadata index : indices) {
            for (ShardId shard : index.shardIds())
                shards.put(
                        index.name() + "[" + shard.number() + "]",
                        new ShardCheck(bucket, findings, shard, quick, published.contains(shard))::look);
        }
        confirmAll("shards", shards);
        confirmAll("records for cleanup", cleanupRecords(catalog, withObjects, listed));
        Map<String, Consumer<Set<String>>> definitions = new LinkedHashMap<>();
        for (IndexMetadata index : indices) definitions.put(index.name(), _ -> checkDefinition(index.uuid()));
        for (Attachment each : catalog.extensions().attachments())
            definitions.put(each.kind() + " " + each.name(), _ -> checkAttachment(each));
        confirmAll("mappings", definitions);
        Map<String, Consumer<Set<String>>> snapshots = new LinkedHashMap<>();
        for (SnapshotEntry entry : catalog.holds().snapshots()) {
            if (entry.state() == SnapshotEntry.State.SUCCESS)
                snapshots.put("snapshot " + entry.name(), problems -> checkSnapshot(entry.uuid(), problems));
        }
        confirmAll("snapshots", snapshots);
        for (Rebuild rebuild : catalog.rebuilds())
            findings.confirm("the rebuild of task " + rebuild.job(), _ -> checkRebuild(rebuild.job()));
        return new Report(
                findings,
                indices.size(),
                shards.size(),
                // A damaged object hides what it refers to.
                !findings.damage.isEmpty()
                        ? List.of()
                        : listed.stream()
                                .filter(key -> !findings.referenced.contains(key) && !isPermanent(key))
                                // The nodes use those to test the store, and remove them by themselves.
                                .filter(key -> !key.startsWith(Keys.PROBES))
                                .toList());
    }

    /** Those that own the shards now, which a listing may lack. An owner record that cannot be read is reported with its shard. */
    private Set<String> writersOf(Collection<IndexMetadata> indices) {
        return indices.stream()
                .flatMap(index -> index.shardIds().stream())
                .gather(Gatherers.mapConcurrent(THREADS, this::ownerOf))
                .flatMap(Optional::stream)
                .map(Owner::writer)
                .collect(Collectors.toSet());
    }

    private Optional<Owner> ownerOf(ShardId shard) {
        try {
            return Optional.ofNullable(bucket.find(Keys.owner(shard), Owner::decode))
                    .filter(owner -> !owner.isTombstone());
        } catch (CorruptDataException _) {
            return Optional.empty();
        }
    }

    private static Set<ShardId> shardsOf(Stream<String> keys) {
        return keys.map(Keys::parseSegmentKey)
                .filter(Objects::nonNull)
                .map(Keys.SegmentKey::shard)
                .collect(Collectors.toSet());
    }

    /** No restore reads these, but cleanup frees nothing that depends on one that it cannot read. */
    private Map<String, Consumer<Set<String>>> cleanupRecords(
            Catalog catalog, Set<ShardId> withObjects, Set<String> listed) {
        Map<String, Consumer<Set<String>>> looks = new LinkedHashMap<>();
        for (RetentionHolds.Loan loan : catalog.holds().loans()) {
            IndexMetadata index = catalog.byUuid(loan.borrower());
            if (index == null) continue;
            for (ShardId shard : index.shardIds())
                looks.put(
                        index.name() + "[" + shard.number() + "]",
                        _ -> bucket.require(Keys.borrowed(shard), Borrowed::decode));
        }
        for (SnapshotEntry entry : catalog.holds().snapshots()) {
            String key = Keys.pinList(entry.uuid());
            looks.put("snapshot " + entry.name(), _ -> checkPinList(key));
        }
        for (ShardId shard : withObjects) {
            if (catalog.byUuid(shard.indexUuid()) == null && listed.contains(Keys.owner(shard)))
                looks.put("deleted shard " + shard, _ -> bucket.require(Keys.owner(shard), Owner::decode));
        }
        return looks;
    }

    /** Its order and record are stored before it enters the catalog, and no node can go on with it without them. */
    private void checkRebuild(long job) {
        Rebuild rebuild =
                bucket.require(Keys.CATALOG, CatalogObject::decode).catalog().rebuild(job);
        if (rebuild == null || !rebuild.isUnderWay()) return;
        for (String key : List.of(Keys.JOB_ORDERS + job, Keys.JOB_RECORDS + job)) findings.referenced.add(key);
        var _ = bucket.require(Keys.JOB_ORDERS + job, JobPart::decode);
        var _ = bucket.require(Keys.JOB_RECORDS + job, Envelope.JOB::unwrap);
    }

    /** One that is missing is stored again, or has gone with its snapshot. */
    private void checkPinList(String key) {
        findings.referenced.add(key);
        var _ = bucket.find(key, PinList::decode);
    }

    private Catalog readCatalog() {
        try {
            return bucket.require(Keys.CATALOG, CatalogObject::decode).catalog();
        } catch (CorruptDataException e) {
            findings.damage.add(e.getMessage() + " (so no shard was checked)");
            return new Catalog("", 0, new TreeMap<>(), List.of());
        }
    }

    /** A catalog of release 0.1.0 holds the definitions itself. */
    private void checkDefinition(String uuid) {
        CatalogObject stored = bucket.require(Keys.CATALOG, CatalogObject::decode);
        IndexMetadata index = stored.catalog().byUuid(uuid);
        if (index == null || stored.format() == 1) return;
        // A rewind finds the definition of its instant by following each to the one before.
        long first = Math.min(findings.firstInHistory.getOrDefault(uuid, Long.MAX_VALUE), index.mappingVersion());
        for (Definition.Id id = index.definition().id(); id != null && id.version() >= first; ) {
            String key = Keys.definition(uuid, id.version(), id.tag());
            findings.referenced.add(key);
            id = bucket.require(key, DefinitionChange::decode)
                    .map(DefinitionChange::previous)
                    .orElse(null);
        }
    }

    private void checkAttachment(Attachment attachment) {
        if (!bucket.require(Keys.CATALOG, CatalogObject::decode)
                .catalog()
                .extensions()
                .attachments()
                .contains(attachment)) return;
        checkObjectOf(attachment);
    }

    private void checkObjectOf(Attachment attachment) {
        findings.referenced.add(attachment.key());
        if (soundAttachments.contains(attachment.tag())) return;
        var _ = bucket.require(attachment.key(), Attachment::contentOf);
        soundAttachments.add(attachment.tag());
    }

    /** A snapshot without the attachments that it has whole. */
    private record Listed(List<SnapshotContent.Index> indices, List<Attachment> pinned) {}

    /** One at a time, since each may have 64 MB of those. */
    private synchronized Listed readSnapshot(String uuid) {
        SnapshotContent content = bucket.require(Keys.snapshot(uuid), SnapshotContent::decode);
        return new Listed(content.indices(), content.pinnedAttachments());
    }

    private void checkSnapshot(String uuid, Set<String> problems) {
        if (!bucket.require(Keys.CATALOG, CatalogObject::decode)
                .catalog()
                .holds()
                .lists(uuid)) return;
        findings.referenced.add(Keys.snapshot(uuid));
        Listed content = readSnapshot(uuid);
        content.pinned().forEach(this::checkObjectOf);
        for (SnapshotContent.Index index : content.indices()) {
            for (ShardId shard : index.metadata().shardIds())
                new ShardCheck(bucket, findings, shard, quick, true)
                        .checkCheckpoint(index.shards().get(shard.number()).checkpoint(), problems);
        }
    }

    private static SortedMap<String, Long> lastSlots(Set<String> listed) {
        SortedMap<String, Long> last = new TreeMap<>();
        for (String key : listed) {
            Keys.WriterKey parsed = Keys.parseWriterKey(key);
            if (parsed != null)
                last.merge(parsed.writer(), parsed.kind() == Keys.Kind.LOG ? parsed.number() : -1, Math::max);
        }
        return last;
    }

    private static boolean isPermanent(String key) {
        return Keys.ROLL.contains(key)
                || key.matches("catalog|probe|begun/[^/]+|shards/[^/]+/(owner|borrowed)|writers/[^/]+/head");
    }

    private void confirmAll(String what, Map<String, Consumer<Set<String>>> looks)
            throws InterruptedException, ExecutionException {
        ExecutorService threads =
                Executors.newFixedThreadPool(THREADS, Thread.ofVirtual().factory());
        AtomicInteger done = new AtomicInteger();
        try {
            List<Future<?>> checks = new ArrayList<>();
            looks.forEach((subject, look) -> checks.add(threads.submit(() -> {
                findings.confirm(subject, look);
                progress.show(
                        done.incrementAndGet(),
                        looks.size(),
                        () -> done + " of " + looks.size() + " " + what + ", " + Text.size(bucket.bytesRead())
                                + " read");
            })));
            for (Future<?> check : checks) check.get();
        } finally {
            threads.shutdownNow();
        }
    }
}
