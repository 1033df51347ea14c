package io.sluice.replication.takeover;

import io.sluice.blob.Requests;
import io.sluice.format.Head;
import io.sluice.format.Owner;
import io.sluice.format.Stored;
import io.sluice.id.ShardId;
import java.util.HashMap;
import java.util.Map;

/**
 * Says when a shard's past term can be forgotten. Shards tend to pass to a successor together, so what one head shows
 * is kept for all of its shards. Each round of cleanup has its own.
 */
public final class TermExpiry {
    private final Requests requests;
    private final Map<ShardId, Long> settledTerms = new HashMap<>();

    public TermExpiry(Requests requests) {
        this.requests = requests;
    }

    /** Whether no copy or takeover can need that term's packs or log again. Once true it stays true. */
    public boolean isOver(ShardId shard, long term) {
        if (settledAfter(shard, term)) return true;
        Stored<Owner> stored = Stored.owner(requests, shard);
        // A tombstone that replaces a lost record starts the terms again.
        if (stored != null && stored.value().isTombstone()) return true;
        if (stored == null || stored.value().term() <= term) return false;
        for (Head.Entry entry :
                Stored.head(requests, stored.value().writer()).value().entries()) {
            if (entry.settled()) settledTerms.merge(entry.shard(), entry.term(), Math::max);
        }
        return settledAfter(shard, term);
    }

    /** Whether no copy or takeover of the shard can need anything of that writer, which is not asked. */
    public boolean isFreeOf(ShardId shard, String writer) {
        Stored<Owner> stored = Stored.owner(requests, shard);
        return stored != null
                && !stored.value().writer().equals(writer)
                && isOver(shard, stored.value().term() - 1);
    }

    /** Whether no shard that this head names can need its writer's packs or log again. */
    public boolean isUnneeded(Head head) {
        return head.logEnd() != Head.LOG_OPEN
                || head.entries().stream().allMatch(entry -> isOver(entry.shard(), entry.term()));
    }

    private boolean settledAfter(ShardId shard, long term) {
        return settledTerms.getOrDefault(shard, term) > term;
    }
}
