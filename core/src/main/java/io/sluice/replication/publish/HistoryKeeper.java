package io.sluice.replication.publish;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Formats;
import io.sluice.blob.BlobException;
import io.sluice.blob.HealthNotice;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.Manifest;
import io.sluice.format.Owner;
import io.sluice.format.Pin;
import io.sluice.format.PinnedObjects;
import io.sluice.format.Pointer;
import io.sluice.format.Stored;
import io.sluice.history.HistoryEntry;
import io.sluice.history.HistoryEntry.Gap;
import io.sluice.history.HistoryEntry.Unread;
import io.sluice.history.HistoryEntry.Waypoint;
import io.sluice.history.HistoryManifest;
import io.sluice.history.HistoryPlace;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Changes;
import io.sluice.runtime.Expiry;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Signal;
import io.sluice.shard.DeposedException;
import io.sluice.shard.HistoryContext;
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
 * Keeps one primary term's history while its index has a retention, and otherwise makes no request. What it keeps from cleanup comes from a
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
    private final PrimaryTerm primaryTerm;
    private final ShardId shard;
    private final long term;
    private final Requests urgent;
    private final Requests queued;
    private final HistoryObject stored;
    private final RecentRecords recent;
    private final ChapterWriter chapters;
    private final HistoryMender mender;
    private final Expiry<Long> waypointAges;
    private final HealthNotice problem;
    private final Signal wake;
    private final Changes changes;

    /** The objects that the next history will name. */
    private final Set<String> upcoming = new HashSet<>();

    private @Nullable CompletableFuture<Void> opening;
    private HistoryContext.@Nullable Keeping lastKeeping;
    private boolean hasFiber;
    private boolean begun;
    private boolean abandoned;
    private boolean choosingWaypoint;
    private boolean sweptOldHistory;
    private long asked;
    private long answered;
    private long expiredAt;
    private long chapterAt;
    private long waypointAt;
    private long bytesAtWaypoint;
    private CheckpointId lastWaypoint = CheckpointId.NONE;

    HistoryKeeper(NodeContext node, Writer writer, PrimaryTerm primaryTerm, ShardId shard, long term) {
        this.node = node;
        this.writer = writer;
        this.primaryTerm = primaryTerm;
        this.shard = shard;
        this.term = term;
        this.urgent = node.bucket()
                .requests(
                        Priority.URGENT,
                        () -> primaryTerm.running() && !node.host().isDeleted(shard) && keeping() != null);
        this.queued = node.bucket().requests(Priority.CATCH_UP, primaryTerm::running);
        this.wake = new Signal(node.fibers());
        this.changes = new Changes(node.fibers());
        this.stored = new HistoryObject(node.fibers(), shard, term);
        this.recent = new RecentRecords(node, writer.log(), shard, term, writer.unarchivedBytes(), wake::raise);
        this.chapters = new ChapterWriter(node, queued, shard, term, this::onStoring);
        this.mender = new HistoryMender(node, queued, shard, chapters);
        this.waypointAges = new Expiry<>(node.fibers(), Expiry.GRACES_PER_TRIAL * node.cleanupGraceMillis());
        this.problem = new HealthNotice(node.bucket().health(), GRACES_PER_WAYPOINT * node.cleanupGraceMillis());
    }

    RecentRecords recent() {
        return recent;
    }

    /** Starts to enter the term into the history, beside the replay. This node knows the definition of the base by now. */
    void open(Owner.Base base) {
        if (keeping() != null) opening = node.fibers().run(() -> stored.update(urgent, old -> continued(old, base)));
    }

    private HistoryManifest continued(HistoryManifest old, Owner.Base base) {
        long baseTerm = base.checkpoint() == null ? 0 : base.checkpoint().id().term();
        HistoryManifest next = old.inTerm(term, writer.id(), baseTerm);
        if (base.checkpoint() == null) return old.reaches(baseTerm) ? next : next.with(List.of());
        // A term that has published nothing has acknowledged no write.
        List<Unread> left = old.term() == baseTerm && old.reaches(baseTerm)
                ? leftInLog(old.writer(), old.nextSlot(), base, baseTerm)
                : List.of();
        boolean lost = stored.isLost(urgent)
                || stored.isOutdated(
                        urgent,
                        baseTerm,
                        patient -> new HistoryMender(node, patient, shard, chapters).missesRecords(old, left));
        return lost ? next.with(afterLoss(old, base, base.checkpoint())) : next.plus(left);
    }

    private List<Unread> leftInLog(String ofWriter, long fromSlot, Owner.Base base, long baseTerm) {
        Owner.LogRange listed = Stored.head(urgent, ofWriter).value().unarchived(shard, baseTerm);
        Owner.LogRange log = listed == null ? base.log() : listed.joining(base.log());
        if (log == null || fromSlot >= log.to()) return List.of();
        return List.of(new Unread(baseTerm, log.startingAt(Math.max(log.from(), fromSlot))));
    }

    /** The log goes once this term has settled, so its records are saved now, for when the lost list is back. */
    private List<HistoryEntry> afterLoss(HistoryManifest outdated, Owner.Base base, Pointer checkpoint) {
        long baseTerm = checkpoint.id().term();
        String lost = stored.other().key();
        LOG.error("{} is damaged or missing, and all that it may name is kept", lost);
        List<HistoryEntry> entries = new ArrayList<>(outdated.entries());
        entries.replaceAll(entry -> entry instanceof Unread unread ? unread.asGap() : entry);
        entries.add(Gap.ofList(lost, baseTerm));
        Keys.WriterKey pack = Keys.parseWriterKey(checkpoint.slice().key());
        if (base.log() != null) entries.addAll(leftInLog(base.log().writer(), 0, base, baseTerm));
        else if (pack != null) entries.addAll(leftInLog(pack.writer(), 0, base, baseTerm));
        else entries.add(new Gap(lost));
        return entries;
    }

    /** It comes before the term's first head. */
    void awaitOpen() {
        CompletableFuture<Void> opened = opening;
        if (opened != null) unlessRetentionGoes(() -> node.fibers().await(opened));
        stored.known().keys().forEach(primaryTerm.checkpoints().retention()::onFound);
        watchWaypoints();
    }

    /** Whether the term's first write must wait for {@link #onFirstCheckpoint}. */
    boolean needsFirstCheckpoint() {
        return opening != null;
    }

    /** It comes between the term's first checkpoint and its first write, since the log may not lead up to that checkpoint. */
    void onFirstCheckpoint(Manifest first) {
        if (opening == null) return;
        recent.start();
        Waypoint point = waypointOf(first, Priority.URGENT, true);
        unlessRetentionGoes(() -> {
            store(urgent, history -> history.plus(List.of(point)));
            begun = true;
            startFiber();
        });
    }

    /** The shard takes no writes before this step, so taking the retention away must end it, whatever the store does. */
    private void unlessRetentionGoes(Runnable step) {
        try {
            step.run();
        } catch (CancellationException e) {
            if (!primaryTerm.running() || keeping() != null) throw e;
            opening = null;
            abandoned = true;
        }
    }

    /** Follows the index's setting. */
    void review() {
        if (!hasFiber && (keeping() != null || abandoned)) startFiber();
        else if (hasFiber && (keeping() == null || beginsInFuture())) wake.raise();
    }

    /** Then it began under a clock that was ahead, and no rewind has a start until there is a new waypoint. */
    private boolean beginsInFuture() {
        long now = node.fibers().wallMillis();
        return begun
                && primaryTerm.isActive()
                && stored.known().each(Waypoint.class).allMatch(point -> point.atMillis() > now);
    }

    /** A listing has shown a history, which may be left from before the retention was taken away. */
    void onListed() {
        if (!sweptOldHistory && !hasFiber && primaryTerm.isActive()) startFiber();
    }

    private void startFiber() {
        hasFiber = true;
        sweptOldHistory = true;
        abandoned = false;
        expiredAt = node.now();
        node.fibers().start(() -> {
            try {
                while (primaryTerm.running() && tend())
                    if (asked == answered) wake.await(node.cleanupGraceMillis() / 4);
                hasFiber = false;
            } catch (CancellationException | DeposedException e) {
                // It goes on holding the log, which only the successor can now release.
                LOG.debug("{} keeps no more history in term {}: {}", shard, term, e.getMessage());
            }
            problem.show(null);
            changes.announce();
        });
    }

    /** Says whether there is still a history to keep. */
    private boolean tend() {
        while (true) {
            try {
                HistoryContext.Keeping keeping = keeping();
                if (keeping == null) clear();
                else if (begun) extend(keeping.retentionMillis());
                else begin(keeping);
                return keeping != null;
            } catch (BlobException | CorruptDataException e) {
                LOG.warn("could not keep the history of {}: {}", shard, e.getMessage());
                node.fibers().sleep(4 * RETRY_MILLIS);
                if (!primaryTerm.running()) return false;
            }
        }
    }

    /** The records are kept until the empty history is stored. Otherwise a successor could go on with one that lacks some. */
    private void clear() {
        if (node.host().isDeleted(shard)) throw new CancellationException("its index is deleted");
        store(
                queued,
                old -> old.entries().isEmpty() && !stored.isLost(queued)
                        ? old
                        : old.inTerm(term, writer.id(), term).with(List.of()));
        begun = false;
        recent.letGo();
        stored.blankOther(queued);
    }

    /** A successor may know no later definition than its base's, so the first waypoint must have the one with the retention. */
    private void begin(HistoryContext.Keeping keeping) {
        recent.start();
        long firstSlot = writer.log().confirmedSlots();
        Waypoint point = nextWaypoint(keeping.mapping().version());
        store(
                queued,
                old -> old.inTerm(term, writer.id(), term).with(List.of(point)).upToSlot(firstSlot));
        begun = true;
        stored.blankOther(queued);
    }

    private void extend(long retentionMillis) {
        long round = asked;
        if (round > answered) node.fibers().await(writer.log().confirm());
        while (firstUnread().isPresent()) copyEarlier(firstUnread().orElseThrow());
        mend();
        watchWaypoints();
        if (node.now() - expiredAt >= GRACES_PER_WAYPOINT * node.cleanupGraceMillis()) expire(retentionMillis);
        boolean waypointDue = beginsInFuture()
                || endsInGap()
                || chapters.plainBytes() - bytesAtWaypoint >= FULL_LOGS_PER_WAYPOINT * node.logBytes()
                || (node.now() - waypointAt >= GRACES_PER_WAYPOINT * node.cleanupGraceMillis()
                        && primaryTerm.status().published().isAfter(lastWaypoint));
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

    /** No rewind leads past a gap, so a waypoint should follow it at once. */
    private boolean endsInGap() {
        return stored.known().entries().reversed().stream()
                .takeWhile(entry -> !(entry instanceof Waypoint))
                .anyMatch(Gap.class::isInstance);
    }

    private void mend() {
        if (lacksStart()) takeBack(stored.readOther(queued));
        List<HistoryEntry> closed = mender.withoutEmptyGaps(stored.known().entries());
        if (closed.size() < stored.known().entries().size()) store(queued, history -> history.with(closed));
        if (!lacksStart()) stored.blankOther(queued);
        problem.show(
                lacksStart() || stored.other().isBlank()
                        ? stored.known().loss()
                        : "the blob store refuses " + stored.other().key() + ", and the history goes on without it");
    }

    /** Joins the lost list to this one, if that is what the place now holds. */
    private void takeBack(HistoryPlace place) {
        HistoryManifest found = place.content();
        if (found == null || found.entries().isEmpty()) return;
        for (long lostTerm : List.of(found.term(), found.followsTerm())) {
            int gap = stored.known().entries().indexOf(Gap.ofList(place.key(), lostTerm));
            if (gap < 0) continue;
            List<HistoryEntry> whole = mender.joined(found, lostTerm, stored.known(), gap);
            found.keys().forEach(primaryTerm.checkpoints().retention()::onFound);
            store(queued, history -> history.with(whole));
            return;
        }
    }

    /** The grace lets a rewind that was asked for in time begin. */
    private void expire(long retentionMillis) {
        expiredAt = node.now();
        stored.check(queued);
        long now = node.fibers().wallMillis();
        long age = retentionMillis + node.cleanupGraceMillis();
        store(
                queued,
                history -> history.expiredAt(
                        now,
                        age,
                        point -> waypointAges.isOlder(
                                point.atMillis(), Math.max(point.atMillis(), point.keptFromMillis()), age)));
    }

    private void watchWaypoints() {
        waypointAges.watch(
                stored.known().each(Waypoint.class).map(Waypoint::atMillis).toList());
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
            PublishWaiters.Settled settled = primaryTerm.settle();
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
        HistoryContext.MappingId mapping = Objects.requireNonNull(lastKeeping).mapping();
        manifest.files().forEach(file -> upcoming.add(file.key()));
        PinnedShard pinned = primaryTerm.checkpoints().storeOutsidePacks(manifest, priority);
        upcoming.addAll(pinned.keys());
        waypointAt = node.now();
        bytesAtWaypoint = chapters.plainBytes();
        lastWaypoint = manifest.id();
        long keptFrom = Formats.atLevel(Formats.LINEAGE_LEVEL) ? waypointAges.latestNow() : 0;
        return new Waypoint(
                stamp, opensTerm, pinned.checkpoint(), pinned.keys(), mapping, manifest.mappingVersion(), keptFrom);
    }

    private void onStoring(String key) {
        upcoming.add(key);
        primaryTerm.checkpoints().retention().onFound(key);
    }

    private void store(Requests requests, UnaryOperator<HistoryManifest> change) {
        stored.update(requests, change);
        upcoming.clear();
    }

    private HistoryContext.@Nullable Keeping keeping() {
        HistoryContext.Keeping keeping = node.host().keeping(shard);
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

    /** What the history needs now. While it chooses a waypoint, or lacks its start, that is all that it might need. */
    Pin pin() {
        String holder = "history/" + shard;
        if (choosingWaypoint) return Pin.of(holder, new PinnedObjects.Under(""));
        Set<String> needed = new HashSet<>(upcoming);
        stored.known().keys().forEach(needed::add);
        PinnedObjects listed = new PinnedObjects.Exact(needed);
        return lacksStart() ? Pin.of(holder, listed, mayBeOfLostStart()) : Pin.of(holder, listed);
    }

    boolean lacksStart() {
        return stored.known().lacksStart();
    }

    private PinnedObjects mayBeOfLostStart() {
        long firstKnownTerm = stored.known()
                .sinceLoss()
                .each(Waypoint.class)
                .mapToLong(point -> point.checkpoint().id().term())
                .findFirst()
                .orElse(Long.MAX_VALUE);
        return new PinnedObjects.AllBut(new PinnedObjects.Range(Keys.segments(shard), firstKnownTerm, Long.MAX_VALUE));
    }

    /**
     * The history, once it has every write that was acknowledged before this call. Throws {@link CancellationException} if this primary term
     * cannot give that, as when it has not heard of the retention yet.
     *
     * @param orInMemory whether the last writes may be in {@link #recent} instead
     */
    HistoryManifest complete(boolean orInMemory) {
        if (orInMemory && begun && firstUnread().isEmpty() && !lacksStart() && !beginsInFuture()) {
            RecentRecords.Cut cut = recent.cut();
            if (cut == null || cut.whole()) return stored.known();
        }
        if (primaryTerm.isActive()) review();
        long round = ++asked;
        wake.raise();
        changes.await(() -> answered >= round || !hasFiber || !primaryTerm.running(), Fibers.FOREVER);
        if (answered < round || !begun) throw new CancellationException("the primary keeps no history now");
        return stored.known();
    }

    void onPrimaryTermEnded() {
        recent.stop();
        wake.raise();
        changes.announce();
    }
}
