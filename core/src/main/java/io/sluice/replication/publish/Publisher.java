package io.sluice.replication.publish;

import io.sluice.blob.Hedging;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.cluster.ChangedShards;
import io.sluice.cluster.Layout;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.Manifest;
import io.sluice.format.Stored;
import io.sluice.id.ShardId;
import io.sluice.replication.message.NodeContext;
import io.sluice.replication.takeover.Seals;
import io.sluice.replication.takeover.WitnessReceipts;
import io.sluice.runtime.Changes;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import io.sluice.runtime.Signal;
import io.sluice.runtime.Trace;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * The one fiber that writes a writer's head. Each round names the checkpoints that have been stored since the last, on
 * the condition that nobody has sealed the head.
 */
final class Publisher {

    private static final long CHORES_EVERY_MILLIS = 500;

    /** A change that is in no hurry waits this long for a refresh to carry it. */
    private static final long PIGGYBACK_MILLIS = 1_500;

    /** A checkpoint can be published before its records' slots are stored. This many are worth a head of their own. */
    private static final long IDLE_SLOTS = 16;

    private final NodeContext node;
    private final Writer writer;
    private final Hints hints;
    private final WitnessReceipts receipts;
    private final Requests headRequests;
    private final Signal wake;
    private final Changes changes;
    private final Map<ShardId, Long> forgottenTerms = new HashMap<>();
    private final List<Head.Forfeit> newForfeits = new ArrayList<>();
    /** Those that the next head has something new to say of. It takes all other entries from the last. */
    private final SortedMap<ShardId, PrimaryTerm> withNews = new TreeMap<>();

    private Stored<Head> head;
    private byte[] storedBytes;
    private long headAt;
    private long counterAsked;
    private long packsPublished;
    private long reviewsAllAt;
    private Layout reviewedLayout = Layout.NONE;

    Publisher(
            NodeContext node,
            Writer writer,
            Hints hints,
            WitnessReceipts receipts,
            Requests requests,
            Stored<Head> created) {
        this.node = node;
        this.writer = writer;
        this.hints = hints;
        this.receipts = receipts;
        this.headRequests = requests.hedged(new Hedging(0.1));
        this.wake = new Signal(node.fibers());
        this.changes = new Changes(node.fibers());
        this.head = created;
        this.storedBytes = created.value().encode();
    }

    /** The last head that is known to be stored. */
    Head head() {
        return head.value();
    }

    byte[] storedBytes() {
        return storedBytes;
    }

    /** Packs from this number on may be named by a head that is still to come. */
    long packsPublished() {
        return packsPublished;
    }

    /** Returns once the primary term's next checkpoint is published. */
    void awaitNextCheckpoint(PrimaryTerm primaryTerm) {
        Checkpoints.Staged before = primaryTerm.checkpoints().published();
        if (primaryTerm.checkpoints().hasUnpublished()) wake.raise();
        BooleanSupplier done =
                () -> !Objects.equals(before, primaryTerm.checkpoints().published());
        changes.await(() -> !writer.running() || primaryTerm.hasLostSnapshot() || done.getAsBoolean(), Fibers.FOREVER);
        if (!done.getAsBoolean()) primaryTerm.checkRunning();
    }

    /** Returns once a head has it, or the writer has ended. */
    void forfeit(Head.Forfeit forfeit) {
        newForfeits.add(forfeit);
        wake.raise();
        changes.await(() -> !writer.running() || head().forfeits().contains(forfeit), Fibers.FOREVER);
    }

    /** Drops a released entry or a forfeit from the next head. If the shard has come back since, its new entry stays. */
    void forget(ShardId shard, long term) {
        forgottenTerms.merge(shard, term, Math::max);
    }

    /** Has a head written even if nothing has changed, and returns the counter that it will reach. */
    long askForHead() {
        counterAsked = head().counter() + 1;
        wake.raise();
        return counterAsked;
    }

    void wake() {
        wake.raise();
        changes.announce();
    }

    void run() {
        try {
            while (writer.running()) {
                review();
                if (headIsDue()) {
                    publishRound();
                    continue;
                }
                long gap = node.passes().urgentGapMillis(writer.shardCount()) / 16;
                if (gap > 0) node.fibers().sleep(gap);
                wake.await(node.passes().routineGapMillis(writer.shardCount(), CHORES_EVERY_MILLIS));
            }
        } catch (CancellationException _) {
            // The writer ended while a request was being retried.
        }
        new Seals(node.fibers(), node.bucket().requests(Priority.URGENT, () -> true)).mendHead(head());
    }

    /** Has every shard reviewed before the next head. */
    void reviewSoon() {
        reviewsAllAt = node.now();
        wake();
    }

    private void review() {
        Layout layout = node.cluster().layout();
        boolean all = node.now() >= reviewsAllAt || !layout.nodes().equals(reviewedLayout.nodes());
        Set<ShardId> moved = all ? Set.of() : Set.copyOf(ChangedShards.between(reviewedLayout, layout));
        withNews.values().removeIf(primaryTerm -> !primaryTerm.equals(writer.primaryTerm(primaryTerm.shard())));
        for (PrimaryTerm primaryTerm : writer.primaryTerms()) {
            if (!all && !primaryTerm.awaitsHead() && (moved.isEmpty() || !moved.contains(primaryTerm.shard())))
                continue;
            primaryTerm.review();
            if (primaryTerm.hasNews()) withNews.put(primaryTerm.shard(), primaryTerm);
        }
        reviewedLayout = layout;
        if (all) reviewsAllAt = node.now() + 2 * node.passes().routineGapMillis(writer.shardCount(), 0);
    }

