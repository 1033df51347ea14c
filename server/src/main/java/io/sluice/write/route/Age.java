package io.sluice.write.route;

import io.sluice.runtime.Moment;

/** How long ago a client's request reached this node, as near as that is known. */
public record Age(long leastMillis, long mostMillis) {
    public static final Age NONE = new Age(0, 0);

    /** Only the wall clock shows a suspension, and only it can jump ahead. */
    public Age plusTimeSince(Moment then) {
        return new Age(leastMillis + then.clock().millis() - then.millis(), mostMillis + then.ageMillis());
    }
}
