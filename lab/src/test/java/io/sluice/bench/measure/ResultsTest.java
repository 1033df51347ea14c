package io.sluice.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultsTest {
    private static final long SECOND = 1_000_000_000;

    @Test
    void theWorstMinuteShowsAStallThatTheWholeRunHides() {
        Meter meter = new Meter(0, Duration.ofMinutes(10));
        for (long tenth = 0; tenth < 6_000; tenth++) {
            boolean stalled = tenth >= 1_195 && tenth < 1_205;
            meter.time(Timing.FRESHNESS, tenth * SECOND / 10, stalled ? 5 * SECOND : SECOND);
        }
        Results results = meter.finish(Json.object());

        assertThat(results.p99(Timing.FRESHNESS).toSeconds()).isOne();
        assertThat(results.worstMinuteFreshness().toSeconds()).isEqualTo(5);
    }

    @Test
    void theWarmUpIsLeftOutExceptForWrongAnswers() {
        Meter meter = new Meter(10 * SECOND, Duration.ofSeconds(10));
        meter.count(Count.SEARCHES_SENT, 9 * SECOND, 1);
        meter.time(Timing.ROUTED, 9 * SECOND, 3 * SECOND);
        meter.wrong("stale");
        Results results = meter.finish(Json.object());

        assertThat(results.count(Count.SEARCHES_SENT)).isZero();
        assertThat(results.p99(Timing.ROUTED)).isZero();
        assertThat(results.passed()).isFalse();
    }

    @Test
    void recordsAddUpAsHistogramsAndOnlyWithinOneRun(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("part.json");
        new Results.OfPart("1/2", acknowledgments(995, SECOND / 10, 1)).write(file);
        Results fast = Results.OfPart.read(file).results();

        JsonNode updates =
                new Report(fast.plus(acknowledgments(5, SECOND, 1))).json().path("updates");

        assertThat(updates.path("per_second").asDouble()).isEqualTo(100);
        assertThat(updates.at("/ack_ms/p99").asInt()).isEqualTo(100);
        assertThat(updates.at("/ack_ms/max").asInt()).isEqualTo(1_000);
        assertThatThrownBy(() -> fast.plus(acknowledgments(5, SECOND, 2))).hasMessageContaining("not parts of one run");
    }

    private static Results acknowledgments(int count, long nanos, int seed) {
        Meter meter = new Meter(0, Duration.ofSeconds(10));
        for (int i = 0; i < count; i++) meter.time(Timing.ACK, 0, nanos);
        meter.count(Count.UPDATES_ACKNOWLEDGED, 0, count);
        return meter.finish(Json.object().put("seed", seed));
    }
}
