package io.sluice.check.judge;

/** One thing that a history must satisfy. docs/testing/checking.md gives each in full. */
public enum Rule {
    ONE_WRITE_PER_SEQ_NO(Promise.P1),
    APPLIED_ONCE(Promise.P1),
    ONLY_SENT_WRITES(Promise.P1),
    NO_UNEXPLAINED_SEQ_NO(Promise.P1),
    REAL_TIME_ORDER(Promise.P1),
    BULK_ORDER(Promise.P1),
    FOLLOWS_PREDECESSOR(Promise.P1),
    REFUSAL_HAS_CAUSE(Promise.P1),
    GET_SEES_LATEST(Promise.P1),
    DURABLE_BEFORE_ACK(Promise.P1),
    DOCUMENTED_STATUS(Promise.P1),
    DELETE_IS_REMEMBERED(Promise.P1),
    REFUSED_CHANGES_NOTHING(Promise.P1),
    ACKNOWLEDGED_STAYS(Promise.P1),
    INDEXED_BY_ITS_OWN_RULES(Promise.P1),
    DELETES_ITS_MATCHES(Promise.P1, false),
    SCRIPT_APPLIED_ONCE(Promise.P1, false),
    JOB_APPLIED_ONCE(Promise.P1, false),
    REBUILT_EXACTLY(Promise.P1, false),
    REWOUND_TO_ITS_INSTANT(Promise.P1, false),
    WHOLE_ANSWER(Promise.P2),
    PAGE_IS_REPEATED(Promise.P2, false),
    EXACT_STATE(Promise.P2),
    EXACT_MATCHES(Promise.P2),
    EXACT_ORDER(Promise.P2),
    EXACT_FACETS(Promise.P2),
    EXACT_RANKING(Promise.P2),
    EXACT_OFFERS(Promise.P2, false),
    TRUE_NEIGHBOURS(Promise.P2, false),
    PUBLISHED_CHECKPOINT(Promise.P2),
    NEVER_BACKWARD(Promise.P2),
    FRESH_ENOUGH(Promise.P3),
    SHOWS_OVERDUE_WRITES(Promise.P3),
    HONEST_AGE(Promise.P3),
    HEALTHY_COPY_KEEPS_UP(Promise.P3, false),
    STALLED_PRIMARY_REFUSES(Promise.P3),
    PUBLISHED_IN_TURN(Promise.P3),
    SEALS_ARE_FINAL(Promise.P4),
    ONLY_OWNER_PUBLISHES(Promise.P4),
    FENCED_BEFORE_TAKEOVER(Promise.P4, false),
    SUCCESSOR_HAS_ALL(Promise.P4, false),
    ACK_WITHIN_TERM(Promise.P4),
    PUBLISHED_OBJECTS_EXIST(Promise.P5),
    KEPT_FOR_GRACE(Promise.P5),
    KEPT_FOR_LIVE_COPY(Promise.P5),
    REFRESH_IS_VISIBLE(Promise.REFRESH),
    TOKEN_IS_HONOURED(Promise.TOKEN),
    ONE_GENERATION(Promise.CATALOG),
    DELETED_TAKES_NO_WRITE(Promise.CATALOG, false),
    BLOCKED_TAKES_NO_WRITE(Promise.CATALOG, false),
    NOTHING_PASSES_A_BARRIER(Promise.CATALOG, false),
    CALM_FAILS_NOTHING(Promise.SERVICE, false),
    PLANNED_STOP_FAILS_NOTHING(Promise.SERVICE, false),
    WRITES_LEAVE_A_LAME_NODE(Promise.SERVICE, false),
    RECOVERS(Promise.RECOVERY),
    NO_CRASH(Promise.RECOVERY, false),
    MEMORY_IS_RETURNED(Promise.CLEANUP, false),
    BUCKET_IS_CLEAN(Promise.CLEANUP, false);

    final Promise promise;
    /** Whether every sound run has cases for it, so that a run without any is no pass. */
    final boolean required;

    Rule(Promise promise) {
        this(promise, true);
    }

    Rule(Promise promise, boolean required) {
        this.promise = promise;
        this.required = required;
    }
}
