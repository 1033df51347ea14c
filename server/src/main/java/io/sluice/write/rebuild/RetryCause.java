package io.sluice.write.rebuild;

import io.sluice.id.ShardId;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Why a feed has had to try again since it last advanced. It tries for ever, so a failure that lasts must be told. Thread-safe. */
final class RetryCause {
    private static final Logger LOG = LoggerFactory.getLogger(RetryCause.class);

    /** Longer than a failover, or than it gives way to a burst of live writes. */
    static final long LASTING_MILLIS = 10_000;

    private final ShardId shard;
    private final LongSupplier clock;
    private @Nullable String reason;
    private long sinceMillis;
    private boolean logged;

    RetryCause(ShardId shard, LongSupplier clock) {
        this.shard = shard;
        this.clock = clock;
    }

    synchronized void onFailure(String why) {
        if (reason == null) sinceMillis = clock.getAsLong();
        reason = RunOutcome.brief(why);
        if (logged || lasting() == null) return;
        LOG.warn("{} cannot feed its rebuild, and goes on trying: {}", shard, reason);
        logged = true;
    }

    synchronized void onAdvance() {
        reason = null;
        logged = false;
    }

    /** The latest reason, or null unless the feed has stood still for a while. */
    synchronized @Nullable String lasting() {
        return clock.getAsLong() - sinceMillis >= LASTING_MILLIS ? reason : null;
    }
}
