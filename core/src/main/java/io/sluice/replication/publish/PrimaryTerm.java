package io.sluice.replication.publish;

import io.sluice.blob.Priority;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.format.Head;
import io.sluice.format.Manifest;
import io.sluice.format.Owner;
import io.sluice.format.Pin;
import io.sluice.history.ChapterRoom;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.replication.message.Acknowledged;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import io.sluice.runtime.Signal;
import io.sluice.runtime.Trace;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.DeposedException;
import io.sluice.shard.Freshness;
import io.sluice.shard.Imported;
import io.sluice.shard.LeaderProof;
import io.sluice.shard.Primary;
import io.sluice.shard.ShardStorage;
import io.sluice.snapshot.PinnedShard;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's stay on a writer, for one term. It opens the primary and publishes, and only then lets it acknowledge writes. It
 * then publishes at each refresh until the shard is released, it fails, or the writer ends.
 */
public final class PrimaryTerm {
    private static final long CHORES_EVERY_MILLIS = 1_000;

    /** Each head names all shards, so thousands that go quiet one after another share theirs. */
    private static final long SHARED_HEAD_MILLIS = 1_500;

    /** A write waits for no refresh that is further off than this. */
    private static final long LONGEST_AWAITED_REFRESH_MILLIS = 2_000;

    /** Writes that come this soon after the primary's start have waited for its takeover, and do not wait for a refresh too. */
    private static final long BACKLOG_MILLIS = 1_000;

    private final NodeContext node;
    private final Writer writer;
    private final ShardId shard;
    private final long term;
    private final ShardStorage storage;
    private final TrackedCopies trackedCopies;
    private final Checkpoints checkpoints;
    private final Visibility visibility;
    private final Signal wake;
    private final PublishWaiters rounds;
    private final HistoryKeeper history;
    private final UnpublishedRecords unpublished;
    private final AcknowledgedWrites acknowledged = new AcknowledgedWrites();
    private final HeldWrites held;
    private final PublishTimes publishTimes = new PublishTimes();
    private final HandOverPreparation preparation = new HandOverPreparation();

    /** The shortest refresh interval under which a write was taken since the last capture. It holds even if the setting is raised. */
    private final AtomicLong promisedMillis = new AtomicLong(Long.MAX_VALUE);

    /** Done once a head names this term. Until then a successor ignores its records, so nothing may be answered. */
    private final CompletableFuture<Void> begun = new CompletableFuture<>();

    private NodeStatus.PrimaryState state = NodeStatus.PrimaryState.TAKING_OVER;
    private @Nullable PinnedCapture capture;
    private volatile BooleanSupplier busy = () -> false;
    private BooleanSupplier primaryChanged = () -> false;
    private Runnable tellPrimaryOfCheckpoint = () -> {};
    private Runnable onFirstCapture = () -> {};
    private Runnable onActive = () -> {};
    private Supplier<@Nullable LeaderProof> leaderProof = () -> null;
    private Runnable awaitLeadersWrites = () -> {};
    private volatile boolean hurried;
    private volatile boolean resting;
    private Head.@Nullable Entry storedEntry;
    private long capturedAt;
    private volatile long startedAt;
    private boolean wasFollowed;
    private boolean releaseAsked;
    private boolean finalCapture;
    private boolean over;
    private boolean forfeited;
    private boolean snapshotLost;
    private volatile @Nullable Throwable failure;

    PrimaryTerm(NodeContext node, Writer writer, WonTerm claim) {
        this.node = node;
        this.writer = writer;
        this.shard = claim.shard();
        this.term = claim.term();
        this.storage = claim.storage();
        this.trackedCopies = new TrackedCopies(claim.base());
        this.checkpoints =
                new Checkpoints(node, shard, term, claim.storage(), claim.manifest(), trackedCopies, this::running);
        this.visibility = new Visibility(node, shard, trackedCopies);
        this.wake = new Signal(node.fibers());
        this.unpublished = new UnpublishedRecords(writer.log(), shard);
        this.held = new HeldWrites(node.fibers());
        this.rounds = new PublishWaiters(node.fibers(), wake);
        this.history = new HistoryKeeper(node, writer, this, shard, term);
    }

    /** The first is told once its first checkpoint is captured, and the second once that is published. */
    public void watchStart(Runnable captured, Runnable active) {
        onFirstCapture = captured;
        onActive = active;
    }

