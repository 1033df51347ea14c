package io.sluice.job.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.write.message.FeedState;
import io.sluice.write.message.ShardReply.Fed;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class FeedWatchTest {
    private static final Fed WELL = new Fed(FeedState.START, false, null);

    private long nowMillis;
    private final FeedWatch watch = new FeedWatch("items", () -> nowMillis);

    private static FeedState feed(boolean following, FeedState.Refusal... refused) {
        return new FeedState(0, 0, 0, following, List.of(refused));
    }

    @Test
    void aFeedThatIsStuckOrLongSilentIsNamed() {
        assertThat(watch.obstacleIn(Map.of(0, WELL), 2)).isNull();
        nowMillis += FeedWatch.LASTING_MILLIS;
        assertThat(watch.obstacleIn(Map.of(0, WELL), 2)).contains("shard 1 of [items]", "does not answer");
        assertThat(watch.obstacleIn(Map.of(0, WELL, 1, new Fed(FeedState.START, false, "no room")), 2))
                .contains("shard 1 of [items]", "no room");
        assertThat(watch.obstacleIn(Map.of(0, WELL), 2)).isNull();
    }

    @Test
    void aCollisionLastsOnlyFromWhenEveryFeedHasCaughtUp() {
        var misfit = new FeedState.Refusal("misfit", null, null, false);
        var namesake = new FeedState.Refusal("namesake", "a", null, true);
        List<FeedState> copying = List.of(feed(true, misfit, namesake), feed(false));
        List<FeedState> following = List.of(feed(true, namesake), feed(true));
        assertThat(watch.lastingRefusalsIn(copying)).isEmpty();
        nowMillis += FeedWatch.LASTING_MILLIS;
        assertThat(watch.lastingRefusalsIn(copying)).containsExactly(misfit);
        assertThat(watch.lastingRefusalsIn(following)).isEmpty();
        nowMillis += FeedWatch.LASTING_MILLIS;
        assertThat(watch.lastingRefusalsIn(following)).containsExactly(namesake);
    }
}
