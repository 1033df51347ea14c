package io.sluice.replication.follow;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Formats;
import io.sluice.blob.BlobException;
import io.sluice.cluster.NodeStatus;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.Manifest;
import io.sluice.format.Owner;
import io.sluice.format.Pointer;
import io.sluice.format.StoredFile;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.replication.message.CopyReport;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Changes;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import io.sluice.runtime.ShardTurns;
import io.sluice.runtime.Trace;
import io.sluice.shard.Crowding;
import io.sluice.shard.Freshness;
import io.sluice.shard.ImportHost;
import io.sluice.shard.LeaderProof;
import io.sluice.shard.ShardStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard's searchable copy on this node. Its fiber applies the newest checkpoint that it has heard of, finishes
 * that, and aims at the newest again. Any thread may call {@link #freshness} and {@link #storage}.
 */
public final class Copy {
    private static final Logger LOG = LoggerFactory.getLogger(Copy.class);
    private static final long FIRST_RETRY_MILLIS = 100;
    private static final long MAX_RETRY_MILLIS = 3_000;

    /** When a lag this long ends, the node's status must not go on showing it until its next turn. */
    private static final long NOTICED_LAG_MILLIS = 750;

    /** One failure can be a race with the local primary's deletions. Several are the disk's. */
    private static final int FAILURES_TO_REPORT = 3;

    private final NodeContext node;
    private final ShardId shard;
    private final SliceFetcher sliceFetcher;
    private final ShardTurns turns;
    private final FollowedWriter source = new FollowedWriter();
    private final Proofs proofs;
    private final UnseenWrites unseen;
    private final LeaderProofs leaders;
    private final Consumer<Copy> onNewTerm;
    private final Lag lag = new Lag();
    private final Changes changes;
    private volatile @Nullable CheckpointLoader loader;
    private volatile boolean open = true;
    private @Nullable Pointer latest;
    private @Nullable Manifest publishedHere;
    private @Nullable Manifest applied;
    private Head.@Nullable Entry followedEntry;
    private @Nullable Head lookedUpIn;
    private Head.@Nullable Entry lookedUp;
    private long unfencedTerm;
    private boolean promoting;
    private volatile boolean awaited;
    private boolean hadTurn;
    private long turnsWaited;
    private int failures;
    private @Nullable String failure;
    private @Nullable CorruptDataException damage;

    /** @param closed the shard's last copy on this node, if this one takes its place */
    Copy(
            NodeContext node,
            ShardId shard,
            SliceFetcher sliceFetcher,
            ShardTurns turns,
            Consumer<Copy> onNewTerm,
            @Nullable Copy closed) {
        this.node = node;
        this.shard = shard;
        this.sliceFetcher = sliceFetcher;
        this.turns = turns;
        turns.expect(shard);
        this.onNewTerm = onNewTerm;
        this.proofs = new Proofs(node.now());
        this.leaders = new LeaderProofs(node.host(), Moment.now(node.fibers()));
        this.changes = new Changes(node.fibers());
        this.unseen = closed != null ? closed.unseen : nothingKnown(node, shard);
        // A disk that fails its reads has its copy reopened for each file, so only an applied checkpoint clears its
        // record.
        if (closed != null) {
            failures = closed.failures;
            failure = closed.failure;
        }
    }

    private static UnseenWrites nothingKnown(NodeContext node, ShardId shard) {
        return new UnseenWrites(
                Moment.now(node.fibers()),
                () -> Freshness.dueAfterMillis(node.host().refreshIntervalMillis(shard)));
    }

    public ShardId shard() {
        return shard;
    }

    /** Null until it has applied a checkpoint that was read from the bucket since it was opened. */
    public @Nullable Freshness freshness() {
        if (proofs.proven() == null || !open) return null;
        Moment current = currentAsOf();
        return () -> Math.min(current.ageMillis(), Freshness.UNKNOWN_AGE_MILLIS);
    }

    private Moment currentAsOf() {
        return leaders.limit(unseen.currentAsOf());
    }

    /** What a copy of the leader's shard can tell those of this region. Null until it has a proof. */
    public @Nullable LeaderProof asLeaderProof() {
        return proofs.proven() == null
                ? null
                : new LeaderProof(appliedId(), Math.max(0, currentAsOf().ageMillis()));
    }

    /** As {@link UnseenWrites#completeAsOf}, or null if it has no proof. */
    public @Nullable Moment completeAsOf(CheckpointId checkpoint, long seqNo) {
        Moment proven = proofs.proven();
        return proven == null ? null : unseen.completeAsOf(checkpoint, seqNo, proven);
    }

    /** The last write that it knows of, whether or not it has that. */
    public long knownSeqNo() {
        return unseen.knownSeqNo();
    }

    /** Those of the newest head that it has seen. */
    public List<List<StoredFile>> pendingMerges() {
        Head.Entry entry = source.entry();
        return entry == null ? List.of() : entry.merges();
    }

    public boolean isIn(ShardStorage storage) {
        CheckpointLoader current = loader;
        return current != null && current.storage().equals(storage);
    }

    /** Not null once {@link #freshness} is not. */
    public ShardStorage storage() {
        return Objects.requireNonNull(loader).storage();
    }

    /** The newest operation that it has, or -1. */
    public long appliedSeqNo() {
        return applied == null ? -1 : applied.maxSeqNo();
    }

    /** Waits until it has that operation, and says whether it got there in time. */
    public boolean awaitSeqNo(long seqNo, long millis) {
        return changes.await(() -> applied != null && applied.maxSeqNo() >= seqNo, millis);
    }

    /** A request needs this copy, which then loads before the others that wait. Any thread may call it. */
    public void hasten() {
        if (awaited) return;
        awaited = true;
        node.fibers().start(() -> turns.hasten(shard));
    }

    public long heardTerm() {
        return source.term();
    }

    /** The writer of that term, if it is the latest that this copy has heard of and is not known to be released. */
    public @Nullable String heardHolder(long term) {
        return source.term() == term && !source.released(term) ? source.writer() : null;
    }

    /** The entry that has ended that term with a final checkpoint, if this copy has heard of one. */
    public Head.@Nullable Entry heardRelease(long term) {
        return source.finalEntry(term);
    }

    /** Waits until it has heard of any term, and returns the latest, or 0. */
    public long awaitTerm(long millis) {
        changes.await(() -> !open || source.term() > 0, millis);
        return source.term();
    }

    /** Waits for a hint that the shard's writer has released it in that term. */
    public void awaitRelease(long term, long millis) {
        changes.await(() -> source.released(term), millis);
    }

    /**
     * Brings the disk to the base of a term that this node has claimed, and returns its manifest. Throws if the disk
     * fails, or if a later checkpoint shows that the term is already over.
     */
    public @Nullable Manifest prepareForPromotion(@Nullable Pointer base, BooleanSupplier wanted) {
        CheckpointId goal = base == null ? CheckpointId.NONE : base.id();
        if (base != null) aimAt(base);
        promoting = true;
        if (applied == null) hasten();
        failures = 0;
        BooleanSupplier over =
                () -> !open || failures >= FAILURES_TO_REPORT || (loader != null && !goal.isAfter(appliedId()));
        boolean abandoned = false;
        // A short load is finished even if the order falls, since a release then spares the writer a seal.
        while (!abandoned && !changes.await(over, MAX_RETRY_MILLIS)) abandoned = !wanted.getAsBoolean();
        promoting = false;
        if (!open || abandoned) throw new CancellationException("the copy is no longer wanted as a primary");
        if (loader == null || goal.isAfter(appliedId()))
            throw new UncheckedIOException(new IOException("cannot load " + goal + ": " + failure, damage));
        if (appliedId().isAfter(goal)) throw new CancellationException("a later term has published");
        return applied;
    }

    FollowedWriter source() {
        return source;
    }

    /** Each head is asked several times, and one that has not changed is the same object. */
    @SuppressWarnings("ReferenceEquality")
    Head.@Nullable Entry entryIn(Head head) {
        if (head != lookedUpIn) lookedUp = head.entry(shard);
        lookedUpIn = head;
        return lookedUp;
    }

    /** Most entries of a head are those of the head before it, and need wake nobody. */
    void onEntry(Head head, Head.Entry entry) {
        boolean known = entry.equals(source.entry());
        source.onEntry(head, entry);
        if (!known) aimAt(entry.checkpoint());
        onUnpublished(entry.checkpoint().id(), UnseenWrites.logOf(head, entry));
    }

    /** As {@link UnseenWrites#onCheckpoint}. */
    void onUnpublished(CheckpointId checkpoint, Owner.@Nullable LogRange log) {
        if (unseen.onCheckpoint(checkpoint, log, proofs.proven())) onNewTerm.accept(this);
        ImportHost importers = node.importHost();
        if (importers != null)
            importers.onLogStart(shard, checkpoint.term(), log == null ? Long.MAX_VALUE : log.from());
    }

    LeaderProofs leaders() {
        return leaders;
    }

    UnseenWrites unseen() {
        return unseen;
    }

    /** Call it after each change to its proofs or to {@link #unseen}. */
    void reviewFreshness() {
        Moment proven = proofs.proven();
        if (proven == null) return;
        boolean wasCurrent = isCurrent();
        unseen.review(proven);
        leaders.review(unseen.currentAsOf());
        if (!wasCurrent && isCurrent()) node.statusChanged().run();
    }

    private boolean isCurrent() {
        return currentAsOf().ageMillis() <= Freshness.LIMIT_MILLIS;
    }

    /** Learns of a published checkpoint. */
    void aimAt(Pointer checkpoint) {
        if (checkpoint.id().isAfter(latestId())) {
            lag.onHeard(checkpoint.id(), node.now());
            latest = checkpoint;
        }
        changes.announce();
    }

    /** The same, for one that it has most likely heard of. Then nothing is woken. */
    void aimAtIfNew(Pointer checkpoint) {
        if (checkpoint.id().isAfter(latestId())) aimAt(checkpoint);
    }

    /** Spares a request for a manifest that this node has just written. */
    void remember(Manifest manifest) {
        publishedHere = manifest;
    }

    /**
     * Another region fences an index in its catalog, and then ends its term. So a proof counts only once the catalog has been read again, unless
     * a head still holds a term that is older than such a read.
     */
    void proveUnlessFenced(CheckpointId latestThen, Moment sentAt, boolean held) {
        CompletableFuture<?> look =
                held && latestThen.term() == unfencedTerm ? null : node.host().lookForFence(shard);
        if (look == null) {
            prove(latestThen, sentAt);
            return;
        }
        node.fibers().start(() -> {
            if (!node.fibers().await(look.handle((_, failure) -> failure == null))) return;
            unfencedTerm = Math.max(unfencedTerm, latestThen.term());
            prove(latestThen, sentAt);
        });
    }

    private void prove(CheckpointId latestThen, Moment sentAt) {
        boolean wasServing = proofs.serving();
        proofs.onRead(latestThen, sentAt);
        reviewFreshness();
        if (!wasServing) node.statusChanged().run();
    }

    /** Whether a read of the head would let it serve sooner, or keep it from lapsing. */
    boolean needsProof() {
        return !proofs.isRecent() && !proofs.anyWaiting();
    }

    /** Whether it would serve, but that its proof is from when another process may have had this node's name. */
    boolean awaitsProofInOwnName() {
        return proofs.serving()
                && isCurrent()
                && currentAsOf().ageMillis() > node.cluster().soleForMillis();
    }

    public boolean hasRecentProof() {
        return proofs.isRecent();
    }

    /** Waits until no search that starts later can see an earlier checkpoint, and says whether it got there. */
    boolean awaitVisible(CheckpointId checkpoint, long millis) {
        boolean done =
                changes.await(() -> !open || !checkpoint.isAfter(appliedId()) || proofs.lapsed(node.now()), millis);
        // A copy that is not serving is not waited for, and in return does not start to serve anything older.
        if (done) proofs.raiseFloor(checkpoint);
        return done;
    }

    boolean wantsSlice(Pointer pointer) {
        CheckpointLoader current = loader;
        return open
                && current != null
                && pointer.id().isAfter(appliedId())
                && !current.hasSlice(pointer)
                // One request serves all that are in a pack. Any other can wait for the copy's turn.
                && (hadTurn || Keys.isPack(pointer.slice().key()))
                && sliceFetcher.allowsOneMore(current.slicesHeld());
    }

    boolean hasFolder() {
        return loader != null;
    }

    boolean hasSlice(Pointer pointer) {
        return open && Objects.requireNonNull(loader).hasSlice(pointer);
    }

    void addSlice(Slice slice) {
        Objects.requireNonNull(loader).addSlice(slice);
    }

    CopyReport report() {
        CheckpointLoader current = loader;
        // However long its folder takes to open, it will load nothing older than it has heard of.
        if (current == null)
            return new CopyReport(shard, latestId(), false, false, Crowding.NONE, List.of(), null, null);
        CheckpointId oldest =
                applied == null ? current.loading() : current.storage().oldestInUse();
        return new CopyReport(
                shard,
                oldest,
                proofs.serving(),
                isStarved(),
                current.storage().crowding(),
                current.merges().reports(),
                current.storage().spareDiskBytes(),
                current.storage().diskFloorBytes());
    }

    /** Not across a takeover, whose writes are what the copy is waiting for. */
    private boolean isStarved() {
        return proofs.needsRoom()
                && appliedId().term() == source.term()
                && node.bucket().budget().wasRefusedLately();
    }

    public NodeStatus.CopyStatus status() {
        CheckpointLoader current = loader;
        // A fenced or paused index refuses searches, but is as it should be, and its copies must be free to move.
        long ageMillis = (node.host().standsStill(shard) ? unseen.currentAsOf() : currentAsOf()).ageMillis();
        return new NodeStatus.CopyStatus(
                shard,
                appliedId(),
                latestId(),
                proofs.serving() && !awaitsProofInOwnName(),
                lag.millis(node.now()),
                proofs.proven() == null || Freshness.isUnknown(ageMillis)
                        ? NodeStatus.CopyStatus.NO_PROOF
                        : Math.max(0, ageMillis),
                applied == null ? 0 : applied.sizeBytes(),
                current == null ? 0 : current.bytesBehind(),
                current == null ? 0 : current.bytesFetched(),
                progress(current),
                failures >= FAILURES_TO_REPORT ? failure : null,
                false,
                applied != null && Formats.atLevel(Formats.LINEAGE_LEVEL) ? applied.largestFileBytes() : 0);
    }

    private long progress(@Nullable CheckpointLoader current) {
        return (hadTurn ? turnsWaited : turns.dealt()) + (current == null ? 0 : current.progress());
    }

    void close() {
        open = false;
        turns.end(shard);
        changes.announce();
    }

    boolean isOpen() {
        return open;
    }

    /** The copy's fiber. It returns once the copy is closed and has let go of its folder. */
    void run() {
        long pause = FIRST_RETRY_MILLIS;
        while (open) {
            try {
                step();
                pause = FIRST_RETRY_MILLIS;
            } catch (RuntimeException e) {
                onFailure(e);
                changes.await(() -> !open, pause);
                pause = Math.min(MAX_RETRY_MILLIS, pause * 2);
            }
        }
        CheckpointLoader current = loader;
        if (current != null) current.close();
    }

    private void step() {
        CheckpointLoader current = loader;
        if (current == null) {
            awaitTurn();
            if (!open) return;
            try {
                current = new CheckpointLoader(
                        node, shard, node.fibers().call(() -> node.host().open(shard)));
            } finally {
                turns.end(shard);
            }
            if (open) turns.expect(shard);
            loader = current;
            changes.announce();
        }
        changes.await(() -> !open || behind() || !Objects.equals(source.entry(), followedEntry), Fibers.FOREVER);
        if (!open) return;
        // Merges start here, between the other steps, so that tidying never deletes a download under way.
        followedEntry = source.entry();
        if (followedEntry != null) {
            requireDescent(followedEntry.checkpoint());
            current.merges().follow(followedEntry);
        }
        if (behind() && !hadTurn) {
            awaitTurn();
            hadTurn = true;
            turnsWaited = turns.dealt();
        }
        try {
            if (open && behind()) apply(current, Objects.requireNonNull(latest));
        } finally {
            if (hadTurn) turns.end(shard);
        }
        if (applied != null) current.tidy(applied);
    }

    /** A node that starts with thousands of copies opens their folders in turns, and then their first checkpoints. */
    private void awaitTurn() {
        turns.expect(shard);
        if (awaited) turns.hasten(shard);
        turns.await(shard);
    }

    private void requireDescent(Pointer checkpoint) {
        ImportHost importers = node.importHost();
        if (importers != null) importers.requireDescent(shard, checkpoint.id());
    }

    private void apply(CheckpointLoader current, Pointer aim) {
        requireDescent(aim);
        Manifest manifest = publishedHere;
        if (manifest == null || !manifest.id().equals(aim.id())) {
            if (!current.hasSlice(aim)) sliceFetcher.fetch(List.of(new SliceFetcher.Want(this, aim)));
            manifest = current.readManifest(aim);
        }
        current.load(manifest, promoting || proofs.serving(), () -> open);
        boolean wasServing = proofs.serving();
        applied = manifest;
        long lagMillis = lag.millis(node.now());
        Trace.APPLY.tookMillis(lagMillis);
        boolean wasLate = lagMillis >= NOTICED_LAG_MILLIS;
        lag.onApplied(manifest.id());
        failures = 0;
        leaders.onApplied(manifest);
        unseen.onApplied(manifest.id(), manifest.maxSeqNo());
        proofs.onApplied(manifest.id());
        reviewFreshness();
        changes.announce();
        if (!wasServing || wasLate) node.statusChanged().run();
    }

    private void onFailure(RuntimeException e) {
        CheckpointLoader current = loader;
        if (current != null) current.dropSlices();
        if (e instanceof CancellationException) return;
        boolean gone = e instanceof BlobException blob && blob.kind() == BlobException.Kind.NOT_FOUND;
        // Cleanup has passed the checkpoint that it aimed at. The files so far stay, and a newer head has the rest.
        if (gone) source.readSoon();
        failure = String.valueOf(e.getMessage());
        damage = gone ? new CorruptDataException("an object is missing (" + failure + ")") : damageIn(e);
        if (!gone || promoting) failures++;
        if (damage == null && isHeldByItsOwnView(e)) {
            // Closing may cure it.
            failures = 0;
            close();
        }
        if (gone) LOG.info("{} plans again: {}", shard, failure);
        else LOG.warn("{} could not apply {}", shard, latestId(), e);
        changes.announce();
        node.statusChanged().run();
    }

    private static @Nullable CorruptDataException damageIn(@Nullable Throwable failure) {
        if (failure == null) return null;
        return failure instanceof CorruptDataException found ? found : damageIn(failure.getCause());
    }

    /**
     * A checkpoint that no longer serves still pins its files, which may be just what keeps the next from fitting the disk. A copy
     * that is closed is opened again without it.
     */
    private boolean isHeldByItsOwnView(RuntimeException e) {
        boolean ofTheDisk = e instanceof UncheckedIOException
                || (e instanceof BlobException blob && blob.kind() == BlobException.Kind.LOCAL);
        boolean isPrimary =
                promoting || (publishedHere != null && publishedHere.id().equals(latestId()));
        return ofTheDisk && !isPrimary && applied != null && failures >= FAILURES_TO_REPORT && !proofs.serving();
    }

    private boolean behind() {
        return latestId().isAfter(appliedId());
    }

    private CheckpointId latestId() {
        return latest == null ? CheckpointId.NONE : latest.id();
    }

    private CheckpointId appliedId() {
        return applied == null ? CheckpointId.NONE : applied.id();
    }
}
