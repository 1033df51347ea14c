package io.sluice.replication.publish;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.blob.StoreHealth;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.format.Manifest;
import io.sluice.format.Owner;
import io.sluice.format.Stored;
import io.sluice.history.ChapterRoom;
import io.sluice.history.Chapters;
import io.sluice.id.ShardId;
import io.sluice.replication.message.Acknowledged;
import io.sluice.replication.message.NodeContext;
import io.sluice.replication.takeover.WitnessReceipts;
import io.sluice.replication.takeover.Witnesses;
import io.sluice.runtime.Moment;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.DeposedException;
import io.sluice.shard.Primary;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a node's primary side, under an id that is never used again. It ends for good when it meets a seal, and all
 * its primaries end with it. A primary that fails ends alone.
 */
public final class Writer {
    private static final Logger LOG = LoggerFactory.getLogger(Writer.class);
    private static final long STUCK_MILLIS = 2_000;
    private static final int MOST_CHAPTERS = 18;

    /** Hears of each stored head before the other nodes do. It may be given only the entries that are new. */
    @FunctionalInterface
    public interface Listener {
        void onPublished(Head head, List<Manifest> manifests, Moment sentAt, Acknowledged acknowledged);
    }

    private final NodeContext node;
    private final String id;
    private final RefreshPhases phases;
    private final WriterLog log;
    private final Hints hints;
    private final Packer packer;
    private final Publisher publisher;
    private final WriterCleanup cleanup;
    private final ChapterRoom chapterRoom;
    private final RestingShards resting;
    private final NavigableMap<ShardId, PrimaryTerm> primaryTerms = new TreeMap<>();
    private final AtomicLong unarchivedBytes = new AtomicLong();
    private volatile boolean running = true;
    private long fencedManifests;
    private @Nullable List<PrimaryTerm> inOrder;

    private Writer(NodeContext node, Stored<Head> head, WitnessReceipts receipts, Listener listener) {
        this.node = node;
        this.id = head.value().writer();
        this.phases = new RefreshPhases(node.now(), node.now() + WriterLog.millisToJustAfterBeat(node.fibers()));
        Requests requests = node.bucket().requests(Priority.URGENT, this::running);
        this.log = new WriterLog(node, id, requests, receipts, this::onSealed, this::onLogGrown);
        this.hints = new Hints(node, this, listener);
        this.packer = new Packer(node, this, requests, phases);
        this.publisher = new Publisher(node, this, hints, receipts, requests, head);
        this.cleanup = new WriterCleanup(node, this);
        this.resting = new RestingShards(node, this);
        // A chapter is about as large as a pack, so together they take what the replay of a log may.
        this.chapterRoom = new ChapterRoom(
                node.fibers(),
                node.memory(),
                Math.clamp(node.logBytes() / Math.max(1, node.packBytes()), 2, MOST_CHAPTERS));
    }

    /** Creates the head first: whoever finds this writer in an owner record must have something to seal. */
    public static Writer create(NodeContext node, Witnesses witnesses, Listener listener) {
        Head head = Head.empty(Keys.newWriterId(node.name(), node.fibers().random()));
        Requests.Outcome outcome = node.bucket()
                .requests(Priority.URGENT, () -> true)
                .write(Keys.head(head.writer()), head.encode(), BlobStore.Condition.ABSENT);
        if (!(outcome instanceof Requests.Outcome.Won won))
            throw new CancellationException("the new head was sealed at once");
        Writer writer = new Writer(node, new Stored<>(head, won.etag()), witnesses.begin(head.writer()), listener);
        writer.startFiber(() -> writer.log.run(writer::isPublishing));
        writer.startFiber(() -> writer.log.acknowledge(writer.publisher::wake));
        writer.startFiber(writer.packer::run);
        writer.startFiber(writer.publisher::run);
        writer.startFiber(writer.hints::sendHeartbeats);
        writer.startFiber(writer.cleanup::run);
        writer.startFiber(writer::watchBucket);
        LOG.info("writer {} started", writer.id);
        return writer;
    }

    public String id() {
        return id;
    }

    public boolean running() {
        return running;
    }

    public @Nullable PrimaryTerm primaryTerm(ShardId shard) {
        return primaryTerms.get(shard);
    }

