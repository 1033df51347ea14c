package io.sluice.check.judge;

import io.sluice.check.history.Event.AliasRead;
import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.Step;
import java.util.List;
import java.util.function.Predicate;

/** An alias that is swapped from one generation of an index to the next always shows one of them, whole. */
record AliasJudge(List<Step> swaps, Verdict verdict, Limits limits) {
    void judge(AliasRead read) {
        Call call = read.call();
        if (call.status() != 200) {
            // An alias that is swapped in one step is never missing.
            boolean exists = swaps.stream().anyMatch(swap -> MarkJudge.isKnownTo(call, swap, limits));
            if (exists && call.status() / 100 == 4) verdict.check(Rule.ONE_GENERATION, call.status() == 429, read);
            return;
        }
        int oldest = highest(swap -> MarkJudge.isKnownTo(call, swap, limits));
        int newest = highest(swap -> !limits.before(call.end(), swap.call().start()));
        boolean whole = read.documents().size() == 1
                && read.documents().entrySet().stream()
                        .allMatch(generation -> generation.getValue() == read.wanted()
                                && generation.getKey() >= oldest
                                && generation.getKey() <= newest);
        verdict.check(Rule.ONE_GENERATION, whole, read, "from generation " + oldest + " to " + newest);
    }

    private int highest(Predicate<Step> chosen) {
        return swaps.stream().filter(chosen).mapToInt(Step::number).max().orElse(-1);
    }
}
