package io.sluice.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import java.util.zip.DataFormatException;
import org.junit.jupiter.api.Test;

class TimelinesTest {
    private final Timelines timelines = new Timelines(new TreeSet<>(List.of(0, 2)));

    @Test
    void aPhasesPercentilesAreThoseOfAllItsRequests() throws DataFormatException {
        timelines.add(second(-1, 500, 9_000));
        timelines.add(second(0, 995, 10));
        timelines.add(second(1, 5, 1_000));
        timelines.add(second(2, 3, 50));
        timelines.add(second(2, 4, 50));

        List<ObjectNode> phases = timelines.rows();
        assertThat(phases).extracting(row -> row.path("seconds").asInt()).containsExactly(2, 1);
        assertThat(phases)
                .extracting(row -> row.path("searches_answered").asInt())
                .containsExactly(1_000, 7);
        assertThat(phases.getFirst().at("/routed_ms/p99").asDouble()).isCloseTo(10, withinPercentage(1));
        assertThat(phases.getFirst().at("/routed_ms/max").asDouble()).isCloseTo(1_000, withinPercentage(1));
    }

    @Test
    void theWorstMinuteShowsWhatALongPhaseHides() throws DataFormatException {
        for (int second = 2; second < 602; second++) timelines.add(second(second, 100, second == 300 ? 900 : 10));

        ObjectNode phase = timelines.rows().getFirst();
        assertThat(phase.at("/routed_ms/p99").asDouble()).isCloseTo(10, withinPercentage(1));
        assertThat(phase.at("/worst_minute/routed_p99_ms").asDouble()).isCloseTo(900, withinPercentage(1));
    }

    @Test
    void eachKindOfSearchHasItsOwnShareAnswered() throws DataFormatException {
        Meter meter = new Meter(0, Duration.ofMinutes(1));
        meter.count(Count.SEARCHES_ANSWERED, 0, 1_002);
        meter.count(Count.SEARCHES_CATALOG_ANSWERED, 0, 3);
        meter.count(Count.SEARCHES_REFUSED, 0, 1);
        meter.count(Count.SEARCHES_PARTIAL, 0, 1);
        meter.count(Count.SEARCHES_CATALOG_UNANSWERED, 0, 1);
        timelines.add(meter.takeSecond(0));

        ObjectNode phase = timelines.rows().getFirst();
        assertThat(phase.at("/worst_minute/catalog_answered").asDouble()).isEqualTo(0.75);
        assertThat(phase.at("/worst_minute/routed_answered").asDouble()).isEqualTo(0.999);
    }

    @Test
    void aSearchIsTimelyOnlyIfItWasAnsweredAndQuick() throws DataFormatException {
        timelines.add(second(0, 6, 10).put("searches_refused", 2));
        timelines.add(second(1, 2, 900));

        assertThat(timelines
                        .rows()
                        .getFirst()
                        .at("/worst_minute/routed_within_500_ms")
                        .asDouble())
                .isCloseTo(0.6, withinPercentage(0.01));
    }

    @Test
    void otherJsonIsRefused() {
        assertThatThrownBy(() -> timelines.add(Json.object().put("part", "1/2")))
                .isInstanceOf(DataFormatException.class);
    }

    private static ObjectNode second(int second, int searches, long millis) {
        Meter meter = new Meter(0, Duration.ofMinutes(1));
        for (int i = 0; i < searches; i++) meter.time(Timing.ROUTED, 0, millis * 1_000_000);
        meter.count(Count.SEARCHES_ANSWERED, 0, searches);
        return meter.takeSecond(second);
    }
}
