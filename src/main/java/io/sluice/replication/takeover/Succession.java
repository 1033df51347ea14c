package io.sluice.replication.takeover;

import io.sluice.blob.Requests;
import io.sluice.common.ShardId;
import io.sluice.format.Head;
import io.sluice.format.Owner;
import io.sluice.format.Stored;

/** Says when a shard's past term can be forgotten. */
public final class Succession {
    private Succession() {}

    /** Whether no copy or takeover can need that term's packs or log again. Once true it stays true. */
    public static boolean isOver(Requests requests, ShardId shard, long term) {
        Stored<Owner> stored = Stored.owner(requests, shard);
        if (stored == null || stored.value().term() <= term) return false;
        Owner owner = stored.value();
        if (owner.isTombstone()) return true;
        Head.Entry entry = Stored.head(requests, owner.writer()).value().entry(shard, owner.term());
        return entry != null && entry.settled();
    }
}
