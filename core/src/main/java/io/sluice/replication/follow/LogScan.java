package io.sluice.replication.follow;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.format.Owner;
import io.sluice.format.SlotShards;
import io.sluice.format.Stored;
import io.sluice.id.ShardId;
import io.sluice.memory.MemoryClaim;
import io.sluice.replication.message.NodeContext;
import io.sluice.replication.takeover.LaterSlots;
import io.sluice.runtime.Moment;
import io.sluice.shard.ImportHost;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One reading of a writer's log, for all the copies on this node that follow it, to learn which shards have records there. */
final class LogScan {
    private static final Logger LOG = LoggerFactory.getLogger(LogScan.class);

    /** Each read past the end is wasted, so it reads one more slot ahead for every so many that it has found. */
    private static final int SLOTS_PER_READ_AHEAD = 6;

    private static final int MAX_READS = 4;

    /** Enough for a load's 200 slots a second, a quarter of a second away. */
    private static final int MAX_READS_OF_A_LEADER = 64;

    private static final long NOT_IN_THIS_LOG = -1;

    private sealed interface Found {}

    /** A free slot, or the seal. */
    private record End(boolean sealed, Moment readAt) implements Found {}

    private record Records(Map<ShardTerm, Long> maxSeqNos, Map<ShardTerm, List<byte[]>> imported) implements Found {}

    private record Damaged(byte[] bytes) implements Found {}

    private record ShardTerm(ShardId shard, long term) {}

    private final NodeContext node;
    private final String writer;
    private final List<Copy> copies;

    LogScan(NodeContext node, String writer, List<Copy> copies) {
        this.node = node;
        this.writer = writer;
        this.copies = copies;
    }

    /** Reads what some of the copies need. The others learn from the same slots. Returns how many it has read.
     *
     * @param expected about how many there are in a leader's log
     */
    int readFor(List<Copy> needy, int expected) {
        int found = 0;
        Requests requests = requestsFor(needy);
        Deque<CompletableFuture<Found>> reads = new ArrayDeque<>();
        try {
            long slot = firstNeeded(needy, 0);
            for (; slot != NOT_IN_THIS_LOG; found++) {
                for (int window = window(found, expected, reads.size()); reads.size() < window; ) {
                    String key = Keys.log(writer, slot + reads.size());
                    reads.add(node.fibers().supply(() -> read(requests, key)));
                }
                Found read = node.fibers().await(reads.remove());
                if (read instanceof End end && !isTheEnd(requests, slot, end)) break;
                tell(slot, read);
                // A head may have let the copies skip slots meanwhile, and forfeited terms have ranges of their own.
                long next = firstNeeded(needy, slot + 1);
                for (; slot + 1 < next && !reads.isEmpty(); slot++) reads.remove();
                slot = next;
            }
        } catch (CancellationException _) {
            // The copies were closed meanwhile, or have heard of a later term.
        } catch (CorruptDataException e) {
            LOG.error("cannot follow the log of {}: {}", writer, e.getMessage());
        }
        copies.forEach(Copy::reviewFreshness);
        return Math.max(0, found - 1);
    }

    /** Tells the copies if the slot is still free. Returns false if it is taken. */
    boolean probe(long slot) {
        Requests requests = requestsFor(copies);
        try {
            Moment sentAt = Moment.now(node.fibers());
            if (requests.get(Keys.log(writer, slot)) != null) return false;
            if (mayBeDeleted(requests, slot)) return true;
            for (Copy copy : copies) {
                if (nextSlot(copy) != NOT_IN_THIS_LOG) copy.unseen().onFreeSlot(slot, sentAt);
            }
        } catch (CancellationException | CorruptDataException _) {
            // The copies have moved on, or the head is damaged, which its readers report.
        }
        return true;
    }

    private Requests requestsFor(List<Copy> needy) {
        return node.bucket()
                .requests(Priority.URGENT, () -> needy.stream().anyMatch(copy -> nextSlot(copy) != NOT_IN_THIS_LOG));
    }

    /** A leader's log is read in rounds. A read that was sent later than one which finds the end might fetch a slot in vain. */
    private int window(int found, int expected, int underWay) {
        if (node.importHost() == null || node.bucket().budget().wasRefusedLately())
            return Math.min(MAX_READS, 1 + found / SLOTS_PER_READ_AHEAD);
        return underWay > 0 ? 0 : Math.min(MAX_READS_OF_A_LEADER, 1 + Math.max(found, expected + expected / 4));
    }

