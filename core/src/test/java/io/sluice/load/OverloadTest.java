package io.sluice.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class OverloadTest {
    private static final long LONG_WAIT_NANOS = 50_000_000;

    private final Overload overload = new Overload();
    private long nowMillis;

    @Test
    void takesSecondsOfQueueingAndEndsWithThem() {
        assertThat(after(1, LONG_WAIT_NANOS)).isFalse();
        assertThat(after(2, LONG_WAIT_NANOS)).isTrue();
        assertThat(after(2, 0)).isFalse();
    }

    @Test
    void aPauseIsNone() {
        assertThat(overload.given(LONG_WAIT_NANOS, 60_000)).isFalse();
    }

    private boolean after(int seconds, long delayNanos) {
        boolean overloaded = false;
        for (int i = 0; i < seconds * 5; i++) {
            nowMillis += 200;
            overloaded = overload.given(delayNanos, nowMillis);
        }
        return overloaded;
    }
}
