package io.sluice.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.id.ShardId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A node of two processors. */
class LoadMeterTest {
    private static final long MILLI = 1_000_000;

    private long now;
    private final SearchScheduler scheduler = new SearchScheduler(2, () -> now, () -> false);
    private final LoadMeter meter = new LoadMeter(scheduler, () -> now);

    /** A search thread may lose its processor while it has one of them, and all that wait are then woken one at a time. */
    @Test
    void aCallIsQuotedAndAnsweredAndASearchRefusedWhileTheLocksAreTaken() throws Exception {
        work(1_000, 10, SearchJobKind.WIDE);
        for (int i = 0; i < 60; i++) start(SearchJobKind.WIDE);
        FutureTask<Congestion> call = new FutureTask<>(() -> {
            meter.onRefused(true, 8);
            assertThat(meter.expectedWait(true, Caller.NONE).nowNanos()).isGreaterThan(200 * MILLI);
            return meter.congestion(true, Caller.NONE, 1);
        });
        synchronized (meter) {
            synchronized (scheduler) {
                Thread.ofPlatform().daemon().start(call);
                assertThat(call.get(1, TimeUnit.MINUTES).wide()).isGreaterThan(Congestion.FULL);
            }
        }
    }

    @Test
    void aQuoteCountsTheJobsAheadAndHowLongTheFirstHasRun() {
        work(1_000, 10, SearchJobKind.WIDE);
        assertThat(meter.expectedWait(true, Caller.NONE).nowNanos()).isZero();
        for (int i = 0; i < 9; i++) start(SearchJobKind.WIDE);
        assertThat(meter.expectedWait(true, Caller.NONE).nowNanos()).isBetween(39 * MILLI, 40 * MILLI);
        now += 300 * MILLI;
        scheduler.tick();
        assertThat(meter.expectedWait(true, Caller.NONE).nowNanos()).isBetween(339 * MILLI, 340 * MILLI);
        assertThat(meter.expectedWait(false, Caller.NONE).nowNanos()).isZero();
    }

    @Test
    void aWriterThatIsBehindQuotesWaitsOnceSearchesTakeOverHalfItsProcessors() {
        meter.setDuty(Duty.BEHIND_WITH_WRITES);
        work(100, 10, SearchJobKind.WIDE);
        assertThat(meter.expectedWait(false, Caller.NONE).nowNanos()).isZero();
        work(50, 10, SearchJobKind.WIDE, SearchJobKind.ROUTED);
        assertThat(meter.expectedWait(false, Caller.NONE).nowNanos()).isEqualTo(500 * MILLI);
        now += 500 * MILLI;
        assertThat(meter.expectedWait(false, Caller.NONE).nowNanos()).isZero();
    }

    @Test
    void aWriterThatKeepsUpGivesCostlySearchesEveryProcessor() {
        meter.setDuty(Duty.NONE);
        work(100, 10, SearchJobKind.WIDE, SearchJobKind.WIDE);
        assertThat(meter.expectedWait(true, Caller.NONE).nowNanos()).isZero();
    }

    @Test
    void aNodeIsFullWhileItsThreadsHaveNoRestOrItRefusesSearches() {
        work(100, 10, SearchJobKind.WIDE);
        assertThat(meter.isFull()).isFalse();
        work(100, 10, SearchJobKind.WIDE, SearchJobKind.WIDE);
        assertThat(meter.isFull()).isTrue();
        now += 1_000 * MILLI;
        assertThat(meter.isFull()).isFalse();
        meter.onRefused(false, 1);
        assertThat(meter.isFull()).isTrue();
    }

    @Test
    void aNodeCountsAsSearchedOnlyWhileSearchesAreRealWork() {
        work(20, 1, SearchJobKind.ROUTED);
        now += 1_000 * MILLI;
        assertThat(meter.isSearched()).isFalse();
        work(200, 1, SearchJobKind.ROUTED);
        now += 1_000 * MILLI;
        assertThat(meter.isSearched()).isTrue();
        now += 1_000 * MILLI;
        assertThat(meter.isSearched()).isFalse();
    }

