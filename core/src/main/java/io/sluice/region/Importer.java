package io.sluice.region;

import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Region;
import io.sluice.error.SluiceException;
import io.sluice.format.LogSlot;
import io.sluice.id.Ancestry;
import io.sluice.id.CheckpointId;
import io.sluice.id.Eras;
import io.sluice.id.ShardId;
import io.sluice.replication.follow.Copy;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Moment;
import io.sluice.runtime.Signal;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.Freshness;
import io.sluice.shard.Imported;
import io.sluice.shard.IndexFile;
import io.sluice.shard.LeaderProof;
import io.sluice.shard.Primary;
import io.sluice.shard.PrimaryLink;
import io.sluice.shard.ShardStorage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for a followed shard's primary. A {@link Copy} follows the leader's bucket as a replica there would, and each checkpoint that it
 * loads is published here, with the tail of the leader's log. So every file crosses the link once, however many replicas follow.
 */
final class Importer implements Primary, ImportFolder.Listener {
    private static final long TICK_MILLIS = 250;

    /** A little over the usual refresh interval, so that a tail rides with the next checkpoint unless that is late. */
    private static final long TAIL_EVERY_MILLIS = 1_300;

    /** While it is behind the leader's checkpoints, its tail could otherwise grow for hours. */
    private static final int MOST_TAIL_FILES_WHILE_BEHIND = 32;

    /** A stored instant that is late by less is left as it is, since each correction is a checkpoint. */
    private static final long CLOCK_SLACK_MILLIS = 1_000;

    /** A leader publishes each write within 30 s, however seldom it refreshes. */
    private static final long NEXT_CHECKPOINT_MILLIS = 45_000;

    /** Well within the 10 s after which the caller asks again, and would miss the refusal. */
    private static final long OUTAGE_MILLIS = 5_000;

    /** Above the usual age of a proof, and early enough for the refresh to arrive before searches are refused. */
    private static final long CALL_FROM_AGE_MILLIS = 4_000;

    /** A commit point whose files are held on the disk. */
    private record Held(CommitPoint commitPoint, Runnable release) {}

    private record Arrival(CheckpointId id, Held held) {}

    private final Importers importers;
    private final NodeContext node;
    private final ShardId shard;
    private final ShardId source;
    private final long term;
    private final ShardStorage storage;
    private final PrimaryLink link;
    private final Signal wake;
    private final Tail tail = new Tail();
    private final MergeReceipts receipts;
    private final Admission admission;
    private final AtomicReference<@Nullable Arrival> arrived = new AtomicReference<>();
    private volatile @Nullable ImportFolder folder;
    private volatile Held offered;
    private volatile boolean changed = true;
    private volatile boolean stopped;
    private long offeredAt;
    private long tailFiles;

    /** The leader's checkpoint after which it last called for another. */
    private CheckpointId calledAt = CheckpointId.NONE;

    /** When the offer's {@link Imported#completeAtMillis} was last read off the wall clock, or taken over. */
    private Moment stampedAt;

    /** It blocks. */
    Importer(
            Importers importers,
            ShardId shard,
            ShardId source,
            long term,
            @Nullable CommitPoint base,
            ShardStorage storage,
            PrimaryLink link)
            throws IOException {
        this.importers = importers;
        this.node = importers.node();
        this.shard = shard;
        this.source = source;
        this.term = term;
        this.storage = storage;
        this.link = link;
        this.wake = new Signal(node.fibers());
        this.receipts = new MergeReceipts(node.fibers());
        this.offered = hold(startFrom(base));
        this.admission = new Admission(importers, this);
        this.stampedAt = Moment.now(node.fibers());
    }

    /** The term must publish something before it reads the leader, which may be out of reach. What another era left proves nothing. */
    private CommitPoint startFrom(@Nullable CommitPoint base) {
        CommitPoint start = base == null ? importers.host().blank() : base;
        Imported old = start.imported();
        long era = Eras.of(term);
        if (old == null)
            return start.with(new Imported(
                    era, CheckpointId.NONE, List.of(), 0, start.maxSeqNo(), 0, base == null, Ancestry.UNKNOWN));
        if (old.era() == era) return start;
        return start.with(new Imported(
                era,
                CheckpointId.NONE,
                old.tail(),
                old.lastRecord(),
                old.lastSeqNo(),
                old.completeAtMillis(),
                old.blank(),
                Ancestry.UNKNOWN));
    }

    ShardId shard() {
        return shard;
    }

    ShardId source() {
        return source;
    }

    Tail tail() {
        return tail;
    }

    Admission admission() {
        return admission;
    }

    ShardStorage openFolder() {
        ImportFolder opened = new ImportFolder(
                node.fibers(),
                storage,
                link,
                this,
                () -> IndexFile.totalLength(offered.commitPoint().files()));
        folder = opened;
        return opened;
    }

    /** Below feature level 4, or after a change of roles, this may be the only sign of a fork. */
    @Override
    public void onFile(IndexFile file) {
        for (IndexFile own : offered.commitPoint().files()) {
            if (!own.name().equals(file.name()) || own.equals(file)) continue;
            String fork = Descent.wentBack("shard " + shard.number());
            var _ = node.fibers().run(() -> importers.pause(this, Eras.of(term), fork));
            throw new CancellationException(fork);
        }
    }

