package io.sluice.write.message;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.write.JobCounts;
import io.sluice.write.JobTally;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import java.util.Collections;
import java.util.List;

/**
 * Makes a batch part of a job. Each of a job's writes has a position, the same whichever node sends it, and a shard applies them in that
 * order. So any node may send any step at any time, and is told the shard's {@link JobTally}.
 *
 * @param index the name that failures give
 * @param after the tally must have come this far, or the step has overtaken another
 * @param positions of the batch's operations, ascending
 * @param end where the tally stands once they are all done with
 * @param proceeds whether the job goes on after a conflict
 */
public record JobStep(long job, String index, long after, List<Long> positions, long end, boolean proceeds) {
    /** A tally is in every manifest of its shard. */
    private static final int MAX_FAILURES = 5;

    /** Whether it would move the tally. After a failure, that can only be closed. */
    public boolean advances(JobTally tally) {
        return after <= tally.next()
                && tally.next() < end
                && (end == JobTally.CLOSED || !tally.counts().hasFailed());
    }

    /** How many of its first operations are done with already. */
    public int passedBy(JobTally tally) {
        int found = Collections.binarySearch(positions, tally.next());
        return found < 0 ? -found - 1 : found;
    }

    /** The tally after a batch, which may have been cut short or refused from some point on. */
    public JobTally count(JobTally before, List<Operation> operations, List<Outcome> outcomes) {
        JobCounts counts = before.counts();
        int done = passedBy(before);
        for (; done < outcomes.size() && !outcomes.get(done).isRefusal(); done++)
            counts = counts.plus(JobCounts.of(index, operations.get(done), outcomes.get(done), proceeds))
                    .withFirstFailures(MAX_FAILURES);
        return new JobTally(job, done == positions.size() ? end : positions.get(done), counts);
    }

    static JobStep readFrom(Decoder in) {
        return new JobStep(in.number(), in.string(), in.number(), in.list(Decoder::number), in.number(), in.flag());
    }

    void writeTo(Encoder out) {
        out.number(job).string(index).number(after);
        out.list(positions, (position, _) -> out.number(position)).number(end).flag(proceeds);
    }
}