    /**
     * Holds a claimed shard until it is released, it fails, or the writer ends. Throws {@link CancellationException} if the writer
     * has ended already, and anything else if this shard's disk or index failed. {@code onOpen} is told of the primary term
     * before it starts.
     *
     * @return false if the index was deleted before its primary opened, which leaves the other shards as they were
     */
    public boolean hold(WonTerm claim, Consumer<PrimaryTerm> onOpen) {
        checkRunning();
        ShardId shard = claim.shard();
        PrimaryTerm primaryTerm = new PrimaryTerm(node, this, claim);
        primaryTerms.put(shard, primaryTerm);
        inOrder = null;
        onOpen.accept(primaryTerm);
        Primary primary = null;
        try {
            try {
                primary = promote(claim, primaryTerm);
                primaryTerm.history().open(claim.base());
                replay(claim, primary);
            } catch (RuntimeException e) {
                if (node.host().isDeleted(shard)) return false;
                throw e;
            }
            primaryTerm.run(primary);
            cleanup.onReleased(
                    shard, claim.term(), primaryTerm.checkpoints().retention().oldestPack());
            return true;
        } catch (RuntimeException e) {
            boolean deposed = !running || e instanceof CancellationException || e instanceof DeposedException;
            Throwable cause = primaryTerm.failure() != null || deposed ? primaryTerm.failure() : e;
            forfeit(primaryTerm, primary, cause == null ? e : cause);
            if (cause != null) throw new IllegalStateException("the primary of " + shard + " failed", cause);
            return true;
        } finally {
            primaryTerms.remove(shard);
            inOrder = null;
            log.takeMark(shard);
            if (primary != null) close(primary, shard);
        }
    }

    /** Gives up a term that was claimed for this writer and has no primary, so that the next owner need not seal it. */
    public void forfeitUnopened(ShardId shard, long term) {
        publisher.forfeit(new Head.Forfeit(shard, term, null));
        cleanup.onReleased(shard, term, Retention.NO_PACK);
    }

    /** Lets a shard go that cannot publish a final checkpoint. Its successor replays this log, which stays open for the others. */
    private void forfeit(PrimaryTerm primaryTerm, @Nullable Primary primary, Throwable cause) {
        if (!running) return;
        LOG.warn("writer {} gives up {}: {}", id, primaryTerm.shard(), cause.toString());
        primaryTerm.fail(cause);
        packer.expectNoMore(primaryTerm);
        try {
            if (primary != null) node.fibers().perform(primary::stop);
            node.fibers().await(log.confirm());
        } catch (RuntimeException e) {
            end("it could not give up " + primaryTerm.shard() + ": " + e);
            return;
        }
        publisher.forfeit(primaryTerm.forfeit(log.confirmedSlots()));
        cleanup.onReleased(
                primaryTerm.shard(),
                primaryTerm.term(),
                primaryTerm.checkpoints().retention().oldestPack());
    }

    private Primary promote(WonTerm claim, PrimaryTerm primaryTerm) {
        CommitPoint base = claim.manifest() == null ? null : claim.manifest().commitPoint();
        PrimaryTermLink link = new PrimaryTermLink(node.fibers(), this, primaryTerm);
        return node.fibers().call(() -> node.host().promote(claim.shard(), claim.term(), base, link));
    }

    private void replay(WonTerm claim, Primary primary) {
        long start = node.now();
        Consumer<List<LogSlot.Item>> step = items -> {
            checkRunning();
            node.fibers()
                    .perform(() -> primary.replay(
                            items.stream().map(LogSlot.Item::payload).toList()));
        };
        Owner.Rewind rewind = claim.base().rewind();
        if (rewind != null) node.fibers().perform(primary::beginRewind);
        if (rewind == null) claim.log().replay(step, primary::allowGap);
        else
            new Chapters(
                            node.fibers(),
                            node.bucket()
                                    .requests(
                                            Priority.RECOVERY,
                                            () -> running && !node.host().isDeleted(claim.shard())),
                            chapterRoom)
                    .replay(rewind, step);
        LOG.info("replayed the log of {} in {} ms", claim.shard(), node.now() - start);
    }

    /** Stops acknowledging and publishing. The head stays as it is, for the next owner to seal. */
    public void end(String reason) {
        if (!running) return;
        running = false;
        LOG.warn("writer {} ends: {}", id, reason);
        log.end(new DeposedException("writer " + id + " ended: " + reason));
        packer.wake();
        publisher.wake();
        primaryTerms.values().forEach(PrimaryTerm::wake);
    }

    /** Why some of its shards have been refusing writes, or null. */
    public @Nullable String refusal() {
        if (!running) return null;
        String full = log.lastingRefusal();
        return full != null
                ? full
                : primaryTerms().stream()
                        .map(PrimaryTerm::publishingRefusal)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
    }

