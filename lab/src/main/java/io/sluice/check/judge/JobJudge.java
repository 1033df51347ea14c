package io.sluice.check.judge;

import io.sluice.check.history.Event;
import java.util.Set;

/** A job writes each of its matches once, unless it was cancelled first, and counts just those. */
record JobJudge(Verdict verdict) {
    void judge(Event.EndedJob job) {
        int once = job.documentsByTimesWritten().getOrDefault(1, 0);
        verdict.check(
                Rule.JOB_APPLIED_ONCE,
                Set.of(0, 1).containsAll(job.documentsByTimesWritten().keySet())
                        && (job.cancelled() || once == job.matches())
                        && job.countedAsWritten() == once
                        && job.countedOtherwise() == 0,
                job);
    }
}