    /** Stops writes, publishes a final checkpoint marked as released, and ends. */
    public void release() {
        releaseAsked = true;
        wake.raise();
    }

    /**
     * Refreshes, and stores that checkpoint so that it needs no pack. The caller's snapshot is in the catalog already, which is
     * what keeps the objects. Throws {@link CancellationException} if the primary term ends first.
     */
    public PinnedShard pin() {
        if (isActive()) awaitLeadersWrites.run();
        PublishWaiters.Settled settled = settle();
        try {
            Imported imported = settled.manifest().imported();
            if (imported != null && imported.blank())
                throw new CancellationException("it has nothing from its leader yet");
            return checkpoints.storeOutsidePacks(settled.manifest(), Priority.MERGE);
        } finally {
            settled.files().release();
        }
    }

    /** As {@link PublishWaiters#awaitSettled}. */
    PublishWaiters.Settled settle() {
        if (!isActive()) throw new CancellationException("the primary is not active");
        return rounds.awaitSettled();
    }

    boolean isActive() {
        return state == NodeStatus.PrimaryState.ACTIVE && !over;
    }

    /** The shard's objects that neither its checkpoints nor its history can need. */
    List<String> garbage() {
        return Pin.unpinned(checkpoints.garbage(), List.of(history.pin()));
    }

    /** The other objects outside packs that it knows of. */
    Set<String> inUse() {
        Set<String> keys = new HashSet<>(checkpoints.retention().known());
        garbage().forEach(keys::remove);
        return keys;
    }

    public NodeStatus.PrimaryStatus status() {
        Checkpoints.Staged published = checkpoints.published();
        return new NodeStatus.PrimaryStatus(
                shard,
                state,
                term,
                published == null ? CheckpointId.NONE : published.pointer().id(),
                checkpoints.merges().inFlight(),
                preparation.hasBacklog(refreshMillis(), node.now())
                        || checkpoints.merges().inFlight() > 0
                        || !checkpoints.merges().pending().isEmpty(),
                publishingRefusal() != null
                        || (writer.log().lastingRefusal() != null
                                && writer.log().refusal(isBusy()) != null),
                publishTimes.agesMillis(node.now()));
    }

    /** Runs the whole primary term. It returns after a release, and throws {@link CancellationException} when deposed. */
    void run(Primary primary) {
        busy = primary::isBusy;
        primaryChanged = primary::changed;
        tellPrimaryOfCheckpoint = primary::onPublishing;
        leaderProof = primary::leaderProof;
        awaitLeadersWrites = primary::awaitLeadersWrites;
        try {
            history.awaitOpen();
            capture(primary);
            onFirstCapture.run();
            // The writes that have waited are then applied and logged while the first checkpoint is on its way.
            if (!history.needsFirstCheckpoint()) primary.startWrites();
            publishCapture();
            history.onFirstCheckpoint(
                    Objects.requireNonNull(checkpoints.published()).manifest());
            startedAt = node.now();
            primary.start();
            enter(NodeStatus.PrimaryState.ACTIVE);
            onActive.run();
            while (!releaseAsked) serveOneRound(primary);
            enter(NodeStatus.PrimaryState.RELEASING);
            node.fibers().perform(primary::stop);
            finalCapture = true;
            publishChanges(primary);
            rounds.onFinalCheckpoint();
        } finally {
            over = true;
            if (!begun.isDone())
                begun.completeExceptionally(new DeposedException("the takeover of " + shard + " did not finish"));
            held.releaseAll();
            rounds.end();
            history.onPrimaryTermEnded();
            if (capture != null) capture.release();
        }
    }

    private void serveOneRound(Primary primary) {
        boolean rested = restIfIdle(Fibers.FOREVER);
        long due = nextRefreshAt();
        if (!rested) wake.await(Math.min(due - node.now(), CHORES_EVERY_MILLIS));
        checkRunning();
        if (releaseAsked) return;
        boolean forced = rounds.begin();
        boolean departing = preparation.isPlanned();
        boolean refresh = forced || hurried || node.now() >= due || writer.log().isPinnedBy(shard);
        if (refresh) hurried = false;
        boolean changed = hasChanged();
        if (refresh && changed) {
            publishChanges(primary);
        } else {
            if (refresh) capturedAt = node.now();
            // Nothing is unpublished here, but a successor might have taken writes without this writer knowing.
            if (forced) node.fibers().await(writer.log().confirm());
            if (!changed && checkpoints.pinsOldObjects()) {
                checkpoints.stageAlone(Objects.requireNonNull(capture).commitPoint(), whenStuck());
                if (!forced) restIfIdle(SHARED_HEAD_MILLIS);
                if (checkpoints.hasUnpublished()) writer.publisher().awaitNextCheckpoint(this);
                // The rest may have taken a signal that was meant for the next round.
                wake.raise();
            }
        }
        if (refresh && departing) preparation.onRefreshed();
        rounds.finish(Objects.requireNonNull(checkpoints.published()).manifest(), Objects.requireNonNull(capture));
        checkpoints.moveOutOfPacks(Objects.requireNonNull(capture));
        history.review();
    }

