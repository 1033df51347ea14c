package io.sluice.tool.verify;

import io.sluice.binary.CorruptDataException;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.Definition;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.RecordStart;
import io.sluice.format.Extent;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.format.Manifest;
import io.sluice.format.Owner;
import io.sluice.format.Pointer;
import io.sluice.format.StoredFile;
import io.sluice.history.HistoryEntry;
import io.sluice.history.HistoryManifest;
import io.sluice.id.ShardId;
import java.util.Comparator;
import java.util.Set;
import java.util.zip.CRC32C;

/** Follows one shard from its owner record to all that a takeover or a new copy would read. */
final class ShardCheck {
    private final BucketReader bucket;
    private final Findings findings;
    private final ShardId shard;
    private final boolean quick;
    private final boolean everPublished;

    ShardCheck(BucketReader bucket, Findings findings, ShardId shard, boolean quick, boolean everPublished) {
        this.bucket = bucket;
        this.findings = findings;
        this.shard = shard;
        this.quick = quick;
        this.everPublished = everPublished;
    }

    void look(Set<String> problems) {
        String key = Keys.owner(shard);
        Owner owner = bucket.find(key, Owner::decode);
        if (owner == null && !everPublished && !bucket.has(Keys.begun(shard))) return;
        if (owner == null) owner = bucket.require(key, Owner::decode);
        if (owner.isTombstone()) {
            if (bucket.require(Keys.CATALOG, CatalogObject::decode).catalog().byUuid(shard.indexUuid()) != null)
                problems.add(key + " is a tombstone, but the index is in the catalog");
            return;
        }
        Head head = bucket.require(Keys.head(owner.writer()), Head::decode);
        Head.Entry entry = head.entry(shard, owner.term());
        Head.Forfeit forfeit = head.forfeit(shard, owner.term());
        if (forfeit != null && forfeit.log() != null) checkLog(forfeit.log());
        Pointer checkpoint = entry == null ? owner.base().checkpoint() : entry.checkpoint();
        if (entry != null) entry.merges().forEach(files -> files.forEach(file -> findings.referenced.add(file.key())));
        else if (owner.base().log() != null) checkLog(owner.base().log());
        HistoryManifest history =
                new HistoryList(bucket, findings, shard, findings.withChapters.contains(shard)).read(problems);
        if (checkpoint == null) return;
        Manifest base = checkCheckpoint(checkpoint, problems);
        checkDefinitions(base);
        Owner.Rewind rewind = entry == null ? owner.base().rewind() : null;
        if (rewind != null) checkRewind(rewind, base.mappingVersion());
        if (!history.reaches(checkpoint.id().term())) {
            if (!history.entries().isEmpty() && history.term() < checkpoint.id().term() && keepsHistory())
                problems.add(Keys.history(shard) + " is outdated: it ends in term " + history.term()
                        + ", so no rewind reaches term " + checkpoint.id().term());
            return;
        }
        HistoryEntry.Waypoint first =
                history.each(HistoryEntry.Waypoint.class).findFirst().orElse(null);
        if (first == null) return;
        long oldestMapping = first.oldestMapping();
        findings.firstInHistory.merge(shard.indexUuid(), first.mapping().version(), Math::max);
        history.entries().stream()
                .dropWhile(each -> !(each instanceof HistoryEntry.Waypoint))
                .forEach(each -> Findings.note(problems, () -> checkEntry(each, oldestMapping, problems)));
    }

    /** A list stays behind by right once its history is turned off. */
    private boolean keepsHistory() {
        IndexMetadata index =
                bucket.require(Keys.CATALOG, CatalogObject::decode).catalog().byUuid(shard.indexUuid());
        if (index == null) return false;
        String key = Keys.definition(
                index.uuid(), index.mappingVersion(), index.definition().id().tag());
        return index.with(bucket.require(key, Definition::decode)).retentionMillis() > 0;
    }

