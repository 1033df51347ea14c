package io.sluice.replication.publish;

import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.MergeReceipt;
import io.sluice.format.StoredFile;
import io.sluice.id.ShardId;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Changes;
import io.sluice.runtime.Fibers;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.IndexFile;
import io.sluice.shard.ShardStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds a shard's large merges back until its replicas have them, while refreshes go on with the old segments. */
final class MergesAhead {

    private static final Logger LOG = LoggerFactory.getLogger(MergesAhead.class);
    private static final long POLL_MILLIS = 250;

    /** Where a merge stands in the order of captures, which alone says whether a snapshot can still come to use it. */
    private enum Stage {
        RUNNING,
        ENDED,
        BEFORE_CAPTURE
    }

    private static final class Merge {
        final List<StoredFile> files;
        Stage stage = Stage.RUNNING;

        Merge(List<StoredFile> files) {
            this.files = files;
        }
    }

    private final NodeContext node;
    private final ShardId shard;
    private final ShardStorage storage;
    private final ShardObjects objects;
    private final FilePlaces places;
    private final TrackedCopies trackedCopies;
    private final BooleanSupplier hasReplicas;
    private final BooleanSupplier wanted;
    private final List<Merge> pending = new ArrayList<>();
    private final List<List<IndexFile>> uploading = new ArrayList<>();
    private final Changes uploads;
    private final RegionWait regionWait;
    private int inFlight;

    MergesAhead(
            NodeContext node,
            ShardId shard,
            ShardStorage storage,
            ShardObjects objects,
            FilePlaces places,
            TrackedCopies trackedCopies,
            BooleanSupplier hasReplicas,
            BooleanSupplier wanted) {
        this.hasReplicas = hasReplicas;
        this.node = node;
        this.storage = storage;
        this.objects = objects;
        this.places = places;
        this.trackedCopies = trackedCopies;
        this.wanted = wanted;
        this.shard = shard;
        this.uploads = new Changes(node.fibers());
        this.regionWait = new RegionWait(node, wanted);
    }

    /** A small merge rides in a pack, where it costs no request of its own. Any thread may call it. */
    boolean isSmall(List<IndexFile> segment) {
        return IndexFile.totalLength(segment) <= node.packBytes();
    }

    /** Returns when the segment may enter a snapshot. */
    void admit(List<IndexFile> segment) {
        inFlight++;
        try {
            Priority priority = node.bucket().mergePriority(IndexFile.totalLength(segment));
            while (true) {
                Merge merge = upload(segment, priority);
                places.add(merge.files, node.now());
                pending.add(merge);
                String key = merge.files.getFirst().key();
                long pendingSince = node.now();
                if (awaitReplicas(merge, IndexFile.totalLength(segment), priority)) {
                    if (node.host().isFollowed(shard)) {
                        regionWait.await(key, IndexFile.totalLength(segment), pendingSince);
                        objects.onFound(MergeReceipt.keyFor(key));
                    }
                    return;
                }
                LOG.warn("{} is found damaged, so it is stored again", key);
                pending.remove(merge);
            }
        } finally {
            inFlight--;
        }
    }

    private Merge upload(List<IndexFile> segment, Priority priority) {
        uploading.add(segment);
        try {
            return new Merge(objects.store(priority, bundle -> bundle.addFiles(storage, segment)));
        } finally {
            uploading.remove(segment);
            uploads.announce();
        }
    }

    /** An importer's leader may use a merge before it is admitted here. Its files are then not stored twice. */
    void awaitUploadsOf(List<IndexFile> files) {
        uploads.await(
                () -> uploading.stream().noneMatch(segment -> files.contains(segment.getFirst())), Fibers.FOREVER);
    }

    /** The segment is in the index by now, or never will be, as when all its documents were deleted meanwhile. */
    void onEnded(List<IndexFile> segment) {
        for (Merge merge : pending) {
            if (segment.contains(merge.files.getFirst().file())) merge.stage = Stage.ENDED;
        }
    }

    /** Whether only a capture can tell what became of a merge. */
    boolean awaitsCapture() {
        return pending.stream().anyMatch(merge -> merge.stage == Stage.ENDED);
    }

    void onCaptureBegins() {
        for (Merge merge : pending) {
            if (merge.stage == Stage.ENDED) merge.stage = Stage.BEFORE_CAPTURE;
        }
    }

    /** Stops naming the merges that the latest capture uses, or would have if they had come to anything. */
    void forgetSettled(CommitPoint latest) {
        pending.removeIf(merge -> merge.stage == Stage.BEFORE_CAPTURE
                || latest.files().contains(merge.files.getFirst().file()));
    }

    List<List<StoredFile>> pending() {
        return pending.stream().map(merge -> merge.files).toList();
    }

    int inFlight() {
        return inFlight;
    }

    /** Returns whether the merge may go ahead, and false if it must be stored again. */
    private boolean awaitReplicas(Merge merge, long bytes, Priority priority) {
        StoredFile first = merge.files.getFirst();
        MergeWait wait = new MergeWait(bytes, node.bucket().isLarge(bytes), node.now());
        while (wanted.getAsBoolean()) {
            if (!pending.contains(merge)) return true;
            MergeWait.Verdict verdict = judge(merge, wait);
            if (verdict == MergeWait.Verdict.WAIT) {
                node.fibers().sleep(POLL_MILLIS);
                continue;
            }
            if (verdict == MergeWait.Verdict.ADMIT) return true;
            if (verdict == MergeWait.Verdict.STORE_AGAIN) return false;
            try {
                if (verdict == MergeWait.Verdict.PROBE) {
                    if (!ReadBack.exists(reads(merge, wait, Priority.MERGE), first)) return false;
                    wait.onProbed();
                } else {
                    Requests requests = reads(merge, wait, priority);
                    if (!merge.files.stream().allMatch(file -> ReadBack.matches(requests, file))) return false;
                    wait.onReadBack();
                }
            } catch (CancellationException _) {
                // The replicas have made the read needless, or the term has ended.
            }
        }
        throw new CancellationException("the primary's term has ended");
    }

    private MergeWait.Verdict judge(Merge merge, MergeWait wait) {
        String key = merge.files.getFirst().key();
        return wait.judge(
                trackedCopies.replicasFor(key, node.name(), node.now()), hasReplicas.getAsBoolean(), node.now());
    }

    /** They are tried for as long as the merge needs them, and the wait hears of their failures. */
    private Requests reads(Merge merge, MergeWait wait, Priority priority) {
        return node.bucket()
                .requests(priority, () -> wanted.getAsBoolean() && judge(merge, wait) != MergeWait.Verdict.ADMIT)
                .givingUp((_, _) -> {
                    wait.onStoreFailed(node.now());
                    return false;
                });
    }
}
