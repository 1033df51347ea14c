package io.sluice.write.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.error.SluiceException;
import io.sluice.write.Document;
import io.sluice.write.MarkerKey;
import io.sluice.write.Revision;
import io.sluice.write.message.FeedState;
import io.sluice.write.primary.ChangeRun;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RunOutcomeTest {
    @Test
    void theCursorStopsBeforeARefusalThatItCannotName() {
        List<ChangeRun.Change> changes = IntStream.range(0, 150)
                .mapToObj(n -> new ChangeRun.Change(
                        MarkerKey.ofDocument("" + n),
                        2L * n,
                        new Document("" + n, new Revision(1, 2L * n, 1), null, new byte[0]),
                        false))
                .toList();
        Map<String, SluiceException> reasons = changes.stream()
                .collect(Collectors.toMap(change -> change.key().id(), _ -> SluiceException.mapping("unfit")));
        FeedState full = RunOutcome.of(FeedState.START, new ChangeRun(changes, 298, 298, 0), reasons, 1_000);
        assertThat(full).isEqualTo(new FeedState(199, 100, 50, false, full.refused()));
        assertThat(full.refused()).hasSize(100);
        assertThat(RunOutcome.ofRetry(full, new ChangeRun(changes.subList(0, 100), 199, 298, 0), Map.of(), 1_000))
                .isEqualTo(new FeedState(199, 100, 50, false, List.of()));
    }
}
