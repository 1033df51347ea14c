package io.sluice.write.primary;

import io.sluice.error.SluiceException;
import io.sluice.load.Passes;
import io.sluice.memory.Account;
import io.sluice.memory.MemoryLedger;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares a node's heap among its primaries, for unflushed documents and for amendments. A busy shard may use far
 * more than an equal share while the others leave it free. Both limits fall when the node's heap is short. Thread-safe.
 */
final class PrimaryMemory {
    static final long SHARD_UNFLUSHED_BYTES = 160 << 20;
    /** What Lucene buffers for plain text in which no word repeats. */
    static final int MOST_BYTES_FOR_A_CHARACTER = 14;

    private static final int SMALL_BATCH = 16;

    private static final Logger LOG = LoggerFactory.getLogger(PrimaryMemory.class);

    /** Lucene's writer, and the shard's queue, log and publisher. It is 50 KB until the first write. Its segments count apart. */
    private static final int BYTES_FOR_A_PRIMARY = 80 << 10;

    private final Account primaries;
    private final Account unflushed;
    private final Account amended;
    private final Account receipts;

    /** However full the heap is. Otherwise a moment's crowd of searches would refuse writes for the sake of a few receipts. */
    private final long leastForReceipts;

    private final ReplayRoom replayRoom = new ReplayRoom(this);
    private final Set<ShardDocuments> open = ConcurrentHashMap.newKeySet();

    /** Each write goes over these. Among thousands, one that holds nothing is left out until its next write. */
    private final Set<ShardDocuments> shards = ConcurrentHashMap.newKeySet();

    PrimaryMemory(MemoryLedger ledger) {
        primaries = ledger.account("writes.primaries");
        unflushed = ledger.account("writes.unflushed", ledger.heapBytes() / 8);
        amended = ledger.account("writes.amendments", ledger.heapBytes() / 16);
        receipts = ledger.account("writes.receipts", ledger.heapBytes() / 8);
        leastForReceipts = ledger.heapBytes() / 32;
    }

    /** See {@link BatchOutcomes#heapBytes}. */
    void countReceipts(long moreBytes) {
        if (moreBytes != 0) receipts.force(moreBytes);
    }

    /** Throws a 429 while receipts fill their account, which they leave within about a minute. Large batches are refused first. */
    void requireRoomForReceipt(int operations) {
        if (hasRoomForReceipt(operations)) return;
        // A refresh may have freed what stands in the way.
        updateAccounts();
        if (hasRoomForReceipt(operations)) return;
        receipts.countRefusal();
        throw SluiceException.rejected(
                "out of memory for the outcomes of the last minute's writes, of which failed ones take most."
                        + " This write was not applied; send it again shortly");
    }

    private boolean hasRoomForReceipt(int operations) {
        long room = Math.max(receipts.roomBytes(), leastForReceipts);
        return receipts.usedBytes() < (operations > SMALL_BATCH ? room / 4 * 3 : room);
    }

    /** Brings the accounts up to date. Refreshes and merges free memory without telling, so call it now and then. */
    void measure() {
        boolean many = Passes.USUAL.areMany(open.size());
        for (ShardDocuments shard : List.copyOf(shards)) {
            if (open.contains(shard) && (!many || counts(shard))) continue;
            shards.remove(shard);
            // A write may have come just before that.
            if (open.contains(shard) && counts(shard)) shards.add(shard);
        }
        updateAccounts();
    }

    private static boolean counts(ShardDocuments shard) {
        return shard.unflushedBytes() + shard.amendedBytes() + shard.pace().fedBytes() > 0
                || shard.pace().deciders() > 1;
    }

    private void updateAccounts() {
        unflushed.set(unflushedBytes());
        amended.set(amendedBytes());
    }

    /** How many threads may index a batch. */
    int threadsFor(ShardDocuments documents) {
        return shareOf(documents, LoadPace::threads);
    }

    /** How many may decide its writes. */
    int decidersFor(ShardDocuments documents) {
        return shareOf(documents, LoadPace::deciders);
    }

    /** Shards that want more than one thread share the cores. */
    private int shareOf(ShardDocuments documents, ToIntFunction<LoadPace> wish) {
        int wanted = wish.applyAsInt(documents.pace());
        if (wanted == 1) return 1;
        long rivals = shards.stream()
                .filter(shard -> wish.applyAsInt(shard.pace()) > 1)
                .count();
        return Math.clamp(documents.helpers().size() / Math.max(1, rivals), 1, wanted);
    }

    /** See {@link LoadPace#load}. */
    long fedBytes() {
        return shards.stream().mapToLong(shard -> shard.pace().fedBytes()).sum();
    }

    /** A batch on every core may index so much plain text unmeasured, and together they stay within the limit. */
    long trustedCharacters(ShardDocuments documents) {
        return unflushed.roomBytes()
                / MOST_BYTES_FOR_A_CHARACTER
                / documents.helpers().size();
    }

    ReplayRoom replayRoom() {
        return replayRoom;
    }

    void add(ShardDocuments documents) {
        if (open.add(documents)) primaries.force(BYTES_FOR_A_PRIMARY);
        shards.add(documents);
    }

    void remove(ShardDocuments documents) {
        if (open.remove(documents)) primaries.release(BYTES_FOR_A_PRIMARY);
        shards.remove(documents);
    }

    /** Flushes if a shard that has grown, or the node, is over its limit. The delay is what slows a bulk load down. */
    void relieve(ShardDocuments grown, boolean busy) {
        if (open.contains(grown)) shards.add(grown);
        updateAccounts();
        long unflushedLimit = unflushed.roomBytes();
        try {
            grown.flushIfALoadBegins();
            if (grown.unflushedBytes() > SHARD_UNFLUSHED_BYTES) grown.flush();
            // Others may have grown too, while their own threads waited for the same flush as this one.
            for (int left = shards.size(); left > 0 && unflushedBytes() > unflushedLimit; left--) {
                ShardDocuments largest = shards.stream()
                        .max(Comparator.comparingLong(ShardDocuments::unflushedBytes))
                        .orElse(grown);
                // A busy shard's next turn comes soon, and a quiet one's writes should not wait for its flush.
                long limit = busy || largest.equals(grown) ? unflushedLimit : unflushedLimit / 4 * 5;
                if (unflushedBytes() <= limit) break;
                largest.flushIf(() -> unflushedBytes() > limit && largest.unflushedBytes() > 0);
            }
            if (amended.usedBytes() > amended.roomBytes() / 4 * 3) {
                shards.stream()
                        .max(Comparator.comparingLong(ShardDocuments::amendedBytes))
                        .ifPresent(ShardDocuments::foldAmendments);
            }
        } catch (IOException | RuntimeException e) {
            LOG.debug("a shard could not flush; its writer has closed or has reported the failure", e);
        }
    }

    /** Every copy keeps amendments in its heap. Past the limit updates are indexed whole, until merges have made room. */
    boolean hasRoomToAmend() {
        return amendedBytes() < amended.roomBytes();
    }

    private long unflushedBytes() {
        long total = 0;
        for (ShardDocuments shard : shards) total += shard.unflushedBytes();
        return total;
    }

    private long amendedBytes() {
        long total = 0;
        for (ShardDocuments shard : shards) total += shard.amendedBytes();
        return total;
    }
}