    private long firstNeeded(List<Copy> needy, long from) {
        return needy.stream()
                .mapToLong(this::nextSlot)
                .filter(slot -> slot >= from)
                .min()
                .orElse(NOT_IN_THIS_LOG);
    }

    private long nextSlot(Copy copy) {
        Owner.LogRange unread = copy.unseen().unread();
        return copy.isOpen() && unread != null && unread.writer().equals(writer) ? unread.from() : NOT_IN_THIS_LOG;
    }

    /** A slot is also free if cleanup has deleted it, or the store has lost it. */
    private boolean isTheEnd(Requests requests, long slot, End end) {
        boolean lost = !end.sealed() && isMissing(requests, slot);
        if (mayBeDeleted(requests, slot)) return false;
        if (lost) throw new CorruptDataException(Keys.log(writer, slot) + " is missing, though later slots are there");
        return true;
    }

    /** The next slot shows most gaps. A listing reaches past any, and is worth its cost once the log has gone unwatched for a while. */
    private boolean isMissing(Requests requests, long slot) {
        Optional<BlobStore.Start> next = Optional.ofNullable(requests.getStart(Keys.log(writer, slot + 1), 1));
        BooleanSupplier isStillFree = () -> requests.getStart(Keys.log(writer, slot), 1) == null;
        boolean unwatched = copies.stream()
                .anyMatch(copy ->
                        nextSlot(copy) == slot && copy.unseen().unwatchedMillis() > LogWatch.READ_LOG_AFTER_MILLIS);
        if (next.isPresent() ? !isStillFree.getAsBoolean() : !unwatched) return false;
        return new LaterSlots(node.fibers(), requests, writer)
                        .proveStored(slot, List.of(CompletableFuture.completedFuture(next)))
                && isStillFree.getAsBoolean();
    }

    private void tell(long slot, Found found) {
        for (Copy copy : copies) {
            if (nextSlot(copy) != slot) continue;
            UnseenWrites unseen = copy.unseen();
            switch (found) {
                case End end -> unseen.onEndOfLog(end.sealed(), end.readAt());
                case Records records -> {
                    ShardTerm own = new ShardTerm(copy.shard(), unseen.term());
                    unseen.onSlot(records.maxSeqNos().getOrDefault(own, -1L));
                    ImportHost importers = node.importHost();
                    if (importers != null)
                        importers.onRecords(
                                own.shard(),
                                own.term(),
                                slot,
                                records.imported().getOrDefault(own, List.of()));
                }
                case Damaged damaged -> {
                    if (!SlotShards.mayInclude(damaged.bytes(), copy.shard())) unseen.onSlot(-1);
                }
            }
        }
    }

    /** Cleanup deletes a slot only once the head says so. */
    private boolean mayBeDeleted(Requests requests, long slot) {
        Head head = Stored.head(requests, writer).value();
        return head.logStart() > slot || head.logEnd() != Head.LOG_OPEN;
    }

    private Found read(Requests requests, String key) {
        Moment sentAt = Moment.now(node.fibers());
        BlobStore.Blob stored = requests.get(key);
        return stored == null ? new End(false, sentAt) : node.fibers().call(() -> decode(key, stored.bytes(), sentAt));
    }

    private Found decode(String key, byte[] bytes, Moment sentAt) {
        try (MemoryClaim memory = node.memory().open()) {
            memory.force(bytes.length + (long) LogSlot.plainLength(bytes, bytes.length));
            LogSlot slot = LogSlot.decoderAt(key).apply(bytes);
            if (slot.seal()) return new End(true, sentAt);
            Map<ShardTerm, Long> maxSeqNos = new HashMap<>();
            Map<ShardTerm, List<byte[]>> imported = new HashMap<>();
            for (LogSlot.Item item : slot.items()) {
                ShardTerm of = new ShardTerm(item.shard(), item.term());
                maxSeqNos.merge(of, node.host().maxSeqNoOf(item.payload()), Math::max);
                if (node.importHost() != null)
                    imported.computeIfAbsent(of, _ -> new ArrayList<>()).add(item.payload());
            }
            return new Records(maxSeqNos, imported);
        } catch (CorruptDataException _) {
            return LogSlot.isSeal(key, bytes) ? new End(true, sentAt) : new Damaged(bytes);
        }
    }
}
