package io.sluice.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.id.ShardId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A node of two processors, with one thread for costly searches. */
class LoadMeterTest {
    private static final long MILLI = 1_000_000;

    private long now;
    private final QueueMeter cheap = new QueueMeter(2, () -> now);
    private final QueueMeter costly = new QueueMeter(1, () -> now);
    private final LoadMeter meter = new LoadMeter(2, cheap, costly, () -> now);

    @Test
    void aQuoteCountsTheJobsAheadAndHowLongTheFirstHasRun() {
        work(1_000, 10, costly);
        assertThat(meter.quote(true).nowNanos()).isZero();
        for (int i = 0; i < 4; i++) costly.onQueued();
        assertThat(meter.quote(true).nowNanos()).isBetween(39 * MILLI, 40 * MILLI);
        now += 300 * MILLI;
        assertThat(meter.quote(true).nowNanos()).isBetween(339 * MILLI, 340 * MILLI);
        assertThat(meter.quote(false).nowNanos()).isZero();
    }

    @Test
    void aWriterQuotesWaitsOnceSearchesTakeOverHalfItsProcessors() {
        meter.setDuty(Duty.WRITING);
        work(100, 10, costly);
        assertThat(meter.quote(false).nowNanos()).isZero();
        work(50, 10, costly, cheap);
        assertThat(meter.quote(false).nowNanos()).isEqualTo(500 * MILLI);
        now += 500 * MILLI;
        assertThat(meter.quote(false).nowNanos()).isZero();
    }

    @Test
    void aWriterThatStandsInGivesCostlySearchesEveryProcessor() {
        meter.setDuty(Duty.STANDING_IN);
        assertThat(costly.threads()).isEqualTo(2);
        work(100, 10, costly, costly);
        assertThat(meter.quote(true).nowNanos()).isZero();
        meter.setDuty(Duty.WRITING);
        assertThat(costly.threads()).isOne();
    }

    @Test
    void aNodeCountsAsSearchedOnlyWhileSearchesAreRealWork() {
        work(20, 1, cheap);
        now += 1_000 * MILLI;
        assertThat(meter.isSearched()).isFalse();
        work(200, 1, cheap);
        now += 1_000 * MILLI;
        assertThat(meter.isSearched()).isTrue();
        now += 1_000 * MILLI;
        assertThat(meter.isSearched()).isFalse();
    }

    @Test
    void aNodeThatTakesOfficeTurnsSearchesAwayWhileIdle() {
        meter.setDuty(Duty.TAKING_OFFICE);
        assertThat(meter.quote(false).nowNanos()).isGreaterThan(10 * Quote.NOTICEABLE_NANOS);
    }

    @Test
    void aShardsCostIsThatOfTheLastWholeWindow() {
        ShardId shard = new ShardId("a", 0);
        now += 5_000 * MILLI;
        assertThat(meter.report(true, List.of(), Map.of(shard, 7_000L)).costs())
                .as("loading is not writing")
                .isEmpty();
        meter.onSearched(shard, 1_000 * MILLI);
        assertThat(meter.report(true, List.of(), Map.of(shard, 7_010L)).costs()).isEmpty();
        now += 5_000 * MILLI;
        assertThat(meter.report(true, List.of(), Map.of(shard, 7_050L)).costs())
                .isEqualTo(Map.of(shard, new ShardCost(200, 600)));
    }

    private void work(int jobs, long millis, QueueMeter... queues) {
        for (int i = 0; i < jobs; i++) {
            for (QueueMeter queue : queues) queue.onQueued();
            now += millis * MILLI;
            for (QueueMeter queue : queues) queue.onEnded(millis * MILLI);
        }
    }
}
