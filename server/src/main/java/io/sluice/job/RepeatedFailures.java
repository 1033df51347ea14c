package io.sluice.job;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Arrays;

/** Tells when a job has failed on this node so often, without getting any further, that another try is of no use. Thread-safe. */
final class RepeatedFailures {
    /** One read may be garbled on its way, and one run may meet a race. */
    static final int MOST = 3;

    private record Streak(int checkpointHash, int length) {}

    private final Cache<Long, Streak> streaks =
            Caffeine.newBuilder().expireAfterWrite(Duration.ofHours(1)).build();

    /**
     * Counts a failure, and says whether the job must end with it.
     *
     * @param checkpoint how far the job had got
     */
    boolean isLast(long job, byte[] checkpoint) {
        Streak streak = streaks.asMap()
                .merge(
                        job,
                        new Streak(Arrays.hashCode(checkpoint), 1),
                        (old, next) -> old.checkpointHash() == next.checkpointHash()
                                ? new Streak(old.checkpointHash(), old.length() + 1)
                                : next);
        return streak != null && streak.length() >= MOST;
    }

    void forget(long job) {
        streaks.invalidate(job);
    }
}
