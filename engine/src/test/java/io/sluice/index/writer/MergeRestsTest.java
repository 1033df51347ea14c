package io.sluice.index.writer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MergeRestsTest {
    private static final long MILLI = 1_000_000;

    private long now;
    private final MergeRests rests = new MergeRests(() -> now, nanos -> now += nanos);

    @Test
    void aMergeThatGivesWayKeepsAnEighthOfItsPace() {
        for (int stretch = 0; stretch < 10; stretch++) {
            now += 100 * MILLI;
            rests.restWhile(() -> true);
        }
        assertThat(now).isEqualTo(8_000 * MILLI);
    }

    @Test
    void aRestEndsWhenItIsNoLongerWanted() {
        now += 100 * MILLI;
        rests.restWhile(() -> now < 200 * MILLI);
        assertThat(now).isEqualTo(200 * MILLI);
    }

    @Test
    void smallMergesNeverGiveWay() {
        MergeLanes lanes = new MergeLanes(8, Runnable::run);
        List<MergeLanes.Ticket> tickets = Stream.of(1L << 20, 1L << 28, 1L << 32)
                .map(bytes -> lanes.submit(bytes, () -> {}))
                .toList();
        assertThat(tickets).map(MergeLanes.Ticket::givesWay).containsOnly(false);
        lanes.setSearchesFirst(true);
        assertThat(tickets).map(MergeLanes.Ticket::givesWay).containsExactly(false, true, true);
    }
}
