package io.sluice.node;

import io.sluice.blob.Bucket;
import io.sluice.blob.StoreHealth;
import io.sluice.cluster.NodeStatus;
import io.sluice.id.ShardId;
import io.sluice.load.NodeLoad;
import io.sluice.load.Passes;
import io.sluice.replication.Replication;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Signal;
import java.io.IOException;
import java.util.List;

/** Keeps this node's status ready for the controller, which asks from threads that must not wait. */
final class StatusCache {
    private static final long UPDATE_EVERY_MILLIS = 200;

    /** With thousands of shards. It is how late the controller may hear that this node cannot reach the store. */
    private static final long LONGEST_GAP_MILLIS = 800;

    private static final long FIGURES_LAST_MILLIS = 3_000;

    /** A takeover changes many shards at once, and one report can carry them all. */
    private static final long MIN_GAP_MILLIS = 5;

    private final Fibers fibers;
    private final Bucket bucket;
    private final Problems problems;
    private final Signal changed;
    private volatile boolean urgent;
    private volatile DiskState disk;
    private volatile NodeStatus current;

    private record DiskState(long freeBytes, long totalBytes, List<ShardId> shards) {
        static DiskState of(ShardDisk disk) throws IOException {
            return new DiskState(disk.freeBytes(), disk.totalBytes(), disk.stored());
        }
    }

    StatusCache(Fibers fibers, Bucket bucket, ShardDisk shardDisk, Problems problems) throws IOException {
        this.problems = problems;
        this.fibers = fibers;
        this.bucket = bucket;
        this.changed = new Signal(fibers);
        this.disk = DiskState.of(shardDisk);
        this.current = new NodeStatus(
                0,
                disk.freeBytes(),
                disk.totalBytes(),
                0,
                0,
                disk.shards(),
                List.of(),
                List.of(),
                NodeLoad.UNKNOWN,
                List.of());
    }

    NodeStatus current() {
        return current;
    }

    void onChange() {
        urgent = true;
        changed.raise();
    }

    /** This touches the disk. */
    void measure(ShardDisk shardDisk) throws IOException {
        disk = DiskState.of(shardDisk);
    }

    /** Whatever the controller must act on is told at once, so this is only how old the figures of many shards may be. */
    private static long gapBetweenLists(int shards) {
        long seldom = Math.min(Passes.USUAL.idleGapMillis(shards, 0), FIGURES_LAST_MILLIS);
        return Passes.USUAL.routineGapMillis(shards, seldom);
    }

    void keepCurrent(Replication replication, LoadWatch load, Runnable tellController) {
        long listsDueAt = 0;
        List<NodeStatus.Problem> ofPrimaries = List.of();
        while (true) {
            changed.await(Math.clamp(
                    Passes.USUAL.routineGapMillis(current.copies().size(), 0) / 3,
                    UPDATE_EVERY_MILLIS,
                    LONGEST_GAP_MILLIS));
            boolean tell = urgent;
            urgent = false;
            DiskState now = disk;
            StoreHealth store = bucket.health();
            boolean lists = tell || fibers.millis() >= listsDueAt;
            List<NodeStatus.CopyStatus> copies = lists ? replication.copies() : current.copies();
            List<NodeStatus.PrimaryStatus> primaries = lists ? replication.primaries() : current.primaries();
            if (lists) {
                listsDueAt = fibers.millis() + gapBetweenLists(copies.size());
                ofPrimaries = problems.ofPrimaries(replication);
            }
            current = new NodeStatus(
                    store.failingMillis(),
                    now.freeBytes(),
                    now.totalBytes(),
                    store.requestsPerSecond(),
                    bucket.budget().share(),
                    now.shards(),
                    copies,
                    primaries,
                    lists ? load.given(copies, primaries) : current.load(),
                    problems.of(replication, ofPrimaries));
            if (!tell) continue;
            tellController.run();
            fibers.sleep(Math.max(MIN_GAP_MILLIS, Passes.USUAL.urgentGapMillis(copies.size())));
        }
    }
}
