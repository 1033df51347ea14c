package io.sluice.shard;

/** An instant at which a copy's checkpoint was shown to be the latest. */
@FunctionalInterface
public interface Freshness {
    /** A copy refuses searches once its proof is older than this. */
    long LIMIT_MILLIS = 10_000;

    /** The time since that instant, by whichever clock shows more. It grows from call to call. */
    long ageMillis();
}
