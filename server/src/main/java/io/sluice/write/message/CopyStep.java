package io.sluice.write.message;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.write.JobCounts;
import io.sluice.write.JobTally;

/**
 * Makes a batch part of a rebuild. Its operations say how some ids stood in one shard of the source, after a write that is in the log.
 * All steps as of one write agree, whoever sent them, so they may be repeated and come in any order. A shard refuses those as of an
 * earlier write than one that it has applied.
 */
public record CopyStep(long job, int sourceShard, long asOfSeqNo) {
    /** A shard keeps that number in a {@link JobTally} for each shard of the source. No job's number is as high as theirs. */
    public static final long FIRST_TALLY = 1L << 55;

    public JobTally tally() {
        return new JobTally(FIRST_TALLY + sourceShard, asOfSeqNo, JobCounts.NONE);
    }

    static CopyStep readFrom(Decoder in) {
        return new CopyStep(in.number(), in.count(), in.number());
    }

    void writeTo(Encoder out) {
        out.number(job).number(sourceShard).number(asOfSeqNo);
    }
}
