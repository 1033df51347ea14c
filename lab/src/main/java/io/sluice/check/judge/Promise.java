package io.sluice.check.judge;

/** What a violation breaks. docs/testing/checking.md says what each covers. */
public enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    REFRESH,
    TOKEN,
    CATALOG,
    SERVICE,
    RECOVERY,
    CLEANUP
}
