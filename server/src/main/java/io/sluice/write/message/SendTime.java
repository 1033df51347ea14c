package io.sluice.write.message;

import io.sluice.runtime.SafetyTimes;

/**
 * A call to primaries ends with the time of its sending, by the receiver's wall clock as far as the sender knows it. A primary
 * forgets a sender after ten minutes, and could then not tell a batch that was held up so long from a new one. So it turns away
 * a call with any other time than about now. It ends every reply with its own, which lets clocks disagree by any amount.
 */
public final class SendTime {
    private SendTime() {}

    public static boolean isCurrent(long sentMillis, long nowMillis) {
        return nowMillis - sentMillis <= SafetyTimes.CALL_MOST_BEHIND
                && sentMillis - nowMillis <= SafetyTimes.CALL_MOST_AHEAD;
    }
}
