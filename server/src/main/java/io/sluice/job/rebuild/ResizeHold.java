package io.sluice.job.rebuild;

import io.sluice.write.rebuild.Switch;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** For how long a split or shrink may hold writes at its end. No operator is there to raise {@code max_wait}, or to give up. */
final class ResizeHold {
    static final int MOST_LONG_TRIES = 20;

    private Duration maxWait = Switch.DEFAULT_MAX_WAIT;
    private long copiedBefore;
    private int longTries;

    Duration maxWait() {
        return maxWait;
    }

    /** A try counts only if more changes have been copied since the last. So an outage, which stops those too, ends nothing. */
    void onTooSlow(long copiedSoFar) {
        if (maxWait.equals(Switch.LONGEST_WAIT) && copiedSoFar > copiedBefore) longTries++;
        copiedBefore = copiedSoFar;
        maxWait = Collections.min(List.of(maxWait.multipliedBy(2), Switch.LONGEST_WAIT));
    }

    boolean isHopeless() {
        return longTries >= MOST_LONG_TRIES;
    }
}
