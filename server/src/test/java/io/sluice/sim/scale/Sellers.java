package io.sluice.sim.scale;

import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** Writes to every shard, and times each write from its acknowledgment until every healthy replica shows it. */
final class Sellers {
    private record Acknowledged(long seqNo, long at) {}

    private final Site site;
    private final Placed cluster;
    private final Map<ShardId, Deque<Acknowledged>> unseen = new HashMap<>();
    private final Map<ShardId, Long> acknowledgedAt = new HashMap<>();
    private boolean writing;

    Sellers(Site site, Placed cluster) {
        this.site = site;
        this.cluster = cluster;
        cluster.onServe(this::noteVisible);
        for (ShardId shard : site.shape().shardIds()) {
            unseen.put(shard, new ArrayDeque<>());
            writeFromNowOn(shard);
        }
    }

    void setWriting(boolean on) {
        writing = on;
        acknowledgedAt.clear();
    }

    boolean isWriting() {
        return writing;
    }

    boolean allWritesAreVisible() {
        return unseen.values().stream().allMatch(Deque::isEmpty);
    }

    private void writeFromNowOn(ShardId shard) {
        long gap = site.world().random().nextLong(1, 2 * site.shape().writeEveryMillis());
        site.world().after(gap, () -> {
            SizedPrimary primary = writing ? cluster.primaryOf(shard) : null;
            if (primary != null)
                write(shard, primary, Math.round((double) gap * site.shape().shardBytesPerMilli()));
            writeFromNowOn(shard);
        });
    }

    private void write(ShardId shard, SizedPrimary primary, long bytes) {
        try {
            primary.write(bytes).thenAccept(seqNo -> onAcknowledged(shard, seqNo));
        } catch (SluiceException refused) {
            site.figures().onRefusedWrite();
        }
    }

    private void onAcknowledged(ShardId shard, long seqNo) {
        long now = site.world().now();
        Long before = acknowledgedAt.put(shard, now);
        if (before != null) site.figures().onWriteGap(now - before);
        unseen.get(shard).add(new Acknowledged(seqNo, now));
        if (unseen.get(shard).size() == 1) noteVisible(shard);
    }

    private void noteVisible(ShardId shard) {
        long visible = cluster.healthyReplicas(shard).stream()
                .mapToLong(SizedStorage::servedSeqNo)
                .min()
                .orElse(-1);
        Deque<Acknowledged> writes = unseen.get(shard);
        while (!writes.isEmpty() && writes.element().seqNo() <= visible)
            site.figures().onVisible(site.world().now() - writes.remove().at());
    }
}
