package io.sluice.teststore.fault;

/** A request cap with one second of burst. It starts full. Not thread-safe. */
final class TokenBucket {
    private double tokens = Double.MAX_VALUE;
    private long refilledNanos;

    boolean hasToken(double perSecond, long nowNanos) {
        tokens = Math.min(Math.max(1, perSecond), tokens + (nowNanos - refilledNanos) / 1e9 * perSecond);
        refilledNanos = nowNanos;
        return tokens >= 1;
    }

    void take() {
        tokens--;
    }
}
