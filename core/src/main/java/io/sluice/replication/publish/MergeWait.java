package io.sluice.replication.publish;

import io.sluice.replication.message.MergeReport;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides when a stored merge has been waited for enough. Waiting costs only a few more segments, while a replica that is
 * left behind refuses searches until it has the merge. So a replica is waited for as long as it gets nearer, and no merge
 * goes ahead that its replicas could not check.
 */
final class MergeWait {
    /** A replica that has got no nearer for this long is not slow, but stuck. */
    static final long STUCK_MILLIS = 60_000;

    enum Verdict {
        WAIT,
        ADMIT,
        STORE_AGAIN
    }

    private record Seen(long progress, long sinceMillis) {}

    private final Map<String, Seen> seen = new HashMap<>();

    Verdict judge(Map<String, MergeReport> replicas, long nowMillis) {
        boolean anyReady = replicas.values().stream().anyMatch(report -> report.state() == MergeReport.State.READY);
        if (!anyReady && replicas.values().stream().anyMatch(report -> report.state() == MergeReport.State.BAD))
            return Verdict.STORE_AGAIN;
        if (!anyReady) return replicas.isEmpty() ? Verdict.ADMIT : Verdict.WAIT;
        boolean anyGettingNearer = false;
        for (Map.Entry<String, MergeReport> replica : replicas.entrySet()) {
            MergeReport report = replica.getValue();
            if (report.state() == MergeReport.State.READY) continue;
            Seen last = seen.merge(
                    replica.getKey(),
                    new Seen(report.progress(), nowMillis),
                    (before, now) -> before.progress() == now.progress() ? before : now);
            anyGettingNearer |= nowMillis - last.sinceMillis() < STUCK_MILLIS;
        }
        return anyGettingNearer ? Verdict.WAIT : Verdict.ADMIT;
    }
}
