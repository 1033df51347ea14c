package io.sluice.replication.publish;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Deletions;
import io.sluice.blob.PeriodicSteps;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.id.ShardId;
import io.sluice.replication.cleanup.UploadNotes;
import io.sluice.replication.message.NodeContext;
import io.sluice.replication.takeover.TermExpiry;
import io.sluice.snapshot.Borrowed;
import io.sluice.snapshot.Pins;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Deletes what a running writer no longer needs: log slots, packs, and its shards' own objects. Every limit comes from
 * a head that is known to be stored, so a deposed writer that goes on cleaning deletes nothing that its successor
 * uses. Listings only suggest candidates. A step that the store refuses holds up no other.
 */
final class WriterCleanup {
    /** Orphans are rare, and looking for them costs a request per shard. */
    private static final int ROUNDS_PER_SWEEP = 10;

    /** So an idle writer's requests stop growing at 200 shards. With more, each is swept less often. */
    private static final int MOST_SWEPT_IN_A_ROUND = 20;

    /** A shard that was released or forfeited, and whose copies may still use this writer's packs. */
    private record Released(ShardId shard, long term, long oldestPack) {}

    private final NodeContext node;
    private final Writer writer;
    private final Requests requests;
    private final List<Released> released = new ArrayList<>();
    private final Map<PrimaryTerm, Long> sweptInRound = new HashMap<>();
    private final Pins pins;
    private final PeriodicSteps<String> steps;
    private final PeriodicSteps<String> items;
    private final Deletions deletions;
    private long round;

    /** How many log slots and packs, together, are known to be deleted or pinned. */
    private long deletedSlotsAndPacks;

    WriterCleanup(NodeContext node, Writer writer) {
        this.node = node;
        this.writer = writer;
        this.requests = node.bucket().requests(Priority.CLEANUP, writer::running);
        this.pins = new Pins(node.fibers(), requests, node.host(), node.cleanupGraceMillis(), node.memory());
        long sweepMillis = ROUNDS_PER_SWEEP * node.cleanupGraceMillis() / 2;
        this.steps = requests.steps(node.cleanupGraceMillis() / 2, node.cleanupGraceMillis());
        this.items = requests.steps(PeriodicSteps.SHORT_MILLIS, sweepMillis);
        this.deletions = requests.deletions();
    }

    void onReleased(ShardId shard, long term, long oldestPack) {
        // The end of this term will cover those before it, which need no entry of their own unless they hold packs.
        released.removeIf(past -> past.shard().equals(shard) && past.oldestPack() == Retention.NO_PACK);
        released.add(new Released(shard, term, oldestPack));
    }

    void run() {
        while (writer.running()) {
            node.fibers().sleep(node.cleanupGraceMillis() / 2);
            round++;
            steps.run("released shards", this::forgetReleased);
            steps.run("orphans", this::sweep);
            steps.run("log slots and packs", this::deleteSlotsAndPacks);
            steps.run("shards' objects", this::deleteObjects);
        }
    }

    /** The log slots and packs that nothing needs and that are not yet deleted, and whatever the store refuses to delete. */
    long backlog() {
        return Math.max(0, writer.publisher().head().firstSlotKept() + oldestPack() - deletedSlotsAndPacks)
                + deletions.waiting();
    }

    private void forgetReleased() {
        TermExpiry termExpiry = new TermExpiry(requests);
        for (Released past : List.copyOf(released)) {
            items.run(Keys.owner(past.shard()), () -> {
                if (!termExpiry.isOver(past.shard(), past.term())) return;
                released.remove(past);
                writer.publisher().forget(past.shard(), past.term());
            });
        }
    }

