package io.sluice.region;

import io.sluice.format.LogSlot;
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
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for a followed shard's primary. A {@link Copy} follows the leader's bucket as a replica there would, and each checkpoint that it
 * loads is published here, with the tail of the leader's log. So every file crosses the link once, however many replicas follow.
 */
final class Importer implements Primary {
    private static final long TICK_MILLIS = 250;

    /** A little over the usual refresh interval, so that a tail rides with the next checkpoint unless that is late. */
    private static final long TAIL_EVERY_MILLIS = 1_300;

    /** While it is behind the leader's checkpoints, its tail could otherwise grow for hours. */
    private static final int MOST_TAIL_FILES_WHILE_BEHIND = 32;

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
    private final AtomicReference<@Nullable Arrival> arrived = new AtomicReference<>();
    private volatile @Nullable ImportFolder folder;
    private volatile Held offered;
    private volatile boolean changed = true;
    private volatile boolean stopped;
    private long offeredAt;
    private long tailFiles;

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
    }

    /** The term must publish something before it reads the leader, which may be out of reach. What another era left proves nothing. */
    private CommitPoint startFrom(@Nullable CommitPoint base) {
        CommitPoint start = base == null ? importers.host().blank() : base;
        Imported old = start.imported();
        long era = Eras.of(term);
        if (old == null)
            return start.with(new Imported(era, CheckpointId.NONE, List.of(), 0, start.maxSeqNo(), 0, base == null));
        if (old.era() == era) return start;
        return start.with(new Imported(
                era,
                CheckpointId.NONE,
                old.tail(),
                old.lastRecord(),
                old.lastSeqNo(),
                old.completeAtMillis(),
                old.blank()));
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

    ShardStorage openFolder() {
        ImportFolder opened = new ImportFolder(node.fibers(), storage, link, this::onCheckpoint);
        folder = opened;
        return opened;
    }

    private void onCheckpoint(CheckpointId id, CommitPoint commitPoint) throws IOException {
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
        } finally {
            if (arrival != null) node.fibers().offload(arrival.held().release());
        }
        Copy copy = importers.copyOf(this);
        ImportFolder files = folder;
        if (copy != null && files != null && copy.hasRecentProof())
            receipts.report(copy.pendingMerges(), files::hasAdmitted, () -> importers.toLeader(() -> !stopped));
    }

    private Imported imported() {
        return Objects.requireNonNull(offered.commitPoint().imported());
    }

    private boolean isTailDue() {
        Imported now = imported();
        if (!now.hasOrigin() || !tail.goesOnFrom(now.lastRecord()) || node.now() - offeredAt < TAIL_EVERY_MILLIS)
            return false;
        Copy copy = importers.copyOf(this);
        return now.tail().size() < MOST_TAIL_FILES_WHILE_BEHIND || (copy != null && copy.hasRecentProof());
    }

    /** The earlier tail's files stay for as long as they have records that the checkpoint lacks. */
    private void offer(CheckpointId origin, CommitPoint content) {
        Imported old = imported();
        long covered = importers.host().lastRecordIn(content);
        List<Imported.TailFile> parts = new ArrayList<>(old.hasOrigin() ? old.tail() : List.of());
        parts.removeIf(part -> part.lastRecord() <= covered);
        long lastRecord = parts.isEmpty() ? covered : old.lastRecord();
        long lastSeqNo = Math.max(content.maxSeqNo(), parts.isEmpty() ? -1 : old.lastSeqNo());
        List<byte[]> records = tail.after(lastRecord, definition -> importers.hasDefinition(this, definition));
        offeredAt = node.now();
        if (records.isEmpty() && origin.equals(old.origin())) return;
        String name = term + "-" + tailFiles++ + ".tail";
        Runnable release = node.fibers().call(() -> storage.hold(List.of(name)));
        try {
            if (!records.isEmpty()) {
                lastRecord += records.size();
                lastSeqNo = Math.max(lastSeqNo, node.fibers().call(() -> lastSeqNoIn(records)));
                List<LogSlot.Item> items = records.stream()
                        .map(record -> new LogSlot.Item(shard, term, record))
                        .toList();
                parts.add(
                        new Imported.TailFile(node.fibers().call(() -> Tail.write(name, items, storage)), lastRecord));
            }
            long completeAt = completeAtMillis(origin, lastSeqNo, old.completeAtMillis());
            CommitPoint next = content.with(
                    new Imported(old.era(), origin, List.copyOf(parts), lastRecord, lastSeqNo, completeAt, false));
            node.fibers().perform(() -> replaceOffer(next));
        } finally {
            node.fibers().offload(release);
        }
        link.publishSoon();
    }

    private long lastSeqNoIn(List<byte[]> records) {
        return records.reversed().stream()
                .mapToLong(node.host()::maxSeqNoOf)
                .filter(seqNo -> seqNo >= 0)
                .findFirst()
                .orElse(-1);
    }

    /** The instant up to which that content has every acknowledged write, or the one known so far if that is later. */
    long completeAtMillis(CheckpointId origin, long lastSeqNo, long known) {
        Copy copy = importers.copyOf(this);
        Moment complete = copy == null ? null : copy.completeAsOf(origin, lastSeqNo);
        if (complete == null || Freshness.isUnknown(complete.ageMillis())) return known;
        return Math.max(known, node.fibers().wallMillis() - complete.ageMillis());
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
        return copy == null ? null : copy.asLeaderProof();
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
