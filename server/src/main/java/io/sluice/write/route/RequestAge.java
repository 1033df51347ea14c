package io.sluice.write.route;

import io.sluice.runtime.Moment;

/** How long ago a client's request reached this node, as near as that is known. */
public record RequestAge(long leastMillis, long mostMillis) {
    public static final RequestAge NONE = new RequestAge(0, 0);

    /** Only the wall clock shows a suspension, and only it can jump ahead. */
    public RequestAge plusTimeSince(Moment then) {
        return new RequestAge(leastMillis + then.clock().millis() - then.millis(), mostMillis + then.ageMillis());
    }
}
