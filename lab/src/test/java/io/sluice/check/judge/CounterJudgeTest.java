package io.sluice.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Call;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CounterJudgeTest {
    /** The first sale was acknowledged, and the second ended with that status. */
    @ParameterizedTest
    @CsvSource({
        "200, '', 5, 3, true",
        "200, '', 1, 2, false",
        "200, '', 9, 4, false",
        "200, '', 5, 4, false",
        "200, '', 21, 3, false",
        "0, '', 1, 2, true",
        "0, '', 5, 3, true",
        "0, '', 9, 4, false",
        "503, was not saved, 5, 3, false",
        "429, '', 1, 2, true",
        "409, '', 1, 2, false"
    })
    void theCounterShowsEachSaleAsOftenAsItsAnswerAllows(
            int status, String error, long taken, long version, boolean passes) {
        Call acknowledged = new Call("a", 0, 1, 200, "");
        Verdict verdict = new Verdict();
        new CounterJudge(verdict)
                .judge(new Event.Counter(
                        acknowledged,
                        "item",
                        List.of(acknowledged, new Call("a", 0, 1, status, error)),
                        taken,
                        version));
        assertThat(verdict.broken().isEmpty()).isEqualTo(passes);
    }
}