    private boolean hasChanged() {
        return primaryChanged.getAsBoolean()
                || writer.log().mark(shard) != null
                || checkpoints.merges().awaitsCapture();
    }

    /** Among thousands, a shard with nothing to publish sleeps through its refreshes. Its next write wakes it. */
    private boolean restIfIdle(long millis) {
        if (mustStayAwake() || !writer.resting().allowRest()) return false;
        // Set before the look, so that a write which the look misses sees it.
        resting = true;
        boolean idle = !hasChanged();
        if (idle) {
            wake.await(millis);
            // Or the write would be published at once, in a pack of its own.
            capturedAt = node.now();
        }
        resting = false;
        return idle;
    }

    private boolean mustStayAwake() {
        return preparation.isPlanned() || checkpoints.merges().inFlight() > 0;
    }

    /** Stands in for a round, if it is resting. */
    void wakeForChores() {
        if (!resting || checkpoints.hasUnpublished()) return;
        history.review();
        if (hasChanged() || mustStayAwake() || checkpoints.pinsOldObjects() || checkpoints.hasFilesToMove())
            wake.raise();
    }

    private long nextRefreshAt() {
        long interval = preparation.shorten(Math.min(refreshMillis(), promisedMillis.get()));
        if (interval == Freshness.LONGEST_REFRESH_MILLIS) return capturedAt + interval;
        return writer.nextRefreshAfter(this, capturedAt, interval);
    }

    /** As {@link Primary#isBusy}. */
    boolean isBusy() {
        return busy.getAsBoolean();
    }

    /** Adds a record to the log, to be published within the refresh interval of this moment. Any thread may call it. */
    CompletableFuture<Void> append(byte[] record, long maxSeqNo) {
        long interval = refreshMillis();
        boolean early = !begun.isDone();
        boolean mayHold =
                !early && interval <= LONGEST_AWAITED_REFRESH_MILLIS && node.now() - startedAt > BACKLOG_MILLIS;
        CompletableFuture<Void> released = new CompletableFuture<>();
        Runnable acknowledge = () -> {
            acknowledged.onAcknowledged(maxSeqNo, Moment.now(node.fibers()), interval);
            released.complete(null);
        };
        CompletableFuture<Void> stored = history.recent()
                .append(record, node.now() + interval, slot -> onConfirmed(slot, maxSeqNo, mayHold, acknowledge));
        promisedMillis.accumulateAndGet(interval, Math::min);
        if (resting) wake.raise();
        return onceBegun(stored).thenCompose(_ -> released);
    }

    /** Any thread may call it. */
    CompletableFuture<Void> onceBegun(CompletableFuture<Void> answer) {
        return begun.state() == Future.State.SUCCESS ? answer : answer.thenCompose(_ -> begun);
    }

    /** A record is durable. It is acknowledged now, or with its checkpoint if the store is very slow or is throttling this node. */
    private void onConfirmed(long slot, long maxSeqNo, boolean mayHold, Runnable acknowledge) {
        boolean slowToPublish =
                node.bucket().budget().isThrottled() || node.bucket().health().isVerySlow();
        if (begun.state() != Future.State.SUCCESS) {
            var _ = begun.thenRun(acknowledge);
        } else if (mayHold && slowToPublish && running() && !isPublished(maxSeqNo)) {
            held.hold(slot, maxSeqNo, acknowledge);
        } else {
            held.releaseAll();
            acknowledge.run();
        }
    }

    HeldWrites held() {
        return held;
    }

    private boolean isPublished(long seqNo) {
        Checkpoints.Staged last = checkpoints.published();
        return last != null && last.manifest().maxSeqNo() >= seqNo;
    }

