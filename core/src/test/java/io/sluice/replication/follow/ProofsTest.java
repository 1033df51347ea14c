package io.sluice.replication.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.id.CheckpointId;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.shard.Freshness;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ProofsTest implements Clock {
    private final Proofs proofs = new Proofs(0);
    private long millis;
    private long wallMillis;

    @Test
    void aProofCountsOnceItsCheckpointIsAppliedAndAgesFromTheRead() {
        proofs.onApplied(id(1));
        proofs.onRead(id(2), Moment.now(this));
        assertThat(proofs.serving()).isFalse();

        millis += Freshness.LIMIT_MILLIS;
        proofs.onApplied(id(2));
        assertThat(proofs.serving()).isTrue();
        millis++;
        assertThat(proofs.serving()).isFalse();
    }

    @Test
    void aCopyThatStaysWithoutAProofAsksItsWriterForRoomOnlyNowAndThen() {
        proofs.onApplied(id(1));
        proofs.onRead(id(1), Moment.now(this));
        List<Long> askingSeconds = new ArrayList<>();
        for (; millis < 600_000; millis += 1_000) {
            if (proofs.needsRoom()) askingSeconds.add(millis / 1_000);
        }
        assertThat(askingSeconds).contains(5L, 19L, 125L).doesNotContain(4L).hasSizeLessThanOrEqualTo(100);
    }

    @Test
    void aReadFromBeforeTheCopyWasOpenedProvesNothing() {
        Moment early = Moment.now(this);
        Proofs reopened = new Proofs(++millis);
        reopened.onRead(id(1), early);
        reopened.onApplied(id(1));
        assertThat(reopened.serving()).isFalse();
        reopened.onRead(id(1), Moment.now(this));
        assertThat(reopened.serving()).isTrue();
    }

    @Test
    void aSlowReadDoesNotReplaceALaterOne() {
        Moment early = Moment.now(this);
        millis += 5_000;
        Moment late = Moment.now(this);
        proofs.onApplied(id(1));
        proofs.onRead(id(1), late);
        proofs.onRead(id(1), early);
        assertThat(proofs.proven()).isEqualTo(late);
    }

    @Test
    void aProofBelowTheFloorIsKeptUntilTheFloorIsApplied() {
        proofs.onApplied(id(1));
        proofs.raiseFloor(id(3));
        proofs.raiseFloor(id(2));
        proofs.onRead(id(1), Moment.now(this));
        proofs.onApplied(id(2));
        assertThat(proofs.serving()).isFalse();

        proofs.onApplied(id(3));
        assertThat(proofs.serving()).isTrue();
    }

    @Test
    void theWallClockAloneStopsServingButDoesNotCountAsALapse() {
        proofs.onApplied(id(1));
        proofs.onRead(id(1), Moment.now(this));
        wallMillis += Freshness.LIMIT_MILLIS + 1;
        assertThat(proofs.serving()).isFalse();
        assertThat(proofs.lapsed(millis)).isFalse();
    }

    @Override
    public long millis() {
        return millis;
    }

    @Override
    public long wallMillis() {
        return wallMillis;
    }

    private static CheckpointId id(long number) {
        return new CheckpointId(1, number);
    }
}