    @Test
    void aNodeThatTakesOfficeTurnsSearchesAwayWhileIdle() {
        meter.setDuty(Duty.TAKING_OFFICE);
        assertThat(meter.expectedWait(false, Caller.NONE).nowNanos()).isGreaterThan(2 * ExpectedWait.NOTICEABLE_NANOS);
    }

    @Test
    void aColdNodeQuotesLessAsItsSearchesGetQuicker() {
        meter.setDuty(Duty.WARMING_UP);
        assertThat(meter.expectedWait(false, Caller.NONE).nowNanos()).isEqualTo(500 * MILLI);
        work(200, 20, SearchJobKind.WIDE);
        assertThat(meter.expectedWait(false, Caller.NONE).nowNanos()).isBetween(150 * MILLI, 160 * MILLI);
        work(200, 1, SearchJobKind.WIDE);
        assertThat(meter.expectedWait(true, Caller.NONE).nowNanos()).isLessThan(ExpectedWait.NOTICEABLE_NANOS);
    }

    @Test
    void aShardsCostIsThatOfTheLastWholeWindow() {
        ShardId shard = new ShardId("a", 0);
        now += 5_000 * MILLI;
        assertThat(meter.report(true, List.of(), Map.of(shard, 7_000L), () -> IndexingTotals.NONE)
                        .costs())
                .as("loading is not writing")
                .isEmpty();
        meter.onSearched(shard, 1_000 * MILLI);
        assertThat(meter.report(true, List.of(), Map.of(shard, 7_010L), () -> IndexingTotals.NONE)
                        .costs())
                .isEmpty();
        now += 5_000 * MILLI;
        assertThat(meter.report(true, List.of(), Map.of(shard, 7_050L), () -> IndexingTotals.NONE)
                        .costs())
                .isEqualTo(Map.of(shard, new ShardCost(200, 600)));
    }

    @Test
    void aFeedFillsANodeOnlyIfItsProcessorsAreNearlyFull() {
        ShardId shard = new ShardId("a", 0);
        long busy = 5_000 * MILLI * scheduler.threads();
        assertThat(costAfterAWindow(shard, 90_000_000, busy)).as("a replay").isNull();
        assertThat(costAfterAWindow(shard, 100_000_000, 2 * busy)).isEqualTo(new ShardCost(0, 0, 2_000_000, true));
        assertThat(costAfterAWindow(shard, 110_000_000, 5 * busy / 2)).isEqualTo(new ShardCost(0, 0, 2_000_000, false));
    }

    @Test
    void processorsThatItsHostWithholdsDoNotCount() {
        ShardId shard = new ShardId("a", 0);
        meter.setWithheldShare(0.5);
        costAfterAWindow(shard, 0, 0);

        assertThat(costAfterAWindow(shard, 10_000_000, 5_000 * MILLI)).isEqualTo(new ShardCost(0, 0, 2_000_000, true));
        assertThat(meter.report(true, List.of(), Map.of(), () -> IndexingTotals.NONE)
                        .processors())
                .isOne();
    }

    private @Nullable ShardCost costAfterAWindow(ShardId shard, long indexedBytes, long cpuNanos) {
        now += 5_000 * MILLI;
        IndexingTotals totals = new IndexingTotals(Map.of(shard, indexedBytes), cpuNanos);
        return meter.report(true, List.of(), Map.of(shard, 0L), () -> totals)
                .costs()
                .get(shard);
    }

    private void work(int jobs, long millis, SearchJobKind... kinds) {
        for (int i = 0; i < jobs; i++) {
            List<QueuedJob> started = Stream.of(kinds).map(this::start).toList();
            now += millis * MILLI;
            started.forEach(scheduler::end);
        }
    }

    private QueuedJob start(SearchJobKind kind) {
        QueuedJob job = new QueuedJob(kind, Caller.NONE) {
            @Override
            protected void onTurn() {}

            @Override
            protected void onPause() {}

            @Override
            protected void onEvicted() {}

            @Override
            protected void onRefused(String reason) {
                throw new AssertionError(reason);
            }

            @Override
            protected long cpuNanos() {
                return 0;
            }
        };
        scheduler.add(job);
        return job;
    }
}