    /** Null until its first checkpoint is published, before which it acknowledges no write. */
    Acknowledged.@Nullable Shard acknowledged() {
        Checkpoints.Staged published = checkpoints.published();
        return published == null
                ? null
                : acknowledged.report(published.manifest()).with(leaderProof.get());
    }

    /** Null until its first checkpoint is published. */
    public @Nullable Manifest published() {
        Checkpoints.Staged published = checkpoints.published();
        return published == null ? null : published.manifest();
    }

    /** Any thread may call it. */
    void publishSoon() {
        hurried = true;
        wake.raise();
    }

    /** Whether another region may follow it, and it has writes whose refresh may be far off. Call it every second. */
    boolean mayKeepFollowerWaiting() {
        if (refreshMillis() <= Freshness.BRISK_REFRESH_MILLIS) return false;
        // A paused follower takes its pin away, and this node would hear of its return only at its next read of the
        // catalog.
        wasFollowed = wasFollowed || node.host().isFollowed(shard);
        return wasFollowed && unpublished.exist();
    }

    private long refreshMillis() {
        return Freshness.dueAfterMillis(node.host().refreshIntervalMillis(shard));
    }

    /** A lowered interval also binds the writes that are waiting, as it does for the copies that lack them. */
    public void onCatalog() {
        if (!unpublished.exist()) return;
        long interval = refreshMillis();
        unpublished.onInterval(interval, node.now());
        promisedMillis.accumulateAndGet(interval, Math::min);
    }

    private void publishChanges(Primary primary) {
        capture(primary);
        publishCapture();
    }

    private void capture(Primary primary) {
        checkRunning();
        capturedAt = node.now();

        writer.packer().expect(this);
        promisedMillis.set(Long.MAX_VALUE);
        unpublished.onCaptureBegins();
        checkpoints.merges().onCaptureBegins();
        PinnedCapture previous = capture;
        capture = new PinnedCapture(node.fibers(), node.fibers().call(primary::capture));
        Trace.FLUSH.tookMillis(node.now() - capturedAt);
        if (previous != null) previous.release();
    }

    private void publishCapture() {
        CommitPoint commitPoint = Objects.requireNonNull(capture).commitPoint();
        // A history is made from the log, so no write may outlast a crash in a checkpoint alone.
        // And the head that releases a term must name all the slots with its records.
        CompletableFuture<Void> logged = history.recent().stored();
        checkpoints.storeLargeFiles(commitPoint, whenStuck());
        if (!logged.isDone()) node.fibers().await(logged);
        checkRunning();
        writer.packer().add(this, commitPoint);
        writer.publisher().awaitNextCheckpoint(this);
        unpublished.onCapturePublished();
    }

    private StuckUpload whenStuck() {
        return new StuckUpload(node.fibers(), writer, unpublished, this::fail);
    }

    /** Whether it has published within that time, and does not itself hold back the log. */
    boolean wouldUseLog(long millis) {
        return !unpublished.pinLog()
                && publishTimes.agesMillis(node.now()).stream().anyMatch(age -> age < millis);
    }

    /** Any thread may call it. */
    @Nullable
    String publishingRefusal() {
        return unpublished.refusal(node.now());
    }

    void awaitVisible(long seqNo, boolean publishNow) {
        if (!rounds.await(() -> isPublished(seqNo), publishNow))
            throw new DeposedException("the primary of " + shard + " changed before its refresh");
        node.fibers().await(visibility.everywhere());
    }

    /** The first log slot with a record that the newest stored checkpoint lacks. */
    long firstSlotNeeded() {
        if (forfeited) return Long.MAX_VALUE;
        return unpublished.firstSlot(checkpoints.hasUnpublished());
    }

    /** Whether it must be {@linkplain #review reviewed} before the next head, whatever the layout says. */
    boolean awaitsHead() {
        return checkpoints.hasUnpublished() || forfeited;
    }

    /** Follows the layout and the copies' reports. */
    void review() {
        Layout layout = node.cluster().layout();
        Layout.Assignment assignment = layout.shards().get(shard);

        if (assignment != null) {
            trackedCopies.assign(
                    assignment.copies(), name -> name.equals(node.name()) || layout.isAlive(name), node.now());
            if (preparation.onAssignment(assignment)) wake.raise();
        }
        storage.onCopiesCrowding(trackedCopies.crowding(node.now()));
        storage.onTightestReplica(trackedCopies.tightestReplica(node.name(), layout::isSearchOnly, node.now()));
        checkpoints.retention().advance(trackedCopies.oldestInUse(), node.now());
    }

