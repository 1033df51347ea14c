package io.sluice.write.message;

/**
 * A call to primaries ends with the time of its sending, by the receiver's wall clock as far as the sender knows it. A primary
 * forgets a sender after ten minutes, and could then not tell a batch that was held up so long from a new one. So it turns away
 * a call with any other time than about now, and ends its reply with its own, which lets clocks disagree by any amount.
 */
public final class Postmark {
    private static final long TOLERANCE_MILLIS = 120_000;

    private Postmark() {}

    public static boolean isCurrent(long sentMillis, long nowMillis) {
        return Math.abs(nowMillis - sentMillis) <= TOLERANCE_MILLIS;
    }
}