    /** Of those shards, or of all if there are none. */
    public Acknowledged acknowledged(List<ShardId> shards) {
        // A copy skips the slots below this, so it must stop at a write that may be acknowledged later.
        long slots = primaryTerms().stream()
                .mapToLong(primaryTerm -> primaryTerm.held().firstSlot())
                .reduce(log.confirmedSlots(), Math::min);
        Stream<PrimaryTerm> asked = shards.isEmpty()
                ? primaryTerms().stream()
                : shards.stream().map(primaryTerms::get).filter(Objects::nonNull);
        return new Acknowledged(
                slots,
                asked.map(PrimaryTerm::acknowledged).filter(Objects::nonNull).toList());
    }

    public WriterFigures figures() {
        if (!running) return new WriterFigures(1, fencedManifests, 0, 0, 0);
        return new WriterFigures(
                0,
                0,
                log.unpublishedBytes(),
                cleanup.backlog(),
                primaryTerms().stream()
                        .mapToLong(primaryTerm ->
                                primaryTerm.checkpoints().retention().heldCheckpoints())
                        .max()
                        .orElse(0));
    }

    /** Ends on meeting a seal. Whichever fiber meets one first, the same manifests are left unpublished. */
    public void onSealed(String object) {
        if (!running) return;
        fencedManifests = primaryTerms.values().stream()
                .filter(primaryTerm -> primaryTerm.checkpoints().hasUnpublished())
                .count();
        end("its " + object + " is sealed");
    }

    private boolean isPublishing() {
        return packer.isUploading()
                || primaryTerms.values().stream()
                        .anyMatch(primaryTerm -> primaryTerm.checkpoints().hasUnpublished());
    }

    /** A shard that pins much of the log publishes ahead of its refresh. Any thread may call it. */
    private void onLogGrown() {
        node.fibers().start(() -> {
            primaryTerms.values().stream()
                    .filter(each -> log.mark(each.shard()) != null)
                    .forEach(PrimaryTerm::wake);
            publisher.wake();
        });
    }

    private void watchBucket() {
        Requests requests = node.bucket().requests(Priority.URGENT, this::running);
        RefreshCallWatch calls = new RefreshCallWatch(node, this);
        while (running) {
            node.fibers().sleep(STUCK_MILLIS / 2);
            calls.review();
            // A writer whose writes fail cannot meet its seal by writing, and nobody seals one that has released every
            // shard.
            if (storeHealth().stuckWrite(STUCK_MILLIS) != null
                    && Stored.head(requests, id).value().sealed()) onSealed("head");
            if (primaryTerms.isEmpty() && storeHealth().hasStuckWriteUnder(Keys.logOf(id), STUCK_MILLIS))
                end("it holds no shard, and cannot write its log");
        }
    }

    /** The layout changed, which may add or drop copies. */
    public void onLayout() {
        publisher.wake();
    }

    void checkRunning() {
        if (!running) throw new CancellationException("writer " + id + " has ended");
    }

    List<PrimaryTerm> primaryTerms() {
        if (inOrder == null) inOrder = List.copyOf(primaryTerms.values());
        return inOrder;
    }

    int shardCount() {
        return primaryTerms.size();
    }

    long nextRefreshAfter(PrimaryTerm primaryTerm, long last, long intervalMillis) {
        long stretched = RefreshPhases.stretched(intervalMillis, log.intervalMillis());
        long shift = primaryTerm.isBusy() ? phases.betweenPhases(stretched) : 0;
        return shift + phases.nextAfter(last - shift, stretched, positionOf(primaryTerm), primaryTerms.size());
    }

    private int positionOf(PrimaryTerm primaryTerm) {
        if (phases.count() == 1) return 0;
        return Collections.binarySearch(primaryTerms(), primaryTerm, Comparator.comparing(PrimaryTerm::shard));
    }

    StoreHealth storeHealth() {
        return node.bucket().health();
    }

    /** What its shards' {@link RecentRecords} hold together. */
    AtomicLong unarchivedBytes() {
        return unarchivedBytes;
    }

    ChapterRoom chapterRoom() {
        return chapterRoom;
    }

    RestingShards resting() {
        return resting;
    }

    Packer packer() {
        return packer;
    }

    WriterLog log() {
        return log;
    }

    Publisher publisher() {
        return publisher;
    }

    private void close(Primary primary, ShardId shard) {
        try {
            node.fibers().perform(primary::close);
        } catch (RuntimeException e) {
            LOG.warn("could not close the primary of {}", shard, e);
        }
    }

    void startFiber(Runnable body) {
        node.fibers().start(() -> {
            try {
                body.run();
            } catch (CancellationException _) {
                // The writer ended while a request was being retried.
            } catch (BlobException | CorruptDataException e) {
                end(String.valueOf(e.getMessage()));
            }
        });
    }
}
