package io.sluice.replication.publish;

import io.sluice.blob.Priority;
import io.sluice.format.StoredFile;
import io.sluice.replication.message.NodeContext;
import io.sluice.shard.IndexFile;
import io.sluice.shard.ShardStorage;
import io.sluice.shard.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/** Holds a shard's large merges back until its replicas have them, while refreshes go on with the old segments. */
final class MergesAhead {

    private static final long POLL_MILLIS = 250;
    private static final long STRAGGLER_MILLIS = 60_000;
    private static final long LONGEST_WAIT_MILLIS = 30 * 60_000;

    /** An admitted merge whose documents were all deleted meanwhile never appears in a snapshot. */
    private static final long UNUSED_MILLIS = 30_000;

    private static final long NOT_ADMITTED = Long.MAX_VALUE / 2;

    private static final class Merge {
        final List<StoredFile> files;
        long admittedAt = NOT_ADMITTED;

        Merge(List<StoredFile> files) {
            this.files = files;
        }
    }

    private final NodeContext node;
    private final ShardStorage storage;
    private final ShardObjects objects;
    private final FilePlaces places;
    private final Roster roster;
    private final BooleanSupplier wanted;
    private final List<Merge> pending = new ArrayList<>();
    private int inFlight;

    MergesAhead(
            NodeContext node,
            ShardStorage storage,
            ShardObjects objects,
            FilePlaces places,
            Roster roster,
            BooleanSupplier wanted) {
        this.node = node;
        this.storage = storage;
        this.objects = objects;
        this.places = places;
        this.roster = roster;
        this.wanted = wanted;
    }

    /** A small merge rides in a pack, where it costs no request of its own. Any thread may call it. */
    boolean isSmall(List<IndexFile> segment) {
        return IndexFile.totalLength(segment) <= node.packBytes();
    }

    /** Returns when the segment may enter a snapshot. */
    void admit(List<IndexFile> segment) {
        inFlight++;
        try {
            Set<String> healthyAtStart = roster.healthyReplicas(node.name(), node.now());
            Priority priority = node.bucket().mergePriority(IndexFile.totalLength(segment));
            Merge merge = new Merge(objects.store(priority, bundle -> bundle.addFiles(storage, segment)));
            places.add(merge.files, node.now());
            pending.add(merge);
            awaitReplicas(merge.files.getFirst().key(), healthyAtStart);
            merge.admittedAt = node.now();
        } finally {
            inFlight--;
        }
    }

    /** Stops naming the merges that this snapshot uses, or that were admitted long ago and never came. */
    void forgetUsed(Snapshot snapshot) {
        pending.removeIf(merge -> node.now() - merge.admittedAt > UNUSED_MILLIS
                || snapshot.files().contains(merge.files.getFirst().file()));
    }

    List<List<StoredFile>> pending() {
        return pending.stream().map(merge -> merge.files).toList();
    }

    int inFlight() {
        return inFlight;
    }

    /**
     * Waiting costs only a few more segments, while a replica that is left behind stalls, so it waits generously. A
     * replica that stops serving meanwhile is still waited for, or a short outage of the store would release the merge
     * to no replica at all, and none could serve until it had fetched it.
     */
    private void awaitReplicas(String key, Set<String> healthyAtStart) {
        Set<String> onceHealthy = new TreeSet<>(healthyAtStart);
        long start = node.now();
        long deadline = start + LONGEST_WAIT_MILLIS;
        while (wanted.getAsBoolean() && node.now() < deadline) {
            onceHealthy.addAll(roster.healthyReplicas(node.name(), node.now()));
            List<String> awaited = onceHealthy.stream().filter(roster::isListed).toList();
            long ready = awaited.stream()
                    .filter(replica -> roster.hasMerge(replica, key))
                    .count();
            if (ready == awaited.size()) return;
            if (ready > 0) deadline = Math.min(deadline, node.now() + (node.now() - start) + STRAGGLER_MILLIS);
            node.fibers().sleep(POLL_MILLIS);
        }
    }
}
