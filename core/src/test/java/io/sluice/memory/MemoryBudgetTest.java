package io.sluice.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.sluice.error.SluiceException;
import io.sluice.json.JsonSize;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

final class MemoryBudgetTest {
    private static final long MB = 1 << 20;

    private final MemoryBudget budget = new MemoryBudget(16 * MB);

    @Test
    void arrivingRequestsLeaveRoomForThoseUnderWayAndLargeOnesForSmall() {
        MemoryClaim body = budget.openForArrival();
        assertThat(body.tryAdd(9 * MB)).isTrue();
        assertThat(budget.openForArrival().tryAdd(MB)).isFalse();
        body.arrived();
        assertThat(body.tryAdd(5 * MB)).isTrue();
        assertThat(budget.open().tryAdd(MB)).isFalse();
        assertThat(budget.openForArrival().tryAdd(20_000)).isTrue();
        assertThat(budget.refusals()).isEqualTo(2);
    }

    @Test
    void ofBodiesThatFillTheBudgetTogetherOneGoesOn() {
        MemoryClaim first = budget.openForArrival();
        MemoryClaim second = budget.openForArrival();
        first.add(4 * MB);
        second.add(5 * MB);
        assertThat(statusOf(() -> first.add(MB))).isEqualTo(429);
        second.add(MB);
        first.close();
        assertThat(budget.usedBytes()).isEqualTo(6 * MB);
    }

    @Test
    void ofSearchesThatFillTheBudgetTogetherOneGoesOn() {
        Duration patience = Duration.ofMinutes(1);
        MemoryClaim first = budget.open();
        MemoryClaim second = budget.open();
        first.addOrGiveWay(7 * MB, patience);
        second.addOrGiveWay(7 * MB, patience);
        assertThat(statusOf(() -> first.addOrGiveWay(MB, patience))).isEqualTo(429);
        assertThat(statusOf(() -> budget.open().addOrGiveWay(MB, Duration.ZERO)))
                .isEqualTo(429);
        FutureTask<Boolean> growth = new FutureTask<>(() -> second.addOrGiveWay(MB, Duration.ofHours(1)), true);
        Thread thread = Thread.ofPlatform().daemon().start(growth);
        while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) Thread.onSpinWait();
        first.close();
        assertThat(growth).succeedsWithin(patience);
        assertThat(budget.usedBytes()).isEqualTo(8 * MB);
        assertThat(budget.turnToGiveWay.availablePermits()).isOne();
    }

    @Test
    void onlyARequestThatCouldEverFitIsToldToComeAgain() {
        budget.open().add(10 * MB);
        assertThat(statusOf(() -> budget.open().add(5 * MB))).isEqualTo(429);
        assertThat(statusOf(() -> budget.open().add(15 * MB))).isEqualTo(413);
        assertThat(budget.usedBytes()).isEqualTo(10 * MB);
    }

    @Test
    void aRequestThatFillsAnAlmostIdleNodeIsNotToldToComeAgain() {
        budget.open().add(MB / 2);
        MemoryClaim growing = budget.open();
        assertThat(statusOf(() -> {
                    while (true) growing.add(64 << 10);
                }))
                .isEqualTo(413);

        growing.release(2 * MB);
        budget.open().add(MB);
        assertThat(statusOf(() -> growing.add(2 * MB))).as("beside others").isEqualTo(429);
    }

    @Test
    void norIsOneThatFillsItWithTwoClaims() {
        MemoryClaim request = budget.open();
        MemoryClaim work = budget.open();
        request.add(3 * MB);
        work.add(10 * MB);
        SluiceException tooMuch = catchThrowableOfType(SluiceException.class, () -> work.add(2 * MB));
        budget.open().add(MB);
        SluiceException besideOthers = catchThrowableOfType(SluiceException.class, () -> work.add(MB));
        work.close();

        assertThat(tooMuch.status()).isEqualTo(429);
        assertThat(((SluiceException) request.asOwn(tooMuch)).status()).isEqualTo(413);
        assertThat(request.asOwn(besideOthers)).isSameAs(besideOthers);
    }

    @Test
    void workThatOutlivesItsClientStaysCounted() {
        CompletableFuture<Void> work = new CompletableFuture<>();
        MemoryClaim claim = budget.open();
        claim.add(MB);
        claim.holdUntil(work);
        claim.close();
        claim.close();
        assertThat(budget.usedBytes()).isEqualTo(MB);

        work.cancel(false);
        claim.force(MB);
        assertThat(claim.tryAdd(1)).isFalse();
        assertThat(budget.usedBytes()).isZero();
    }

    @Test
    void anAnswerWhoseRoomWasKeptIsWrittenThoughTheBudgetIsFull() {
        MemoryClaim claim = budget.open();
        claim.add(2 * MB);
        claim.spare(2 * MB);
        budget.open().force(20 * MB);

        ClaimedOutput answer = new ClaimedOutput(claim, 10);
        for (int i = 0; i < 1_024; i++) answer.write(new byte[1_024], 0, 1_024);
        assertThat(statusOf(() -> answer.write(new byte[100_000], 0, 100_000))).isEqualTo(429);
        assertThat(answer.finish()).hasSize(1 << 20);
        assertThat(claim.bytes()).isEqualTo(MB);
    }

    @Test
    void aTextIsSizedByItsValuesAndNotByWhatItsStringsHold() {
        byte[] text = "{\"a\":[1,{},\",:{\\\"[\"],\"b\":2}".getBytes(StandardCharsets.UTF_8);
        assertThat(JsonSize.of(text)).isEqualTo(new JsonSize(text.length, 7, 2, 3));
    }

    private static int statusOf(Runnable refused) {
        return catchThrowableOfType(SluiceException.class, refused::run).status();
    }
}
