package io.sluice.write.primary;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteTimesTest {
    /** On its own clock it writes up to 4 at 100 and 9 at 300, publishes each 50 ms later, and is asked at 400. */
    private static List<WriteTimes.Ages> predecessor() {
        WriteTimes times = new WriteTimes(0, () -> 1_000_000);
        times.onTakenOver(-1, 0);
        times.onWrite(100);
        times.onCaptured(4);
        times.onPublishing(150);
        times.onWrite(300);
        times.onCaptured(9);
        times.onPublishing(350);
        return times.ages(400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void timeOnTheWireMakesInheritedWritesLaterAndCheckpointsEarlier(boolean answeredLate) {
        WriteTimes times = new WriteTimes(7_390, () -> -5_000);
        if (answeredLate) times.onTakenOver(9, 7_405);
        times.inherit(predecessor(), 7_390, 7_410);
        if (!answeredLate) times.onTakenOver(9, 7_500);

        assertThat(times.writtenBy(4)).isEqualTo(7_111);
        assertThat(times.writtenBy(5)).isEqualTo(7_311);
        assertThat(times.lastPublishedAt(7_338)).isEqualTo(4);
        assertThat(times.lastPublishedAt(7_339)).isEqualTo(9);
    }

    @Test
    void aDeletionSparesWhatAPredecessorLeftUnpublishedOnlyIfThatCannotHaveBeenOverdue() {
        WriteTimes times = new WriteTimes(20_000, () -> 0);
        times.inherit(predecessor(), 400, 400);
        times.onTakenOver(12, 20_000);

        assertThat(times.lastDeletableAt(9_000)).isEqualTo(9);
        assertThat(times.lastDeletableAt(15_000)).isEqualTo(12);
    }

    @Test
    void aNumberThatIsGivenAgainDoesNotKeepTheDateOfALostWrite() {
        WriteTimes times = new WriteTimes(400, () -> 0);
        times.inherit(predecessor(), 400, 400);
        times.onTakenOver(6, 450);
        times.onWrite(500);
        times.onCaptured(8);
        times.onPublishing(550);

        assertThat(times.lastPublishedAt(420)).isEqualTo(6);
        assertThat(times.writtenBy(7)).isEqualTo(500);
    }

    @Test
    void aQueryThatWaitedOutASuspensionOfThePrimaryIsDueWhatWasPublishedBeforeIt() {
        AtomicLong suspended = new AtomicLong();
        WriteTimes times = new WriteTimes(0, suspended::get);
        times.onTakenOver(-1, 0);
        times.onWrite(5_000);
        times.onCaptured(3);
        times.onPublishing(5_050);
        suspended.set(1_000);

        long now = 5_100;
        assertThat(times.lastPublishedAt(now - 900)).isEqualTo(3);
        assertThat(times.lastPublishedAt(now - 1_100)).isEqualTo(-1);
    }
}
