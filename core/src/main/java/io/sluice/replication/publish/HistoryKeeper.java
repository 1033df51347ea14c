package io.sluice.replication.publish;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobException;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.Manifest;
import io.sluice.format.Owner;
import io.sluice.format.Stored;
import io.sluice.history.Chronicle;
import io.sluice.history.HistoryEntry;
import io.sluice.history.HistoryEntry.Unread;
import io.sluice.history.HistoryEntry.Waypoint;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Changes;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Signal;
import io.sluice.shard.Annalist;
import io.sluice.shard.DeposedException;
import io.sluice.snapshot.PinnedShard;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one tenure's history while its index has a retention, and otherwise makes no request. What it keeps from cleanup comes from a
 * history that is known to be stored, so a deposed primary lets go of nothing that its successor lists. For fibers only.
 */
final class HistoryKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryKeeper.class);

    /** These two bound what a rewind replays. Each waypoint costs a copy of the files in packs, and keeps what merges replace. */
    private static final int GRACES_PER_WAYPOINT = 10;

    private static final int FULL_LOGS_PER_WAYPOINT = 4;
    private static final long RETRY_MILLIS = 250;

    private final NodeContext node;
    private final Writer writer;
    private final Tenure tenure;
    private final ShardId shard;
    private final long term;
    private final Requests urgent;
    private final Requests queued;
    private final HistoryObject stored;
    private final RecentRecords recent;
    private final ChapterWriter chapters;
    private final Signal wake;
    private final Changes changes;

    /** The objects that the next history will name. */
    private final Set<String> upcoming = new HashSet<>();

    private @Nullable CompletableFuture<Void> opening;
    private Annalist.@Nullable Keeping lastKeeping;
    private boolean hasFiber;
    private boolean begun;
    private boolean choosingWaypoint;
    private boolean sweptOldHistory;
    private long asked;
    private long answered;
    private long clockReadAt;
    private long clockOffset;
    private long chapterAt;
    private long waypointAt;
    private long bytesAtWaypoint;
    private CheckpointId lastWaypoint = CheckpointId.NONE;

    HistoryKeeper(NodeContext node, Writer writer, Tenure tenure, ShardId shard, long term) {
        this.node = node;
        this.writer = writer;
        this.tenure = tenure;
        this.shard = shard;
        this.term = term;
        this.urgent = node.bucket()
                .requests(
                        Priority.URGENT, () -> tenure.running() && !node.host().isDeleted(shard))
                .givingUp((_, _) -> node.bucket().health().failsAlone(Keys.history(shard)));
        this.queued = node.bucket().requests(Priority.CATCH_UP, tenure::running);
        this.wake = new Signal(node.fibers());
        this.changes = new Changes(node.fibers());
        this.stored = new HistoryObject(node.fibers(), shard, term);
        this.recent = new RecentRecords(node, writer.log(), shard, term, writer.unarchivedBytes(), wake::raise);
        this.chapters = new ChapterWriter(node, queued, shard, term, this::onStoring);
    }

    RecentRecords recent() {
        return recent;
    }

    /** Starts to enter the term into the history, beside the replay. This node knows the definition of the base by now. */
    void open(Owner.Base base) {
        if (keeping() != null) opening = node.fibers().run(() -> stored.update(urgent, old -> continued(old, base)));
    }

    private Chronicle continued(Chronicle old, Owner.Base base) {
        long baseTerm = base.checkpoint() == null ? 0 : base.checkpoint().id().term();
        Chronicle next = old.inTerm(term, writer.id(), baseTerm);
        if (!old.reaches(baseTerm)) return next.with(List.of());
        // A term that has published nothing has taken no writes.
        if (old.term() != baseTerm) return next;
        Owner.LogRange listed = Stored.head(urgent, old.writer()).value().unarchived(shard, baseTerm);
        Owner.LogRange log = listed == null ? base.log() : listed.joining(base.log());
        if (log == null || old.nextSlot() >= log.to()) return next;
        return next.plus(List.of(new Unread(baseTerm, log.startingAt(Math.max(log.from(), old.nextSlot())))));
    }

    /** It comes before the term's first head. */
    void awaitOpen() {
        if (opening == null) return;
        node.fibers().await(opening);
        stored.known().keys().forEach(tenure.checkpoints().retention()::onFound);
    }

    /** It comes between the term's first checkpoint and its first write, since the log may not lead up to that checkpoint. */
    void onFirstCheckpoint(Manifest first) {
        if (opening == null) return;
        recent.start();
        Waypoint point = waypointOf(first, Priority.URGENT, true);
        store(urgent, history -> history.plus(List.of(point)));

        begun = true;
        startFiber();
    }

    /** The last head of a term that is released must name all the slots with its records. */
    void awaitLastRecord() {
        if (!recent.stored().isDone()) node.fibers().await(recent.stored());
    }

    /** Follows the index's setting. */
    void review() {
        if (!hasFiber && keeping() != null) startFiber();
        else if (hasFiber && keeping() == null) wake.raise();
    }

    /** A listing has shown a history, which may be left from before the retention was taken away. */
    void onListed() {
        if (!sweptOldHistory && !hasFiber && tenure.isActive()) startFiber();
    }

    private void startFiber() {
        hasFiber = true;
        sweptOldHistory = true;
        readClock();
        node.fibers().start(() -> {
            try {
                while (tenure.running() && tend()) if (asked == answered) wake.await(node.cleanupGraceMillis() / 4);
                hasFiber = false;
            } catch (CancellationException | DeposedException e) {
                // It goes on holding the log, which only the successor can now release.
                LOG.debug("{} keeps no more history in term {}: {}", shard, term, e.getMessage());
            }
            changes.announce();
        });
    }

    /** Says whether there is still a history to keep. */
    private boolean tend() {
        while (true) {
            try {
                Annalist.Keeping keeping = keeping();
                if (keeping == null) clear();
                else if (begun) extend(keeping.retentionMillis());
                else begin(keeping);
                return keeping != null;
            } catch (BlobException | CorruptDataException e) {
                LOG.warn("could not keep the history of {}: {}", shard, e.getMessage());
                node.fibers().sleep(4 * RETRY_MILLIS);
                if (!tenure.running()) return false;
            }
        }
    }

    /** The records are kept until the empty history is stored. Otherwise a successor could go on with one that lacks some. */
    private void clear() {
        if (node.host().isDeleted(shard)) throw new CancellationException("its index is deleted");
        store(
                queued,
                old -> old.entries().isEmpty()
                        ? old
                        : old.inTerm(term, writer.id(), term).with(List.of()));
        begun = false;
        recent.letGo();
    }

    /** A successor may know no later definition than its base's, so the first waypoint must have the one with the retention. */
    private void begin(Annalist.Keeping keeping) {
        recent.start();
        long firstSlot = writer.log().confirmedSlots();
        Waypoint point = nextWaypoint(keeping.mapping().version());
        store(
                queued,
                old -> old.inTerm(term, writer.id(), term).with(List.of(point)).upToSlot(firstSlot));
        begun = true;
    }

    private void extend(long retentionMillis) {
        long round = asked;
        if (round > answered) node.fibers().await(writer.log().confirm());
        while (firstUnread().isPresent()) copyEarlier(firstUnread().orElseThrow());
        if (node.now() - clockReadAt >= GRACES_PER_WAYPOINT * node.cleanupGraceMillis()) expire(retentionMillis);
        boolean waypointDue = chapters.plainBytes() - bytesAtWaypoint >= FULL_LOGS_PER_WAYPOINT * node.logBytes()
                || (node.now() - waypointAt >= GRACES_PER_WAYPOINT * node.cleanupGraceMillis()
                        && tenure.status().published().isAfter(lastWaypoint));
        boolean chapterDue = node.now() - chapterAt >= node.cleanupGraceMillis();
        if (!waypointDue && !chapterDue && round == answered && !recent.isFull()) return;
        archiveRecent();
        if (waypointDue) {
            Waypoint point = nextWaypoint(0);
            store(queued, history -> history.plus(List.of(point)));
        }
        answered = round;
        changes.announce();
    }

    /** Two readings of the clock must agree, so that a brief jump ahead deletes nothing. The grace lets a rewind that was asked for in time begin. */
    private void expire(long retentionMillis) {
        long earlierOffset = clockOffset;
        readClock();
        long now = clockReadAt + Math.min(earlierOffset, clockOffset);
        store(queued, history -> history.expiredAt(now, retentionMillis + node.cleanupGraceMillis()));
    }

    private void readClock() {
        clockReadAt = node.now();
        clockOffset = node.fibers().wallMillis() - clockReadAt;
    }

    private void copyEarlier(Unread unread) {
        ChapterWriter.Copied copied = chapters.copy(unread.term(), unread.log());
        List<HistoryEntry> entries = new ArrayList<>(copied.entries());
        if (copied.nextSlot() < unread.log().to())
            entries.add(new Unread(unread.term(), unread.log().startingAt(copied.nextSlot())));
        store(queued, history -> history.replacing(unread, entries));
    }

    private void archiveRecent() {
        chapterAt = node.now();
        node.fibers().await(recent.stored());
        RecentRecords.Cut cut = recent.cut();
        if (cut == null) return;
        for (long next = Math.max(cut.fromSlot(), stored.known().nextSlot());
                next < cut.toSlot();
                next = stored.known().nextSlot()) {
            ChapterWriter.Copied copied = cut.whole()
                    ? new ChapterWriter.Copied(chapters.store(cut.records()), cut.toSlot())
                    : chapters.copy(term, new Owner.LogRange(writer.id(), next, cut.toSlot()));
            store(queued, history -> history.plus(copied.entries()).upToSlot(copied.nextSlot()));
        }
        recent.onArchived(cut);
    }

    private Waypoint nextWaypoint(long leastMapping) {
        for (; ; node.fibers().sleep(RETRY_MILLIS)) {
            choosingWaypoint = true;
            Rounds.Settled settled = tenure.settle();
            choosingWaypoint = false;
            try {
                if (settled.manifest().mappingVersion() >= leastMapping)
                    return waypointOf(settled.manifest(), Priority.CATCH_UP, false);
            } finally {
                settled.files().release();
            }
        }
    }

    private Waypoint waypointOf(Manifest manifest, Priority priority, boolean opensTerm) {
        long stamp = Math.max(node.fibers().wallMillis(), recent.highestStamp());
        var _ = keeping();
        Annalist.MappingId mapping = Objects.requireNonNull(lastKeeping).mapping();
        manifest.files().forEach(file -> upcoming.add(file.key()));
        PinnedShard pinned = tenure.checkpoints().storeOutsidePacks(manifest, priority);
        upcoming.addAll(pinned.keys());
        waypointAt = node.now();
        bytesAtWaypoint = chapters.plainBytes();
        lastWaypoint = manifest.id();
        return new Waypoint(stamp, opensTerm, pinned.checkpoint(), pinned.keys(), mapping, manifest.mappingVersion());
    }

    private void onStoring(String key) {
        upcoming.add(key);
        tenure.checkpoints().retention().onFound(key);
    }

    private void store(Requests requests, UnaryOperator<Chronicle> change) {
        stored.update(requests, change);
        upcoming.clear();
    }

    private Annalist.@Nullable Keeping keeping() {
        Annalist.Keeping keeping = node.host().keeping(shard);
        if (keeping != null) lastKeeping = keeping;
        return lastKeeping == null || lastKeeping.retentionMillis() <= 0 ? null : lastKeeping;
    }

    private Optional<Unread> firstUnread() {
        return stored.known().each(Unread.class).findFirst();
    }

    /** Whether it needs no log of an earlier term. */
    boolean isSettled() {
        return opening == null || firstUnread().isEmpty();
    }

    /** What the next head must keep of the log, or null. */
    Head.@Nullable Unarchived unarchived() {
        long from = recent.firstSlot();
        if (from == RecentRecords.NO_SLOT) return null;
        return new Head.Unarchived(
                shard, term, new Owner.LogRange(writer.id(), from, writer.log().confirmedSlots()));
    }

    /** Those of the objects that the history does not need. */
    List<String> unneeded(List<String> garbage) {
        if (choosingWaypoint) return List.of();
        Set<String> needed = new HashSet<>(upcoming);
        stored.known().keys().forEach(needed::add);
        return garbage.stream().filter(key -> !needed.contains(key)).toList();
    }

    /**
     * The history, once it has every write that was acknowledged before this call. Throws {@link CancellationException} if this tenure
     * cannot give that, as when it has not heard of the retention yet.
     *
     * @param orInMemory whether the last writes may be in {@link #recent} instead
     */
    Chronicle complete(boolean orInMemory) {
        if (orInMemory && begun && firstUnread().isEmpty()) {
            RecentRecords.Cut cut = recent.cut();
            if (cut == null || cut.whole()) return stored.known();
        }
        if (tenure.isActive()) review();
        long round = ++asked;
        wake.raise();
        changes.await(() -> answered >= round || !hasFiber || !tenure.running(), Fibers.FOREVER);
        if (answered < round || !begun) throw new CancellationException("the primary keeps no history now");
        return stored.known();
    }

    void onTenureEnded() {
        recent.stop();
        wake.raise();
        changes.announce();
    }
}
