package io.sluice.index;

import java.time.Duration;

/** For tests in which only a read may find damage. */
public final class Unaudited {
    private Unaudited() {}

    public static IndexResources resources() {
        return new IndexResources(new IndexResources.Limits(1 << 20, 1 << 30, Duration.ofDays(1)));
    }
}
