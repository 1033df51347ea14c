package io.sluice.write.primary;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.index.writer.Load;
import org.junit.jupiter.api.Test;

final class LoadPaceTest {
    private final LoadPace pace = new LoadPace();

    @Test
    void aSlowFeedIsAFullLoadOnlyIfItBroughtMostOfTheShard() {
        periods(10, 3_000);
        assertThat(pace.load(30_000, pace::fedBytes)).isEqualTo(Load.FULL);
        assertThat(pace.load(100_000, pace::fedBytes)).isEqualTo(Load.THIN);
        periods(1, 100);
        assertThat(pace.load(30_100, pace::fedBytes)).isEqualTo(Load.NONE);
        periods(1, 3_000);
        assertThat(pace.load(33_100, pace::fedBytes)).isEqualTo(Load.THIN);
    }

    @Test
    void aFastOneAlwaysIs() {
        periods(1, 15_000);
        assertThat(pace.load(30_000_000, pace::fedBytes)).isEqualTo(Load.FULL);
    }

    @Test
    void soIsOneThatIsSpreadOverManyShardsButASaleIsNot() {
        periods(1, 1_500);
        assertThat(pace.load(30_000_000, () -> 8 * pace.fedBytes())).isEqualTo(Load.THIN);
        assertThat(pace.load(1_500, () -> 8 * pace.fedBytes())).isEqualTo(Load.FULL);
        periods(1, 700, 2_100);
        assertThat(pace.load(30_000_000, () -> 1L << 30)).isEqualTo(Load.NONE);
    }

    @Test
    void aFeedOfOldIdsAtASalesRateIsALoadBesideEverydayChangesOfPrice() {
        periods(10, 80, 230);
        assertThat(pace.load(30_000_000, () -> 1L << 30)).isEqualTo(Load.NONE);
        periods(2, 700, 230);
        assertThat(pace.load(30_000_000, () -> 5 * pace.fedBytes())).isEqualTo(Load.THIN);
        assertThat(pace.load(30_000_000, pace::fedBytes)).isEqualTo(Load.NONE);
    }

    @Test
    void shardsThatAreFilledTogetherAreALoadAtASalesRate() {
        periods(4, 600);
        assertThat(pace.load(2_400, () -> 5 * pace.fedBytes())).isEqualTo(Load.THIN);
        for (int i = 0; i < 2_400; i++) pace.onCreated();
        assertThat(pace.load(2_400, () -> 5 * pace.fedBytes())).isEqualTo(Load.FULL);
        assertThat(pace.load(2_400, pace::fedBytes)).isEqualTo(Load.NONE);
        assertThat(pace.load(100_000, () -> 5 * pace.fedBytes())).isEqualTo(Load.THIN);
        periods(2, 0);
        periods(1, 600);
        assertThat(pace.load(3_000, () -> 5 * pace.fedBytes()))
                .as("after a stall")
                .isEqualTo(Load.FULL);
        periods(6, 0);
        periods(1, 600);
        assertThat(pace.load(3_000, () -> 5 * pace.fedBytes())).isEqualTo(Load.THIN);
    }

    private void periods(int count, int listingsInEach) {
        periods(count, listingsInEach, 0);
    }

    private void periods(int count, int listingsInEach, int changesInEach) {
        for (int period = 0; period < count; period++) {
            for (int i = 0; i < changesInEach; i++) pace.onAmended();
            for (int i = 0; i < listingsInEach; i++) pace.onIndexed(2_000);
            pace.tick();
        }
    }
}