    /** Cleanup keeps no definition before {@code oldestMapping}, since the records that name one are in the first waypoint. */
    private void checkEntry(HistoryEntry entry, long oldestMapping, Set<String> problems) {
        switch (entry) {
            case HistoryEntry.Waypoint point -> {
                checkCheckpoint(point.checkpoint(), problems);
                checkDefinition(point.mapping().version(), point.mapping().tag());
            }
            case HistoryEntry.Chapter chapter -> {
                checkChapter(chapter.key());
                chapter.mappings().stream()
                        .map(HistoryEntry.MappingUse::mapping)
                        .filter(id -> id.version() >= oldestMapping)
                        .forEach(id -> checkDefinition(id.version(), id.tag()));
            }
            case HistoryEntry.Unread unread -> {
                checkLog(unread.log());
                findings.definitionsLogged(shard, unread.term()).stream()
                        .filter(id -> id.version() >= oldestMapping)
                        .forEach(id -> checkDefinition(id.version(), id.tag()));
            }
            // That damage is past mending, and a rewind into it says so.
            case HistoryEntry.Gap _ -> {}
        }
    }

    /** A rewound shard that has not published yet has its own copies of the definitions that it will replay. */
    private void checkRewind(Owner.Rewind rewind, long oldestMapping) {
        for (String key : rewind.chapters()) {
            findings.referenced.add(key);
            long until = key.equals(rewind.chapters().getLast()) ? rewind.untilMillis() : Long.MAX_VALUE;
            bucket.require(key, LogSlot::decode).items().stream()
                    .takeWhile(record -> record.stampMillis() <= until)
                    .map(record -> RecordStart.readFrom(RecordStart.open(record.payload()))
                            .definition())
                    .filter(id -> id.version() >= oldestMapping)
                    .forEach(id -> checkDefinition(id.version(), id.tag()));
        }
    }

    private void checkDefinition(long version, long tag) {
        String key = Keys.definition(shard.indexUuid(), version, tag);
        findings.referenced.add(key);
        if (findings.soundDefinitions.contains(key)) return;
        bucket.require(key, Definition::decode);
        findings.soundDefinitions.add(key);
    }

    private void checkChapter(String key) {
        findings.referenced.add(key);
        if (quick) bucket.stream(new Extent(key, 0, 1), (_, _, _) -> {});
        else bucket.require(key, LogSlot::decode);
    }

    /** A replay uses the definition that each record names. Records that name one from before the checkpoint's are in the checkpoint. */
    private void checkDefinitions(Manifest base) {
        for (Definition.Id id : findings.definitionsLogged(shard, base.id().term())) {
            if (id.version() >= base.mappingVersion()) checkDefinition(id.version(), id.tag());
        }
    }

    Manifest checkCheckpoint(Pointer checkpoint, Set<String> problems) {
        findings.referenced.add(checkpoint.slice().key());
        Manifest manifest = bucket.read(checkpoint.manifest(), Manifest::decode);
        if (!manifest.shard().equals(shard) || !manifest.id().equals(checkpoint.id()))
            problems.add(checkpoint.slice().key() + " holds the manifest of " + manifest.shard() + " at "
                    + manifest.id() + " in place of " + checkpoint.id());
        // Packs go first, since they are the first to be cleaned up.
        manifest.files().stream()
                .sorted(Comparator.comparing(file -> !Keys.isPack(file.key())))
                .filter(file -> !findings.sound.contains(file))
                .forEach(file -> Findings.note(problems, () -> checkFile(file)));
        return manifest;
    }

    private void checkFile(StoredFile stored) {
        findings.referenced.add(stored.key());
        Extent extent = stored.extent();
        CRC32C checksum = new CRC32C();
        bucket.stream(
                quick && extent.length() > 1 ? new Extent(extent.key(), extent.end() - 1, 1) : extent,
                checksum::update);
        if (!quick && (int) checksum.getValue() != stored.file().checksum())
            throw new CorruptDataException(
                    stored.key() + ": the file " + stored.file().name() + " fails its checksum");
        findings.sound.add(stored);
        findings.files.increment();
    }

    /** No later term has published yet, so the log still holds acknowledged writes. */
    private void checkLog(Owner.LogRange log) {
        for (long slot = log.from(); slot < log.to(); slot++) {
            String key = Keys.log(log.writer(), slot);
            findings.referenced.add(key);
            findings.noteDefinitionsOf(bucket.require(key, LogSlot.decoderAt(key)));
        }
    }
}
