package io.sluice.replication.publish;

import io.sluice.blob.BlobException;
import io.sluice.blob.Priority;
import io.sluice.cluster.Layout;
import io.sluice.format.Bundle;
import io.sluice.format.Keys;
import io.sluice.format.Manifest;
import io.sluice.format.Pointer;
import io.sluice.format.StoredFile;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.replication.message.NodeContext;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.IndexFile;
import io.sluice.shard.ShardStorage;
import io.sluice.snapshot.PinnedShard;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns one primary term's commit points into stored manifests, and keeps track of the objects that they use. */
final class Checkpoints {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);

    /** So little adds nothing to the time that a manifest takes to store. */
    private static final long MOVED_WITH_MANIFEST_BYTES = 64 << 10;

    /** A checkpoint that is stored, or about to be, and waits for a head to name it. */
    record Staged(Manifest manifest, Pointer pointer, boolean inherited) {
        Set<String> keys() {
            return Stream.concat(
                            manifest.files().stream().map(StoredFile::key),
                            Stream.of(pointer.slice().key()))
                    .collect(Collectors.toSet());
        }
    }

    private final NodeContext node;
    private final ShardId shard;
    private final long term;
    /** Numbers run on from one term to the next, so that the difference of two is how far a copy is behind. */
    private final long baseNumber;

    private final ShardStorage storage;
    private final FilePlaces places = new FilePlaces();
    private final Retention retention;
    private final ShardObjects objects;
    private final MergesAhead merges;
    private @Nullable Staged staged;
    private @Nullable Staged published;
    private long publishedAt;
    private boolean moving;
    private boolean moved;

    Checkpoints(
            NodeContext node,
            ShardId shard,
            long term,
            ShardStorage storage,
            @Nullable Manifest base,
            TrackedCopies trackedCopies,
            BooleanSupplier wanted) {
        this.node = node;
        this.shard = shard;
        this.term = term;
        this.baseNumber = base == null ? 0 : base.id().number();
        this.storage = storage;
        this.retention = new Retention(term, node.cleanupGraceMillis());
        this.objects = new ShardObjects(node, shard, term, retention, wanted);
        this.merges = new MergesAhead(
                node,
                shard,
                storage,
                objects,
                places,
                trackedCopies,
                () -> hasReplicas(node.assignment(shard)),
                wanted);
        if (base == null) return;
        places.inherit(base.files());
        places.keys().filter(key -> !Keys.isPack(key)).forEach(retention::onFound);
    }

    Retention retention() {
        return retention;
    }

    MergesAhead merges() {
        return merges;
    }

    @Nullable
    Staged published() {
        return published;
    }

    /** Whether a manifest is stored that no head is known to name. */
    boolean hasUnpublished() {
        return staged != null;
    }

    /** The size of the files that the unpublished checkpoint adds to the primary term's last. */
    long stagedBytes() {
        if (staged == null || published == null) return 0;
        Set<IndexFile> added = new HashSet<>(staged.manifest().commitPoint().files());
        published.manifest().files().forEach(stored -> added.remove(stored.file()));
        return IndexFile.totalLength(List.copyOf(added));
    }

    /** What the next head should name. */
    @Nullable
    Staged newest() {
        return staged != null ? staged : published;
    }

    /** Stores the commit point's new files at once if they are too large for a pack, where they would delay others. */
    void storeLargeFiles(CommitPoint commitPoint, StuckUpload stuck) {
        if (commitPoint.imported() != null) storeImportedSegments(commitPoint);
        List<IndexFile> fresh = places.unplaced(commitPoint.files());
        if (IndexFile.totalLength(fresh) <= node.fullPackBytes()) return;
        places.add(objects.store(Priority.URGENT, stuck::watch, bundle -> bundle.addFiles(storage, fresh)), node.now());
    }

    /** An import may bring a whole shard. In one object, that would all stay until its last segment is merged away. */
    private void storeImportedSegments(CommitPoint commitPoint) {
        merges.awaitUploadsOf(commitPoint.files());
        for (IndexFile file : places.unplaced(commitPoint.files())) {
            if (node.bucket().isLarge(file.length()))
                places.add(
                        objects.store(Priority.CATCH_UP, bundle -> bundle.addFiles(storage, List.of(file))),
                        node.now());
        }
    }

    /** Adds the commit point's new files and its manifest to a bundle. No head may name it before that is stored. */
    Staged writeInto(Bundle bundle, CommitPoint commitPoint) {
        long sliceStart = bundle.length();
        places.add(bundle.addFiles(storage, places.unplaced(commitPoint.files())), node.now());
        forgetPlacesBeyond(commitPoint);
        CheckpointId id = new CheckpointId(
                term, (published == null ? baseNumber : published.pointer().id().number()) + 1);
        Manifest manifest = new Manifest(
                shard,
                id,
                places.locate(commitPoint.files()),
                commitPoint.readerState(),
                commitPoint.writerState(),
                commitPoint.maxSeqNo(),
                commitPoint.mappingVersion(),
                commitPoint.imported());
        moved = false;
        return new Staged(manifest, bundle.addManifest(manifest, sliceStart), places.usesInheritedPack());
    }

    /** Stores a manifest under the shard, for a shard that has gone quiet and must not pin a pack. A small one's files move with it. */
    void stageAlone(CommitPoint commitPoint, StuckUpload stuck) {
        stage(objects.store(Priority.URGENT, stuck::watch, bundle -> {
            places.move(bundle.addFiles(storage, movingWithManifest()), node.now());
            return writeInto(bundle, commitPoint);
        }));
    }

    /** Heads name a merge as pending until they can name the checkpoint that uses it, or replicas would drop it. */
    void stage(Staged stored) {
        staged = stored;
        merges.forgetSettled(stored.manifest().commitPoint());
        forgetPlacesBeyond(stored.manifest().commitPoint());
    }

    private void forgetPlacesBeyond(CommitPoint commitPoint) {
        places.keepOnly(Stream.concat(
                commitPoint.files().stream(),
                merges.pending().stream().flatMap(List::stream).map(StoredFile::file)));
    }

    void onPublished(String writer) {
        Staged now = Objects.requireNonNull(staged);
        published = now;
        publishedAt = node.now();
        staged = null;
        retention.onPublished(now.pointer().id(), now.keys(), writer, now.inherited(), publishedAt);
    }

    /** Whether a checkpoint is due only so that old objects can go. */
    boolean pinsOldObjects() {
        if (moving || published == null) return false;
        return moved
                || !movingWithManifest().isEmpty()
                || (Keys.isPack(published.pointer().slice().key()) && publishedAt <= tooOldForPack());
    }

    boolean hasFilesToMove() {
        return !dueToMove().isEmpty();
    }

    private List<IndexFile> dueToMove() {
        return moving ? List.of() : places.dueToMove(node.now(), node.cleanupGraceMillis());
    }

    private List<IndexFile> movingWithManifest() {
        List<IndexFile> due = dueToMove();
        return IndexFile.totalLength(due) <= Math.min(MOVED_WITH_MANIFEST_BYTES, node.packBytes() / 8)
                ? due
                : List.of();
    }

    /** Starts to store again, under the shard, the files that have stayed in packs for long. */
    void moveOutOfPacks(PinnedCapture current) {
        List<IndexFile> files = dueToMove();
        if (files.isEmpty()) return;
        moving = true;
        current.retain();
        node.fibers().start(() -> {
            try {
                places.move(objects.store(Priority.MERGE, bundle -> bundle.addFiles(storage, files)), node.now());
                moved = true;
            } catch (CancellationException _) {
                // The primary term has ended.
            } catch (BlobException e) {
                LOG.warn("could not move files of {} out of packs: {}", shard, e.getMessage());
            }
            current.release();
            moving = false;
        });
    }

    /** Stores the manifest again under the shard, with those of its files that are in packs. One pinned pack would keep all later ones. */
    PinnedShard storeOutsidePacks(Manifest manifest, Priority priority) {
        List<IndexFile> packed = manifest.files().stream()
                .filter(stored -> Keys.isPack(stored.key()))
                .map(StoredFile::file)
                .toList();
        return objects.store(priority, bundle -> {
            Map<IndexFile, StoredFile> copies = new HashMap<>();
            bundle.addFiles(storage, packed).forEach(stored -> copies.put(stored.file(), stored));
            Manifest alone = manifest.movedTo(shard, stored -> copies.getOrDefault(stored.file(), stored));
            return PinnedShard.of(alone, bundle.addManifest(alone, bundle.length()));
        });
    }

    /** The shard's objects that no held checkpoint uses and no later one can. */
    List<String> garbage() {
        Set<String> upcoming = new HashSet<>(objects.uploading());
        places.keys().forEach(upcoming::add);
        if (staged != null) upcoming.addAll(staged.keys());
        return retention.garbage(upcoming);
    }

    boolean isUploading(String key) {
        return objects.uploading().contains(key);
    }

    private long tooOldForPack() {
        return node.now() - FilePlaces.GRACES_AT_REST * node.cleanupGraceMillis();
    }

    private static boolean hasReplicas(Layout.@Nullable Assignment assignment) {
        return assignment != null && assignment.goal().replicas() > 0;
    }
}