    private boolean headIsDue() {
        if (!newForfeits.isEmpty() || head().counter() < counterAsked || receipts.needHead()) return true;
        long sinceHead = node.now() - headAt;
        boolean mayWait = sinceHead < PIGGYBACK_MILLIS;
        if (withNews.values().stream().anyMatch(primaryTerm -> primaryTerm.needsHead(mayWait))) return true;
        long slotsFreed = logStart() - head().logStart();
        if (slotsFreed > 0 && writer.log().isLong()) return true;
        return !mayWait
                && (!forgottenTerms.isEmpty()
                        || slotsFreed >= (sinceHead > node.cleanupGraceMillis() ? 1 : IDLE_SLOTS));
    }

    private void publishRound() {
        Map<PrimaryTerm, Head.Entry> proposed = new LinkedHashMap<>();
        List<Manifest> manifests = new ArrayList<>();
        for (PrimaryTerm primaryTerm : withNews.values()) {
            proposed.put(primaryTerm, primaryTerm.proposeEntry());
            manifests.add(
                    Objects.requireNonNull(primaryTerm.checkpoints().newest()).manifest());
        }
        withNews.clear();
        List<Head.Entry> entries = entriesWith(proposed.values());
        List<Head.Forfeit> forfeits = takeForfeits();
        List<Head.Unarchived> unarchived = unarchived();
        forgottenTerms.clear();
        Head next =
                head().next(logStart(), entries, forfeits).keeping(unarchived).testifying(receipts.propose());
        long packsNamed = writer.packer().firstUnstagedPack();
        Head changed = next.only(List.copyOf(proposed.values()));
        if (proposed.keySet().stream()
                .anyMatch(primaryTerm -> primaryTerm.checkpoints().hasUnpublished()))
            hints.announcePacks(changed, proposed.keySet());
        byte[] bytes = node.passes().areMany(entries.size()) ? node.fibers().call(next::encode) : next.encode();
        Moment sentAt = Moment.now(node.fibers());
        if (!(headRequests.write(Keys.head(writer.id()), bytes, head.unchanged())
                instanceof Requests.Outcome.Won won)) {
            writer.onSealed("head");
            return;
        }
        head = new Stored<>(next, won.etag());
        storedBytes = bytes;
        headAt = node.now();
        Trace.HEAD_PUT.tookMillis(sentAt.ageMillis());
        receipts.onHeadStored();
        writer.log().onStartPublished(next.logStart());
        packsPublished = packsNamed;
        proposed.forEach(PrimaryTerm::onPublished);
        hints.announceHead(next, changed, proposed.keySet(), manifests, sentAt);
        changes.announce();
    }

    private List<Head.Entry> entriesWith(Collection<Head.Entry> fresh) {
        Set<ShardId> replaced = fresh.stream().map(Head.Entry::shard).collect(Collectors.toSet());
        List<Head.Entry> entries = new ArrayList<>(head().entries());
        entries.removeIf(
                old -> replaced.contains(old.shard()) || old.term() <= forgottenTerms.getOrDefault(old.shard(), 0L));
        entries.addAll(fresh);
        return entries;
    }

    /** What a term has left stays until a successor has settled. */
    private List<Head.Unarchived> unarchived() {
        List<Head.Unarchived> all = new ArrayList<>();
        for (Head.Unarchived old : head().unarchived()) {
            PrimaryTerm primaryTerm = writer.primaryTerm(old.shard());
            if ((primaryTerm == null || primaryTerm.term() != old.term())
                    && old.term() > forgottenTerms.getOrDefault(old.shard(), 0L)) all.add(old);
        }
        for (PrimaryTerm primaryTerm : writer.primaryTerms()) {
            Head.Unarchived own = primaryTerm.history().unarchived();
            if (own != null) all.add(own);
        }
        return List.copyOf(all);
    }

    /** One without a log serves only until the owner record moves on, so a shard that fails again and again leaves one. */
    private List<Head.Forfeit> takeForfeits() {
        List<Head.Forfeit> forfeits = new ArrayList<>(head().forfeits());
        forfeits.removeIf(old -> old.term() <= forgottenTerms.getOrDefault(old.shard(), 0L)
                || (old.log() == null
                        && newForfeits.stream().anyMatch(later -> later.shard().equals(old.shard()))));
        forfeits.addAll(newForfeits);
        newForfeits.clear();
        return List.copyOf(forfeits);
    }

    /**
     * A checkpoint may hold records that the log does not have yet; it is as durable as they would be. But the start
     * never passes the confirmed slots, so that a takeover finds every later slot that can be confirmed.
     */
    private long logStart() {
        long confirmed = writer.log().confirmedSlots();
        return writer.primaryTerms().stream()
                .mapToLong(PrimaryTerm::firstSlotNeeded)
                .reduce(confirmed, Math::min);
    }
}