    @Override
    public void onCheckpoint(CheckpointId id, CommitPoint commitPoint) throws IOException {
        if (Eras.of(id.term()) >= Eras.of(term)) throw new CancellationException("the leader has begun a later era");
        Arrival skipped = arrived.getAndSet(new Arrival(id, hold(commitPoint)));
        if (skipped != null) skipped.held().release().run();
        if (stopped) dropArrival();
        wake.raise();
    }

    private void dropArrival() {
        Arrival left = arrived.getAndSet(null);
        if (left != null) left.held().release().run();
    }

    @Override
    public void start() {
        importers.add(this);
        node.fibers().start(() -> {
            try {
                while (!stopped) step();
            } catch (RuntimeException e) {
                if (!stopped) link.fail(e);
            }
            importers.remove(this);
        });
    }

    private void step() {
        wake.await(TICK_MILLIS);
        // This node's copy may have been closed for damage, which only a use of its folder shows.
        if (!importers.isOpen(shard, storage)) throw new IllegalStateException("the folder of " + shard + " is closed");
        Arrival arrival = arrived.getAndSet(null);
        try {
            if (arrival != null && arrival.id().isAfter(imported().origin()))
                offer(arrival.id(), arrival.held().commitPoint());
            else if (isTailDue()) offer(imported().origin(), offered.commitPoint());
            else correctStamp();
        } finally {
            if (arrival != null) node.fibers().offload(arrival.held().release());
        }
        admission.review();
        Copy copy = importers.copyOf(this);
        ImportFolder files = folder;
        if (copy == null || files == null || !copy.hasRecentProof()) return;
        receipts.report(copy.pendingMerges(), files::hasAdmitted, () -> importers.toLeader(() -> !stopped));
        callForRefreshIfStale(copy);
    }

    /** Writes that it found in the log at its start may be of any age, so it refuses until they are published, however far off that is. */
    private void callForRefreshIfStale(Copy copy) {
        LeaderProof proof = copy.asLeaderProof();
        if (proof == null
                || proof.ageMillis() < CALL_FROM_AGE_MILLIS
                || proof.checkpoint().equals(calledAt)
                || copy.knownSeqNo() <= offered.commitPoint().maxSeqNo()
                || Freshness.dueAfterMillis(node.host().refreshIntervalMillis(shard)) <= Freshness.BRISK_REFRESH_MILLIS)
            return;
        calledAt = proof.checkpoint();
        importers.leader().callForRefresh();
    }

    Imported imported() {
        return Objects.requireNonNull(offered.commitPoint().imported());
    }

    private boolean isTailDue() {
        Imported now = imported();
        long leadersTerm = now.origin().term();
        if (!admission.covers(leadersTerm)
                || !tail.goesOnFrom(leadersTerm, now.lastRecord())
                || node.now() - offeredAt < TAIL_EVERY_MILLIS) return false;
        Copy copy = importers.copyOf(this);
        return now.tail().size() < MOST_TAIL_FILES_WHILE_BEHIND || (copy != null && copy.hasRecentProof());
    }

    /** The earlier tail's files stay for as long as they have records that the checkpoint lacks. A later term has all of them that count. */
    private void offer(CheckpointId origin, CommitPoint content) {
        Imported old = imported();
        long author = admission.authorOf(origin);
        long covered = importers.host().lastRecordIn(content);
        List<Imported.TailFile> parts = new ArrayList<>(old.origin().term() == origin.term() ? old.tail() : List.of());
        parts.removeIf(part -> part.lastRecord() <= covered);
        long lastRecord = parts.isEmpty() ? covered : old.lastRecord();
        long lastSeqNo = Math.max(content.maxSeqNo(), parts.isEmpty() ? -1 : old.lastSeqNo());
        List<byte[]> records =
                tail.after(origin.term(), lastRecord, definition -> importers.hasDefinition(this, definition));
        offeredAt = node.now();
        if (records.isEmpty() && origin.equals(old.origin())) return;
        String name = term + "-" + tailFiles++ + ".tail";
        Runnable release = node.fibers().call(() -> storage.hold(List.of(name)));
        try {
            List<LogSlot.Item> items = records.stream()
                    .map(record -> new LogSlot.Item(shard, term, record))
                    .toList();
            Optional<IndexFile> file =
                    items.isEmpty() ? Optional.empty() : node.fibers().call(() -> Tail.write(name, items, storage));
            if (file.isEmpty() && origin.equals(old.origin())) return;
            if (file.isPresent()) {
                lastRecord += records.size();
                lastSeqNo = Math.max(lastSeqNo, node.fibers().call(() -> lastSeqNoIn(records)));
                parts.add(new Imported.TailFile(file.get(), lastRecord));
            }

            long completeAt = completeAtMillis(origin, lastSeqNo, old.completeAtMillis());
            publish(content.with(new Imported(
                    old.era(), origin, List.copyOf(parts), lastRecord, lastSeqNo, completeAt, false, author)));
        } finally {
            node.fibers().offload(release);
        }
    }

