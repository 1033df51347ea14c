package io.sluice.check.judge;

import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Call;

/** A script that was acknowledged is applied once, one that was refused never, and one in doubt at most once. */
record CounterJudge(Verdict verdict) {
    void judge(Event.Counter counter) {
        long applied = 0;
        for (int position = 0; position < counter.sales().size(); position++) {
            Call sale = counter.sales().get(position);
            long times = (counter.taken() >> (2 * position)) & 3;
            applied += times;
            boolean fits = sale.status() / 100 == 2 ? times == 1 : times == 0 || (times == 1 && isInDoubt(sale));
            // Buyers of one item never conflict, and the scripts are right. Only overload may refuse one.
            boolean hasCause = sale.status() / 100 != 4 || sale.status() == 429;
            verdict.check(
                    Rule.SCRIPT_APPLIED_ONCE,
                    fits && hasCause,
                    sale,
                    counter.call(),
                    counter.id() + " shows it " + times + " times");
        }
        verdict.check(
                Rule.SCRIPT_APPLIED_ONCE,
                (counter.taken() >> (2 * counter.sales().size())) == 0 && counter.version() == 1 + applied,
                counter.call(),
                "%s has lost %d in %d sales, and is at version %d"
                        .formatted(counter.id(), counter.taken(), applied, counter.version()));
    }

    private static boolean isInDoubt(Call call) {
        return call.status() == Event.NO_ANSWER
                || (call.status() >= 500 && !call.error().contains("was not saved"));
    }
}
