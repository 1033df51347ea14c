package io.sluice.write.message;

/**
 * A call to primaries ends with the time of its sending, by the receiver's wall clock as far as the sender knows it. A primary
 * forgets a sender after ten minutes, and could then not tell a batch that was held up so long from a new one. So it turns away
 * a call with any other time than about now. It ends every reply with its own, which lets clocks disagree by any amount.
 */
public final class SendTime {
    private static final long MOST_BEHIND_MILLIS = 120_000;

    /** A write may be applied so long after its sender has given up. */
    private static final long MOST_AHEAD_MILLIS = 2_000;

    private SendTime() {}

    public static boolean isCurrent(long sentMillis, long nowMillis) {
        return nowMillis - sentMillis <= MOST_BEHIND_MILLIS && sentMillis - nowMillis <= MOST_AHEAD_MILLIS;
    }
}
