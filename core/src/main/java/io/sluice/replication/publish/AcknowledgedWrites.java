package io.sluice.replication.publish;

import io.sluice.format.Manifest;
import io.sluice.replication.message.Acknowledged;
import io.sluice.runtime.Moment;
import io.sluice.shard.Freshness;
import java.util.ArrayDeque;
import java.util.Deque;

/** The writes of one term that are acknowledged and not yet published, for its copies to ask about. For fibers only. */
final class AcknowledgedWrites {
    /** The writes after those of the run before, up to {@code maxSeqNo}. */
    private record Run(long maxSeqNo, Moment acknowledgedAt, long refreshMillis) {}

    private final Deque<Run> unpublished = new ArrayDeque<>();
    private long maxSeqNo = -1;

    /** Call it before any client is told. A checkpoint may have had the record already. */
    void onAcknowledged(long seqNo, Moment now, long refreshMillis) {
        if (seqNo <= maxSeqNo) return;
        maxSeqNo = seqNo;
        // A slot's records are acknowledged together, so there are about as many runs as the log has slots.
        Run last = unpublished.peekLast();
        boolean joins = last != null
                && now.millis() - last.acknowledgedAt().millis() < WriterLog.INTERVAL_MILLIS / 2
                && last.refreshMillis() == refreshMillis;
        unpublished.add(new Run(seqNo, joins ? unpublished.removeLast().acknowledgedAt() : now, refreshMillis));
    }

    void onPublished(Manifest manifest) {
        maxSeqNo = Math.max(maxSeqNo, manifest.maxSeqNo());
        unpublished.removeIf(run -> run.maxSeqNo() <= manifest.maxSeqNo());
    }

    Acknowledged.Shard report(Manifest published) {
        if (unpublished.isEmpty())
            return new Acknowledged.Shard(
                    published.shard(), published.id(), -1, 0, Freshness.LONGEST_REFRESH_MILLIS, null);
        return new Acknowledged.Shard(
                published.shard(),
                published.id(),
                maxSeqNo,
                unpublished.getFirst().acknowledgedAt().ageMillis(),
                unpublished.stream().mapToLong(Run::refreshMillis).min().orElseThrow(),
                null);
    }
}
