package io.sluice.check.judge;

import io.sluice.check.history.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A rewound shard holds just the writes up to some sequence number. Unless a clock was wrong meanwhile, those include all that were
 * acknowledged before the instant and none that was sent after it, and the rewind is not refused.
 */
record RewindJudge(List<Event.Fault> faults, Verdict verdict, Limits limits) {
    /** A process reads its false clock's setting once a second. */
    private static final long CLOCK_SETTLES = 2_000 * Limits.MILLI;

    /** An id's writes are in the order in which they were sent, and only its last can be in doubt. */
    void judge(Event.Rewind rewind, List<Event.Pricing> writes) {
        boolean clocksRight = faults.stream()
                .noneMatch(fault -> fault.kind().equals("clock_jump")
                        && fault.start() <= rewind.call().end()
                        && fault.end() + CLOCK_SETTLES >= rewind.call().start());
        if (!rewind.refusal().isEmpty()) {
            if (clocksRight) verdict.check(Rule.REWOUND_TO_ITS_INSTANT, false, rewind);
            return;
        }
        Map<String, Long> expected = new TreeMap<>();
        List<Event.Pricing> misplaced = new ArrayList<>();
        for (Event.Pricing write : writes) {
            boolean included = write.seqNo() < 0
                    ? rewind.prices().getOrDefault(write.id(), 0L) == write.price()
                            && expected.getOrDefault(write.id(), 0L) != write.price()
                    : write.seqNo() <= rewind.maxSeqNo();
            if (included) expected.put(write.id(), write.price());
            if (included
                    ? limits.before(
                            rewind.instant() + Limits.MILLI, write.call().start())
                    : write.seqNo() >= 0 && limits.before(write.call().end(), rewind.instant())) misplaced.add(write);
        }
        expected.values().removeIf(price -> price == 0);
        verdict.check(
                Rule.REWOUND_TO_ITS_INSTANT,
                expected.equals(rewind.prices()) && (misplaced.isEmpty() || !clocksRight),
                rewind,
                expected,
                misplaced);
    }
}