    private void publish(CommitPoint next) {
        stampedAt = Moment.now(node.fibers());
        node.fibers().perform(() -> replaceOffer(next));
        link.publishSoon();
    }

    /** An instant that was read off a clock which was ahead must not stay in the bucket, where nothing would show that. */
    private void correctStamp() {
        Imported now = imported();
        long completeAt = completeAtMillis(now.origin(), now.lastSeqNo(), now.completeAtMillis());
        if (completeAt < now.completeAtMillis() - CLOCK_SLACK_MILLIS)
            publish(offered.commitPoint().with(now.withCompleteAt(completeAt)));
    }

    private long lastSeqNoIn(List<byte[]> records) {
        return records.reversed().stream()
                .mapToLong(node.host()::maxSeqNoOf)
                .filter(seqNo -> seqNo >= 0)
                .findFirst()
                .orElse(-1);
    }

    /**
     * The instant up to which that content has every acknowledged write, by the wall clock as it is set now, or 0. Writes to its aliases may
     * have gone elsewhere since the leader's catalog was last seen.
     *
     * @param stored what an earlier reading gave
     */
    long completeAtMillis(CheckpointId origin, long lastSeqNo, long stored) {
        Copy copy = importers.copyOf(this);
        Moment complete = copy == null ? null : copy.completeAsOf(origin, lastSeqNo);
        Moment mirrored = importers.mirror().currentAsOf(shard.indexUuid());
        long now = node.fibers().wallMillis();
        if (complete != null && mirrored != null && !Freshness.isUnknown(complete.ageMillis()))
            return Math.max(0, now - complete.orEarlier(mirrored).ageMillis());
        long setBack = Math.max(0, (node.now() - stampedAt.millis()) - (now - stampedAt.wallMillis()));
        return stored - setBack > now + CLOCK_SLACK_MILLIS ? 0 : Math.clamp(stored - setBack, 0, Math.max(0, now));
    }

    private synchronized void replaceOffer(CommitPoint next) throws IOException {
        if (stopped) return;
        Held last = offered;
        offered = hold(next);
        changed = true;
        last.release().run();
    }

    private Held hold(CommitPoint commitPoint) throws IOException {
        return new Held(
                commitPoint,
                storage.hold(commitPoint.files().stream().map(IndexFile::name).toList()));
    }

    @Override
    public synchronized Capture capture() throws IOException {
        changed = false;
        return new Capture(offered.commitPoint(), hold(offered.commitPoint()).release());
    }

    @Override
    public @Nullable LeaderProof leaderProof() {
        Copy copy = importers.copyOf(this);
        LeaderProof proof = copy == null ? null : copy.asLeaderProof();
        Moment mirrored = importers.mirror().currentAsOf(shard.indexUuid());
        // A name may have left the index, or a script changed, while its shards are as fresh as ever.
        return proof == null || mirrored == null
                ? null
                : new LeaderProof(proof.checkpoint(), Math.max(proof.ageMillis(), mirrored.ageMillis()));
    }

    /** A copy of the shard does without the tail. One that the leader no longer feeds is all that there is, and is copied as it is. */
    @Override
    public void awaitLeadersWrites() {
        for (long askedAt = node.now(); ; node.fibers().sleep(TICK_MILLIS)) {
            IndexMetadata index = importers.indexOf(this);
            if (stopped || index == null || !index.isImported() || imported().blank())
                throw new CancellationException("it has nothing to offer");
            Region region = index.requireRegion();
            CommitPoint content = offered.commitPoint();
            boolean isPart = node.host().lacksCopies(shard, content.maxSeqNo());
            if (region.isPausedByOperator()) throw lacksWrites(index, "it is paused. Resume it first");
            if (!region.follows() && isPart) throw lacksWrites(index, "the last copies of its rebuild never arrived");
            if (!region.follows()) return;
            Copy copy = importers.copyOf(this);
            Moment complete = copy == null ? null : copy.completeAsOf(imported().origin(), content.maxSeqNo());
            if (complete != null && complete.millis() >= askedAt) return;
            String outage = Stream.of(
                            importers.leader().outage(), importers.mirror().trouble())
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
            if (node.now() - askedAt > (outage == null ? NEXT_CHECKPOINT_MILLIS : OUTAGE_MILLIS))
                throw lacksWrites(index, Objects.requireNonNullElse(outage, "it is too far behind"));
        }
    }

    private static SluiceException lacksWrites(IndexMetadata index, String why) {
        return Region.conflict("[" + index.name() + "] may lack writes that its leader has acknowledged, since " + why);
    }

    /** Only a fenced primary can have left any, and the new leader has them or has done without. */
    @Override
    public void replay(List<byte[]> records) {}

    @Override
    public boolean changed() {
        return changed;
    }

    @Override
    public boolean isBusy() {
        return false;
    }

    @Override
    public synchronized void stop() {
        stopped = true;
        wake.raise();
    }

    @Override
    public void close() {
        stop();
        dropArrival();
        offered.release().run();
    }
}
