package io.sluice.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.check.history.Event;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RewindJudgeTest {
    private static final long SECOND = 1_000_000;

    /** A listing got the prices 1, 2 and 3 at 10, 20 and 30 s, and the last of those is in doubt. */
    @ParameterizedTest
    @CsvSource({
        "15, 0, 1, true",
        "15, 1, 2, false",
        "25, 1, 2, true",
        "25, 0, 1, false",
        "25, 1, 1, false",
        "25, 2, 3, false",
        "35, 1, 2, true",
        "35, 2, 3, true"
    })
    void aRewindHasJustTheWritesBeforeItsInstant(long second, long maxSeqNo, long price, boolean passes) {
        Verdict verdict = new Verdict();
        new RewindJudge(List.of(), verdict, new Limits(0, 0))
                .judge(
                        new Event.Rewind(at(40), "index", second * SECOND, "", maxSeqNo, Map.of("item", price)),
                        List.of(pricing(1, 0), pricing(2, 1), pricing(3, -1)));
        assertThat(verdict.broken().isEmpty()).isEqualTo(passes);
    }

    private static Event.Pricing pricing(long price, long seqNo) {
        return new Event.Pricing(at(10 * price), "index", "item", price, seqNo);
    }

    private static Event.Call at(long second) {
        return new Event.Call("a", second * SECOND, second * SECOND + 1, 200, "");
    }
}
