package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout;
import io.sluice.id.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DownloadBrakeTest {
    private final AtomicLong sleptNanos = new AtomicLong();
    private final DownloadBrake brake = new DownloadBrake(2, sleptNanos::get, sleptNanos::addAndGet);

    @Test
    void downloadsRunFreeUntilSearchesComeAndAWaveStillEndsInTime() {
        download(1_000);
        assertThat(sleptNanos).hasValue(0);

        brake.watch(() -> true, () -> true, () -> Duration.ofMillis(20).toNanos());
        download(6 * 6_000);
        assertThat(Duration.ofNanos(sleptNanos.get())).isBetween(Duration.ofMinutes(10), Duration.ofMinutes(15));
    }

    @Test
    void aShortDownloadGivesWayInProportionToTheSearchesWait() {
        brake.watch(() -> true, () -> true, () -> Duration.ofMillis(20).toNanos());
        download(100);
        assertThat(Duration.ofNanos(sleptNanos.get())).isEqualTo(Duration.ofSeconds(16));
    }

    @Test
    void aNodeThatIsSearchedDownloadsGentlyBeforeAnyQueueButNotForLong() {
        brake.watch(() -> true, () -> true, () -> 0);
        download(100);
        assertThat(Duration.ofNanos(sleptNanos.get())).isEqualTo(Duration.ofSeconds(8));
        download(6_000);
        assertThat(Duration.ofNanos(sleptNanos.get())).isBetween(Duration.ofSeconds(90), Duration.ofSeconds(101));
    }

    @Test
    void sleepsThatEndLateDoNotSlowItFurther() {
        var late = new DownloadBrake(2, sleptNanos::get, nanos -> sleptNanos.addAndGet(nanos + 3_000_000));
        late.watch(() -> true, () -> true, () -> 0);
        for (int i = 0; i < 12_500; i++) late.accept(8_000);
        assertThat(Duration.ofNanos(sleptNanos.get())).isBetween(Duration.ofMillis(7_900), Duration.ofMillis(8_100));
    }

    @Test
    void onlyASmallNodeSlowsDownForSearchesThatItPassesOn() {
        var large = new DownloadBrake(4, sleptNanos::get, sleptNanos::addAndGet);
        large.watch(() -> false, () -> true, () -> 0);
        large.accept(400_000_000);
        assertThat(sleptNanos).hasValue(0);
        brake.watch(() -> false, () -> true, () -> 0);
        download(400);
        assertThat(Duration.ofNanos(sleptNanos.get())).isEqualTo(Duration.ofSeconds(10));
    }

    @ParameterizedTest
    @CsvSource({
        "2, 3, 0, 0", // It replaces a lost replica.
        "2, 3, 4, 0",
        "2, 3, 20, 2",
        "3, 3, 0, 8" // It is a move.
    })
    void aCopyThatItsShardIsShortOfWaitsOnlyWhileSearchesDo(int others, int wanted, int waitMillis, int seconds) {
        List<String> replicas = List.of("self", "a", "b", "c").subList(0, 1 + others);
        SortedMap<String, Layout.Member> nodes = new TreeMap<>();
        replicas.forEach(name -> nodes.put(name, new Layout.Member(name, "", "", "", true, false)));
        var goal = new Layout.Goal(1, wanted, List.of(), Layout.Pin.NONE);
        var shard = new Layout.Assignment("p", 0, false, replicas, List.of("self"), goal);
        CopyPace pace = new CopyPace(brake, "self");
        pace.onLayout(new Layout(1, 1, "p", nodes, new TreeMap<>(Map.of(new ShardId("index", 0), shard))));
        brake.watch(() -> true, () -> true, () -> Duration.ofMillis(waitMillis).toNanos());
        for (int i = 0; i < 100; i++) pace.accept(1_000_000);
        assertThat(Duration.ofNanos(sleptNanos.get())).isEqualTo(Duration.ofSeconds(seconds));
    }

    private void download(int megabytes) {
        for (int i = 0; i < megabytes; i++) brake.accept(1_000_000);
    }
}