    /** Whether its entry would differ from the stored one. A release is final, though the term may take a moment more to end. */
    boolean hasNews() {
        Head.Entry stored = storedEntry;
        if (stored == null || stored.released()) return stored == null && checkpoints.hasUnpublished();
        return awaitsHead() || needsHead(false) || !stored.leaving().equals(trackedCopies.leaving());
    }

    /** Whether that is worth a head of its own. */
    boolean needsHead(boolean mayWait) {
        Head.Entry stored = storedEntry;
        return stored == null
                || (checkpoints.hasUnpublished() && !resting)
                || trackedCopies.needsPublishing()
                || (!mayWait && differsFrom(stored));
    }

    private boolean differsFrom(Head.Entry stored) {
        return stored.settled() != isSettled()
                || (history.unarchived() == null && writer.publisher().head().unarchived(shard, term) != null)
                || !stored.merges().equals(checkpoints.merges().pending());
    }

    private boolean isSettled() {
        return checkpoints.retention().settled() && history.isSettled();
    }

    /** This shard's entry for the head about to be written. It {@link #hasNews}. */
    Head.Entry proposeEntry() {
        Checkpoints.Staged newest = Objects.requireNonNull(checkpoints.newest());
        if (checkpoints.hasUnpublished()) tellPrimaryOfCheckpoint.run();
        boolean released = forfeited || (finalCapture && !newest.equals(checkpoints.published()));
        return new Head.Entry(
                shard,
                newest.pointer(),
                released,
                isSettled(),
                trackedCopies.propose(),
                trackedCopies.leaving(),
                released ? List.of() : checkpoints.merges().pending());
    }

    /** A head with this entry is known to be stored. */
    void onPublished(Head.Entry entry) {
        storedEntry = entry;
        trackedCopies.onPublished(node.now());
        Checkpoints.Staged before = checkpoints.published();
        if (before != null && !entry.checkpoint().id().isAfter(before.pointer().id())) return;
        if (checkpoints.stagedBytes() > node.packBytes()) preparation.onLargeCheckpoint(node.now());
        checkpoints.onPublished(writer.id());
        Manifest manifest = Objects.requireNonNull(checkpoints.published()).manifest();
        acknowledged.onPublished(manifest);
        publishTimes.onPublished(node.now());
        unpublished.onCapturePublished();
        visibility.onPublished(entry.checkpoint().id());
        held.onPublished(manifest.maxSeqNo());
        begun.complete(null);
    }

    /** The shard's index is broken. Any thread may call it. */
    void fail(Throwable cause) {
        if (failure == null) failure = cause;
        wake.raise();
    }

    /** The snapshot that was given to the packer could not be read, and will never be staged. */
    void onSnapshotLost(Throwable cause) {
        snapshotLost = true;
        fail(cause);
        writer.publisher().wake();
    }

    boolean hasLostSnapshot() {
        return snapshotLost;
    }

    /** Any thread may call it. */
    @Nullable
    Throwable failure() {
        return failure;
    }

    void checkRunning() {
        writer.checkRunning();
        if (failure != null) throw new CancellationException("the primary of " + shard + " has failed");
    }

    /** Gives the term up in the next head. The primary has stopped, and its records are all in the first so many slots. */
    Head.Forfeit forfeit(long storedSlots) {
        long from = firstSlotNeeded();
        forfeited = true;
        boolean needsLog = from < storedSlots && checkpoints.newest() != null;
        return new Head.Forfeit(shard, term, needsLog ? new Owner.LogRange(writer.id(), from, storedSlots) : null);
    }

    void wake() {
        wake.raise();
    }

    ShardId shard() {
        return shard;
    }

    long term() {
        return term;
    }

    TrackedCopies trackedCopies() {
        return trackedCopies;
    }

    Checkpoints checkpoints() {
        return checkpoints;
    }

    ChapterRoom chapterRoom() {
        return writer.chapterRoom();
    }

    HistoryKeeper history() {
        return history;
    }

    boolean running() {
        return !over && failure == null && writer.running();
    }

    private void enter(NodeStatus.PrimaryState next) {
        state = next;
        node.statusChanged().run();
    }
}
