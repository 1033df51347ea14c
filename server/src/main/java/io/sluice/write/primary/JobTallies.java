package io.sluice.write.primary;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.runtime.SafetyTimes;
import io.sluice.write.JobCounts;
import io.sluice.write.JobTally;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/** The tallies of the jobs that write to a shard. Not thread-safe. Times are milliseconds on this process's monotonic clock. */
final class JobTallies {
    /** Nobody closes those that a restored shard has from its commit point. */
    private static final long KEEP_OPEN_MILLIS = Duration.ofDays(365).toMillis();

    private record Heard(JobTally tally, long atMillis) {}

    private final Map<Long, Heard> byJob = new TreeMap<>();

    JobTally of(long job) {
        Heard heard = byJob.get(job);
        return heard == null ? new JobTally(job, 0, JobCounts.NONE) : heard.tally();
    }

    void put(JobTally tally, long nowMillis) {
        byJob.put(tally.job(), new Heard(tally, nowMillis));
    }

    void forgetFrom(long job) {
        byJob.keySet().removeIf(other -> other >= job);
    }

    void expire(long nowMillis) {
        byJob.values()
                .removeIf(heard -> nowMillis - heard.atMillis()
                        >= (heard.tally().next() == JobTally.CLOSED ? SafetyTimes.ENDED_JOB_KEPT : KEEP_OPEN_MILLIS));
    }

    /** They come last, and are left out if there are none. */
    void writeTo(Encoder out, long nowMillis) {
        if (!byJob.isEmpty())
            out.list(
                    byJob.values(),
                    (heard, _) -> heard.tally().writeTo(out.number((nowMillis - heard.atMillis()) / 1000)));
    }

    void readFrom(Decoder in, long nowMillis) {
        for (int left = in.remaining() == 0 ? 0 : in.count(); left > 0; left--) {
            long atMillis = nowMillis - in.number() * 1000;
            put(JobTally.readFrom(in), atMillis);
        }
    }
}
