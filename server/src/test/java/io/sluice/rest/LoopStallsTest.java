package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class LoopStallsTest {
    private long now;
    private long wallAhead;
    private long setAhead;
    private long tickMillis = 500;
    private Executor loop = Runnable::run;
    private Runnable tick = () -> {};

    private final LoopStalls loopStalls = new LoopStalls(
            new Clock() {
                @Override
                public long millis() {
                    return now;
                }

                @Override
                public long wallMillis() {
                    return now + wallAhead;
                }
            },
            (_, task) -> tick = () -> loop.execute(task),
            () -> OptionalLong.of(now + wallAhead - setAhead));

    private void runFor(long millis) {
        for (long end = now + millis; now < end; tick.run()) now += tickMillis;
    }

    @Test
    void aRequestThatIsFoundOnWakingKeepsThePauseHoweverLongItThenTakes() {
        now += 45_000;
        LongSupplier waiting = loopStalls.onRequest();
        runFor(10_000);
        assertThat(waiting.getAsLong()).isEqualTo(45_000);

        LongSupplier fresh = loopStalls.onRequest();
        assertThat(fresh.getAsLong()).isZero();
    }

    @Test
    void aSecondPauseDoesNotHideTheFirst() {
        now += 45_000;
        runFor(1_000);
        now += 5_000;
        assertThat(loopStalls.onRequest().getAsLong()).isGreaterThanOrEqualTo(50_000);
    }

    @Test
    void aPauseCountsForARequestThatIsUnderWay() {
        LongSupplier early = loopStalls.onRequest();
        runFor(60_000);
        now += 40_000;
        assertThat(early.getAsLong()).isEqualTo(40_000);
    }

    @Test
    void aLoopThatIsBlockedHasStoodStillThoughItsProcessRuns() {
        LongSupplier underWay = loopStalls.onRequest();
        List<Runnable> waiting = new ArrayList<>();
        loop = waiting::add;
        for (int second = 0; second < 40; second++) {
            now += 1_000;
            Runnable due = tick;
            tick = () -> {};
            due.run();
            var _ = underWay.getAsLong();
        }
        waiting.forEach(Runnable::run);
        assertThat(loopStalls.onRequest().getAsLong()).isEqualTo(40_000);
    }

    @Test
    void aSuspensionCountsThoughTheMonotonicClockStoodStillToo() {
        LongSupplier underWay = loopStalls.onRequest();
        wallAhead += 45_000;
        assertThat(underWay.getAsLong()).isEqualTo(45_000);
        assertThat(loopStalls.onRequest().getAsLong()).isEqualTo(45_000);
    }

    @Test
    void aWallClockThatIsSetAheadIsNoStandstill() {
        LongSupplier underWay = loopStalls.onRequest();
        wallAhead += 45_000;
        setAhead += 45_000;
        assertThat(underWay.getAsLong()).isZero();
        assertThat(loopStalls.onRequest().getAsLong()).isZero();
    }

    @Test
    void ticksSayNothingOfTheSocketsUntilAPollHasFollowed() {
        List<Runnable> afterPoll = new ArrayList<>();
        loopStalls.onConnected(afterPoll::add);
        tickMillis = 50;
        runFor(900);
        assertThat(loopStalls.unseenMillis()).isEqualTo(920);
        afterPoll.forEach(Runnable::run);
        assertThat(loopStalls.unseenMillis()).isEqualTo(70);
    }

    @Test
    void aLoopIsBehindAfterShortPausesUntilItHasHadTimeToCatchUp() {
        loopStalls.onConnected(Runnable::run);
        tickMillis = 50;
        runFor(1_000);
        assertThat(loopStalls.behindMillis()).isZero();
        now += 300;
        runFor(100);
        now += 800;
        var _ = loopStalls.onRequest();
        assertThat(loopStalls.behindMillis()).isEqualTo(1_200);
        runFor(800);
        assertThat(loopStalls.behindMillis()).isZero();
    }
}
