package io.sluice.replication.publish;

/**
 * Tells when waiting for the log's beat would gather nobody else. Clients that wait for each answer come in <i>rounds</i>: the log falls
 * idle, and then as many calls come as before. Where calls come whatever the log does, it is seldom idle, and its rounds are too long
 * to come again within a beat. Not thread-safe.
 */
final class ReturningCallers {
    private int calls;
    private int lastRound;
    private int expected;
    private boolean cut;

    void onCall() {
        calls++;
    }

    void onCut() {
        cut = true;
    }

    /** Every call has been answered. The shorter of two rounds counts, so that a passer-by is not waited for again. */
    void onIdle() {
        expected = Math.min(calls, lastRound);
        lastRound = calls;
        calls = 0;
        cut = false;
    }

    boolean haveBegun() {
        return !cut && calls > 0;
    }

    boolean areAllBack() {
        return haveBegun() && calls >= expected;
    }
}
