package io.sluice.replication.publish;

import io.sluice.blob.Hedging;
import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Signal;
import io.sluice.runtime.Trace;
import io.sluice.shard.CommitPoint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Gathers the commit points that a writer's shards take together, and stores them in shared packs. A shard has one commit point
 * on its way at a time, so its checkpoints stay in order even when a later batch overtakes an earlier one.
 */
final class Packer {
    /** How long shards that are ready wait for one that began to flush with them. After that it joins a later pack. */
    private static final long LINGER_MILLIS = 120;

    /** Shards that are due at one instant begin to flush within about this long. */
    private static final long WAKING_MILLIS = 40;

    /** With this many requests a second to spend, a writer sends packs half full, which arrive some 90 ms sooner. */
    private static final double AMPLE_SHARE = 100;

    private final NodeContext node;
    private final Writer writer;
    private final Requests requests;
    private final RefreshPhases phases;
    private final Signal wake;
    private final Lane quiet = new Lane();
    private final Lane busy = new Lane();

    /** The first pack of each batch that is being uploaded. */
    private final SortedSet<Long> uploading = new TreeSet<>();

    private long nextPack;

    /** Shards that share packs. Busy ones keep to themselves, so that no other waits for their flushes or their bytes. */
    private final class Lane {
        final Map<PrimaryTerm, Long> flushingSince = new LinkedHashMap<>();
        final Map<PrimaryTerm, CommitPoint> ready = new LinkedHashMap<>();
        long readySince;
        int batchesUnderWay;

        long millisUntilBatch() {
            if (ready.isEmpty() || batchesUnderWay >= phases.count()) return Fibers.FOREVER;
            return flushingSince.values().stream()
                    .filter(since -> since <= readySince + WAKING_MILLIS)
                    .mapToLong(since -> since + LINGER_MILLIS - node.now())
                    .max()
                    .orElse(0);
        }
    }

    Packer(NodeContext node, Writer writer, Requests requests, RefreshPhases phases) {
        this.node = node;
        this.writer = writer;
        // Few requests lie between a write and its replicas, and freshness is the sum of their tails.
        this.requests = requests.hedged(new Hedging(0.1));
        this.phases = phases;
        this.wake = new Signal(node.fibers());
    }

    /** Announces a commit point, so that others wait a little for it. */
    void expect(PrimaryTerm primaryTerm) {
        (primaryTerm.isBusy() ? busy : quiet).flushingSince.put(primaryTerm, node.now());
    }

    /** The commit point that was announced will not come. */
    void expectNoMore(PrimaryTerm primaryTerm) {
        quiet.flushingSince.remove(primaryTerm);
        busy.flushingSince.remove(primaryTerm);
    }

    /** The commit point will be stored, and then staged in its primary term. */
    void add(PrimaryTerm primaryTerm, CommitPoint commitPoint) {
        Lane lane = busy.flushingSince.containsKey(primaryTerm) ? busy : quiet;
        lane.flushingSince.remove(primaryTerm);
        if (lane.ready.isEmpty()) lane.readySince = node.now();
        lane.ready.put(primaryTerm, commitPoint);
        wake.raise();
    }

    /** Every checkpoint in an earlier pack has been staged. */
    long firstUnstagedPack() {
        return uploading.isEmpty() ? nextPack : uploading.first();
    }

    boolean isUploading() {
        return !uploading.isEmpty();
    }

    void wake() {
        wake.raise();
    }

    void run() {
        while (writer.running()) {
            Lane next = quiet.millisUntilBatch() <= busy.millisUntilBatch() ? quiet : busy;
            long wait = next.millisUntilBatch();
            if (wait > 0) wake.await(wait);
            else startBatch(next);
        }
    }

    private void startBatch(Lane lane) {
        long firstPack = nextPack;
        long packBytes = node.bucket().budget().share() < AMPLE_SHARE ? node.fullPackBytes() : node.packBytes();
        List<SharedPack> packs = new ArrayList<>();
        // In the order of shards, so that a node that follows only some of them tends to find those together.
        for (PrimaryTerm primaryTerm : writer.primaryTerms()) {
            CommitPoint commitPoint = lane.ready.get(primaryTerm);
            if (commitPoint == null) continue;
            if (packs.isEmpty() || packs.getLast().length() >= packBytes)
                packs.add(new SharedPack(node.fibers(), Keys.pack(writer.id(), nextPack++)));
            packs.getLast().add(primaryTerm, commitPoint);
        }
        lane.ready.clear();
        lane.batchesUnderWay++;
        phases.onPacked(packs.stream().mapToDouble(SharedPack::length).sum() / packBytes, node.now());
        uploading.add(firstPack);
        long sentAt = node.now();
        Trace.PACK_WAIT.tookMillis(sentAt - lane.readySince);
        writer.startFiber(() -> {
            node.fibers()
                    .awaitAll(packs.stream()
                            .map(pack -> node.fibers().run(() -> pack.upload(requests)))
                            .toList());
            Trace.PACK_PUT.tookMillis(node.now() - sentAt);
            packs.forEach(SharedPack::stage);
            uploading.remove(firstPack);
            lane.batchesUnderWay--;
            writer.publisher().wake();
            wake.raise();
        });
    }
}
