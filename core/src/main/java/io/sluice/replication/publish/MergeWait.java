package io.sluice.replication.publish;

import io.sluice.replication.message.MergeReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides when a stored merge has been waited for enough. A replica that is left behind refuses searches until it has the merge, so
 * it is waited for as long as it gets nearer. But segments and deleted documents pile up meanwhile, so every wait ends. No merge goes
 * ahead unchecked: if no replica has it, the primary reads it back. See journal/waiting-for-replicas.md.
 */
final class MergeWait {
    /** A replica that has got no nearer for this long is not slow, but stuck. */
    static final long STUCK_MILLIS = 60_000;

    /** One that has stopped serving may be restarting, or may have lost the store for a moment. */
    static final long RETURN_MILLIS = 30_000;

    /** For a replica that was not serving anyway to hear of the merge and begin. */
    static final long NOTICE_MILLIS = 10_000;

    /** With the next, it ends the wait for a replica that only trickles, or keeps starting again. */
    private static final long LAST_RESORT_MILLIS = 10 * 60_000;

    private static final long SLOWEST_BYTES_PER_MILLI = 500;

    enum Verdict {
        WAIT,
        /** Read a byte of the object, to tell a stuck replica from a store that fails everybody. Then ask again. */
        PROBE,
        /** Check all of it, in the replicas' place. Then ask again. */
        READ_BACK,
        ADMIT,
        STORE_AGAIN
    }

    enum Standing {
        SERVING,
        ALIVE,
        ABSENT
    }

    /** @param idleMillis since it last said that it serves */
    record Replica(String node, Standing standing, long idleMillis, MergeReport report) {
        boolean says(MergeReport.State state) {
            return report.state() == state;
        }
    }

    /** For how long one replica is waited for. */
    private static final class Hope {
        long untilMillis = Long.MIN_VALUE;
        long progress;
        boolean hasServed;

        void extendTo(long millis) {
            untilMillis = Math.max(untilMillis, millis);
        }
    }

    private final Map<String, Hope> hopes = new HashMap<>();
    private final boolean isLarge;
    private final long sinceMillis;
    private final long lastResortMillis;
    private boolean checked;
    private boolean probed;

    /** @param isLarge whether a replica that returns without it would take long to catch up */
    MergeWait(long bytes, boolean isLarge, long nowMillis) {
        this.isLarge = isLarge;
        this.sinceMillis = nowMillis;
        this.lastResortMillis = nowMillis + LAST_RESORT_MILLIS + bytes / SLOWEST_BYTES_PER_MILLI;
    }

    Verdict judge(List<Replica> replicas, boolean shouldHaveReplicas, long nowMillis) {
        boolean anyReady = replicas.stream().anyMatch(replica -> replica.says(MergeReport.State.READY));
        if (!anyReady && replicas.stream().anyMatch(replica -> replica.says(MergeReport.State.BAD)))
            return Verdict.STORE_AGAIN;
        checked |= anyReady;
        boolean awaitsAny = false;
        boolean leavesAny = false;
        for (Replica replica : replicas) {
            if (replica.says(MergeReport.State.READY)) continue;
            long until = hopeFor(replica, nowMillis).untilMillis;
            boolean alive = replica.standing() != Standing.ABSENT;
            if (alive && !anyReady) until = Math.max(until, sinceMillis + NOTICE_MILLIS);
            awaitsAny |= nowMillis < until && (alive || isLarge);
            leavesAny |= alive && until > sinceMillis;
        }
        if (nowMillis < lastResortMillis) {
            probed &= !awaitsAny;
            if (awaitsAny) return Verdict.WAIT;
            if (leavesAny && !probed) return Verdict.PROBE;
        }
        return checked || (replicas.isEmpty() && !shouldHaveReplicas) ? Verdict.ADMIT : Verdict.READ_BACK;
    }

    private Hope hopeFor(Replica replica, long nowMillis) {
        Hope hope = hopes.computeIfAbsent(replica.node(), _ -> {
            Hope first = new Hope();
            if (replica.idleMillis() < RETURN_MILLIS) first.extendTo(nowMillis + RETURN_MILLIS - replica.idleMillis());
            return first;
        });
        long progress = replica.report().progress();
        boolean serves = replica.standing() == Standing.SERVING;
        if ((progress != 0 && progress != hope.progress) || (serves && !hope.hasServed))
            hope.extendTo(nowMillis + STUCK_MILLIS);
        if (progress != 0) hope.progress = progress;
        hope.hasServed |= serves;
        return hope;
    }

    /** The primary could not read the object either, so no replica is to blame so far. */
    void onStoreFailed(long nowMillis) {
        hopes.values().forEach(hope -> hope.extendTo(nowMillis + RETURN_MILLIS));
    }

    void onProbed() {
        probed = true;
    }

    void onReadBack() {
        checked = true;
    }
}
