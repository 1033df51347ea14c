package io.sluice.check.judge;

import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Attempt;
import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.Reading;
import io.sluice.check.history.Event.Step;
import java.util.List;

/** One scope's marks: what was refused never shows, what was acknowledged stays, and each is indexed as it was written. */
record MarkJudge(List<Attempt> attempts, List<Step> steps, Verdict verdict, Limits limits) {
    void judge(List<Reading> readings) {
        for (Attempt attempt : attempts) {
            Call call = attempt.call();
            List<Reading> showing = readings.stream()
                    .filter(reading -> reading.marks().containsKey(attempt.mark()))
                    .toList();
            if (wasRefused(attempt) && !readings.isEmpty())
                verdict.check(Rule.REFUSED_CHANGES_NOTHING, showing.isEmpty(), attempt);
            for (Reading reading : readings) {
                long completeUntil = attempt.binding() ? reading.call().start() : reading.completeUntil();
                if (call.status() / 100 == 2 && limits.before(call.end(), completeUntil))
                    verdict.check(
                            Rule.ACKNOWLEDGED_STAYS,
                            reading.marks().containsKey(attempt.mark()),
                            attempt,
                            "missing from " + reading.call());
            }
            if (!steps.isEmpty() && !showing.isEmpty()) judgeIndexing(attempt, showing);
        }
    }

    /** A write that "was not saved" may have stored its new field first. Only a 4xx says that nothing changed. */
    private static boolean wasRefused(Attempt attempt) {
        Call call = attempt.call();
        return call.status() / 100 == 4
                || call.status() == Event.NOT_SENT
                || (!attempt.scope().equals(Attempt.CATALOG) && call.error().contains("was not saved"));
    }

    private void judgeIndexing(Attempt write, List<Reading> showing) {
        Call call = write.call();
        int must = 0;
        int may = 0;
        for (Step step : steps) {
            if (isKnownTo(call, step, limits)) must |= 1 << step.number();
            if (call.status() / 100 != 2
                    || !limits.before(call.end(), step.call().start())) may |= 1 << step.number();
        }
        List<Integer> seen = showing.stream()
                .map(reading -> reading.marks().getOrDefault(write.mark(), 0))
                .distinct()
                .toList();
        verdict.check(
                Rule.INDEXED_BY_ITS_OWN_RULES,
                seen.size() == 1 && (must & ~seen.getFirst()) == 0 && (seen.getFirst() & ~may) == 0,
                write,
                "as bits, indexed with the steps " + seen + "; must have " + must + " and may have " + may);
    }

    /** A step that was stored but not acknowledged binds only its own node, until the others' lists are too old to use. */
    static boolean isKnownTo(Call request, Step step, Limits limits) {
        long delay = step.binding() || request.node().equals(step.call().node()) ? 0 : Limits.CATALOG_AGE;
        return step.call().status() == 200 && limits.before(step.call().end() + delay, request.start());
    }
}