    /** Finds objects and uploads that earlier terms, or requests that landed late, left under the shards. */
    private void sweep() {
        sweptInRound.keySet().retainAll(writer.primaryTerms());
        List<PrimaryTerm> due = writer.primaryTerms().stream()
                .filter(primaryTerm -> primaryTerm.checkpoints().retention().pastEarlierTerms())
                .filter(primaryTerm ->
                        round - sweptInRound.getOrDefault(primaryTerm, round - ROUNDS_PER_SWEEP) >= ROUNDS_PER_SWEEP)
                .sorted(Comparator.comparingLong(primaryTerm -> sweptInRound.getOrDefault(primaryTerm, 0L)))
                .limit(
                        node.passes().areMany(writer.shardCount())
                                ? node.passes().shardsWorth(MOST_SWEPT_IN_A_ROUND)
                                : Long.MAX_VALUE)
                .toList();
        if (due.isEmpty()) return;
        for (PrimaryTerm primaryTerm : due) {
            sweptInRound.put(primaryTerm, round);
            items.run(Keys.shard(primaryTerm.shard()), () -> sweep(primaryTerm));
        }
        steps.run("unfinished uploads", () -> abortUploads(due));
    }

    private void sweep(PrimaryTerm primaryTerm) {
        List<String> keys = new ArrayList<>(requests.list(Keys.shard(primaryTerm.shard())));
        if (keys.stream().anyMatch(key -> Keys.parseHistoryKey(key) != null)) {
            primaryTerm.history().onListed();
            keys.addAll(requests.list(Keys.chapters(primaryTerm.shard())));
        }
        keys.stream()
                .filter(key -> mayJudge(primaryTerm, key))
                .forEach(primaryTerm.checkpoints().retention()::onFound);
        // A restored shard never deletes what it borrowed. It only says what it is done with.
        if (keys.contains(Keys.borrowed(primaryTerm.shard()))
                && !primaryTerm.history().lacksStart())
            Borrowed.keepOnly(requests, primaryTerm.shard(), primaryTerm.inUse());
    }

    private void abortUploads(List<PrimaryTerm> primaryTerms) {
        for (BlobStore.Upload upload : requests.unfinishedUploads()) {
            if (primaryTerms.stream()
                    .anyMatch(primaryTerm -> mayJudge(primaryTerm, upload.key())
                            && !primaryTerm.checkpoints().isUploading(upload.key())))
                items.run(upload.id(), () -> requests.abort(upload));
        }
    }

    /** An object of a later term belongs to a successor that this writer may not have heard of. */
    private static boolean mayJudge(PrimaryTerm primaryTerm, String key) {
        Keys.SegmentKey segment = Keys.parseSegmentKey(key);
        return segment != null && segment.shard().equals(primaryTerm.shard()) && segment.term() <= primaryTerm.term();
    }

    private void deleteSlotsAndPacks() {
        List<String> listed = requests.list(Keys.writer(writer.id()));
        long logStart = writer.publisher().head().firstSlotKept();
        long oldestPack = oldestPack();
        List<String> garbage = new ArrayList<>();
        for (String key : listed) {
            Keys.WriterKey parsed = Keys.parseWriterKey(key);
            if (parsed == null) continue;
            long firstKept = switch (parsed.kind()) {
                case LOG -> logStart;
                case PACK -> oldestPack;
                case HEAD -> 0;
            };
            if (parsed.number() < firstKept) garbage.add(key);
        }
        deletions.delete(pins.unpinned(garbage));
        deletedSlotsAndPacks = logStart + oldestPack;
    }

    private void deleteObjects() {
        List<PrimaryTerm> primaryTerms = writer.primaryTerms();
        List<String> objects = pins.unpinned(primaryTerms.stream()
                .flatMap(primaryTerm -> primaryTerm.garbage().stream().filter(key -> mayJudge(primaryTerm, key)))
                .toList());
        primaryTerms.forEach(
                primaryTerm -> primaryTerm.checkpoints().retention().onDeleted(objects));
        new UploadNotes(requests, items, deletions).deleteWithTheirUploads(objects);
    }

    private long oldestPack() {
        return LongStream.concat(
                        writer.primaryTerms().stream()
                                .mapToLong(primaryTerm ->
                                        primaryTerm.checkpoints().retention().oldestPack()),
                        released.stream().mapToLong(Released::oldestPack))
                .reduce(writer.publisher().packsPublished(), Math::min);
    }
}
