package io.sluice.replication.publish;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class LogLengthTest {
    private final LogLength log = new LogLength(1_200);

    @Test
    void countsFromTheStartInTheStoredHead() {
        for (int slot = 0; slot < 11; slot++) storeSlot(100);
        assertThat(log.refusal(false)).isNull();
        storeSlot(100);
        assertThat(log.refusal(false)).contains("1200 unpublished bytes in 12 objects");

        log.onStartPublished(5);
        assertThat(log.unpublishedBytes()).isEqualTo(700);
        assertThat(log.refusal(false)).isNull();
        assertThat(log.isLong()).isTrue();
        log.onStartPublished(12);
        assertThat(log.unpublishedBytes()).isZero();
        assertThat(log.isLong()).isFalse();
    }

    @Test
    void aBusyShardLeavesTheLastEighthToTheOthers() {
        storeSlot(1_049);
        assertThat(log.refusal(true)).isNull();
        storeSlot(1);
        assertThat(log.refusal(true)).contains("limits 1050");
        assertThat(log.refusal(false)).isNull();
    }

    @Test
    void aBatchThatIsStillBeingAppliedTakesTheLastRoomFromOtherShards() {
        storeSlot(1_100);
        log.onAdmitted(300);
        assertThat(log.refusal(false)).contains("1400 unpublished bytes");
        log.onAdmissionEnded(300);
        assertThat(log.refusal(false)).isNull();
    }

    @Test
    void aBatchMustFitButNeedsNoMoreThanHalf() {
        storeSlot(599);
        assertThat(log.refusalOf(5_000, false)).isNull();
        storeSlot(101);
        assertThat(log.refusalOf(499, true)).isNull();
        assertThat(log.refusalOf(501, true)).contains("700 unpublished bytes");
        assertThat(log.refusalOf(501, false)).contains("700 unpublished bytes");
        storeSlot(400);
        assertThat(log.refusalOf(99, false)).isNull();
        assertThat(log.refusalOf(101, false)).contains("1100 unpublished bytes");
    }

    @Test
    void halfOfTheLimitMayWaitForTheStore() {
        log.onAppended(601);
        assertThat(log.refusal(false)).contains("the blob store is not keeping up");
        log.onStored(601);
        assertThat(log.refusal(false)).isNull();
    }

    @Test
    void manySmallSlotsAreTooLongToo() {
        for (int slot = 0; slot < LogLength.MAX_SLOTS; slot++) storeSlot(0);
        assertThat(log.refusal(false)).contains(LogLength.MAX_SLOTS + " objects");
        log.onStartPublished(1);
        assertThat(log.refusal(false)).isNull();
    }

    private void storeSlot(long bytes) {
        log.onAppended(bytes);
        log.onSlotClosed();
        log.onStored(bytes);
    }
}
