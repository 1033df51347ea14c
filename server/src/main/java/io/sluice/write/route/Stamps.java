package io.sluice.write.route;

import io.sluice.id.ShardId;
import io.sluice.write.message.Stamp;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Numbers one sender's batches. Each shard has its own count, so a stuck shard makes no other keep receipts. */
final class Stamps {
    private final long sender;
    private final Map<ShardId, Count> counts = new HashMap<>();

    private static final class Count {
        final TreeSet<Long> open = new TreeSet<>();
        long next;
    }

    Stamps(long sender) {
        this.sender = sender;
    }

    synchronized Stamp open(ShardId shard) {
        Count count = counts.computeIfAbsent(shard, _ -> new Count());
        long number = count.next++;
        count.open.add(number);
        return new Stamp(sender, number, count.open.first());
    }

    synchronized void finish(ShardId shard, Stamp stamp) {
        Count count = counts.get(shard);
        if (count != null) count.open.remove(stamp.number());
    }

    synchronized void forget(Predicate<ShardId> deleted) {
        counts.keySet().removeIf(deleted);
    }
}
