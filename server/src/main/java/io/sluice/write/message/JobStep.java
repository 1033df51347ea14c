package io.sluice.write.message;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.write.JobCounts;
import io.sluice.write.JobTally;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes a batch part of a job. Each of a job's writes has a position, the same whichever node sends it, and a shard applies them in that
 * order. So any node may send any step at any time, and is told the shard's {@link JobTally}.
 *
 * @param index the name that failures give
 * @param after the tally must have come this far, or the step has overtaken another
 * @param positions of the batch's operations, ascending
 * @param end where the tally stands once they are all done with
 * @param proceeds whether the job goes on after a conflict
 * @param writesBelow from this position on, the shard passes over what changes nothing, and stops at anything else. Only version 5 has it
 */
public record JobStep(
        long job, String index, long after, List<Long> positions, long end, boolean proceeds, long writesBelow) {
    public static final long ANYWHERE = Long.MAX_VALUE;

    /** A tally is in every manifest of its shard. */
    private static final int MAX_FAILURES = 5;

    /** More than a tally takes in a log record, with that many reasons of the longest. */
    public static final int MAX_TALLY_BYTES = MAX_FAILURES * (14 << 10);

    public JobStep(long job, String index, long after, List<Long> positions, long end, boolean proceeds) {
        this(job, index, after, positions, end, proceeds, ANYWHERE);
    }

    /** The same step, if it ends before that position. */
    public JobStep writingBelow(long position) {
        return position >= end ? this : new JobStep(job, index, after, positions, end, proceeds, position);
    }

    /** How many of its first operations may be applied, given the outcome of each that is known to change nothing. */
    public int allowed(JobTally tally, int length, IntFunction<@Nullable Outcome> foreseen) {
        for (int i = Math.max(passedBy(tally), countBelow(writesBelow)); i < length; i++) {
            if (!passesOver(foreseen.apply(i))) return i;
        }
        return length;
    }

    private boolean passesOver(@Nullable Outcome outcome) {
        if (outcome instanceof Outcome.Written written) return written.result() == Outcome.Result.NOOP;
        return proceeds && (outcome instanceof Outcome.Conflict || outcome instanceof Outcome.Missing);
    }

    /** Whether it would move the tally. After a failure, that can only be closed. */
    public boolean advances(JobTally tally) {
        return after <= tally.next()
                && tally.next() < end
                && (end == JobTally.CLOSED || !tally.counts().hasFailed());
    }

    /** How many of its first operations are done with already. */
    public int passedBy(JobTally tally) {
        return countBelow(tally.next());
    }

    private int countBelow(long position) {
        int found = Collections.binarySearch(positions, position);
        return found < 0 ? -found - 1 : found;
    }

    /** The tally after a batch, which may have been cut short or refused from some point on. */
    public JobTally count(JobTally before, List<Operation> operations, List<Outcome> outcomes) {
        JobCounts counts = before.counts();
        int done = passedBy(before);
        for (; done < outcomes.size() && !outcomes.get(done).isRefusal(); done++)
            counts = counts.plus(JobCounts.of(index, operations.get(done), outcomes.get(done), proceeds)
                            .withoutValues())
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
