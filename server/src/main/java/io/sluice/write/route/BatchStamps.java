package io.sluice.write.route;

import io.sluice.id.ShardId;
import io.sluice.write.message.BatchStamp;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Numbers one sender's batches. Each shard has its own count, so a stuck shard makes no other keep receipts. */
final class BatchStamps {
    /** Each shard sees a sender of its own, since a restored shard has the receipts of the one that it came from. */
    private long nextSender;

    private final Map<ShardId, Count> counts = new HashMap<>();

    private static final class Count {
        final TreeSet<Long> open = new TreeSet<>();
        final long sender;
        long next;

        Count(long sender) {
            this.sender = sender;
        }
    }

    BatchStamps(long firstSender) {
        this.nextSender = firstSender;
    }

    synchronized BatchStamp open(ShardId shard) {
        Count count = counts.computeIfAbsent(shard, _ -> new Count(nextSender++));
        long number = count.next++;
        count.open.add(number);
        return new BatchStamp(count.sender, number, count.open.first());
    }

    synchronized void finish(ShardId shard, BatchStamp stamp) {
        Count count = counts.get(shard);
        if (count != null) count.open.remove(stamp.number());
    }

    synchronized void forget(Predicate<ShardId> deleted) {
        counts.keySet().removeIf(deleted);
    }
}
