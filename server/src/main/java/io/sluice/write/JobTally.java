package io.sluice.write;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;

/**
 * How far a job has got on one shard, and what came of it. It is logged with the writes that it counts, so the two cannot disagree.
 *
 * @param next the job's writes at lower positions are done with, and are never applied again
 */
public record JobTally(long job, long next, JobCounts counts) {
    /** The position of a job that may write no more. */
    public static final long CLOSED = Long.MAX_VALUE;

    public static JobTally readFrom(Decoder in) {
        return new JobTally(in.number(), in.number(), JobCounts.readFrom(in));
    }

    public void writeTo(Encoder out) {
        counts.writeTo(out.number(job).number(next));
    }
}
