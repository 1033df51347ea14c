package io.sluice.blob;

/** When to stop repeating a request that gets no definite answer. A 503 SlowDown is asked about only after seconds of nothing else. */
@FunctionalInterface
public interface RetryLimit {
    RetryLimit NEVER = (_, _) -> false;
    RetryLimit AT_ONCE = (_, _) -> true;
    /** A store that is down is waited for. One that says no is not. */
    RetryLimit IF_REFUSED = (kind, _) -> kind == BlobException.Kind.REFUSED;

    /** Whether to stop after so many failed tries, the last of that kind. */
    boolean after(BlobException.Kind kind, int failures);
}
