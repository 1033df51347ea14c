package io.sluice.check.fault;

/** The faults that {@code sluice check} injects. docs/testing/checking.md describes each. */
public enum FaultKind {
    KILL,
    TERMINATE,
    PAUSE,
    DOUBLE_FAILOVER,
    ZOMBIE,
    EMPTY_DISK,
    OLD_DISK,
    DAMAGED_FILES,
    WIPE_ALL,
    ISOLATE,
    PARTITION,
    RESET_CONNECTIONS,

    LOST_CONTROLLER,
    FAILING_ROLL,
    CLOCK_JUMP,
    STORE_RESTART,
    STORE_OUTAGE,
    HOSTILE_STORE,
    STALLED_FETCH,
    STALLED_PUBLISH,
    MOVE,
    REPLICA_COUNT,
    STALLED_CATALOG,
    PARTIAL_STORE,
    FULL_DISK,
    LARGE_READS,
    LOW_CAP,
    ZONE_LOSS,
    SLOW_JOIN,
    REPLACED_NODE,
    STUTTER,
    FIREWALL,
    NEW_ADDRESS,
    LATE_WRITES,
    FAILING_KEYS,
    CALM,
    ROLLING_RESTART,
    LAME_WRITER,
    FLOOD,
    DAMAGED_ROLL;

    /** Whether it waits for a healthy cluster, and no other fault runs beside it. */
    boolean runsAlone() {
        return this == CALM || this == ROLLING_RESTART || this == LAME_WRITER || this == FLOOD || this == DAMAGED_ROLL;
    }
}
