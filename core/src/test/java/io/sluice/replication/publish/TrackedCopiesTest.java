package io.sluice.replication.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.format.Owner;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.replication.message.CopyReport;
import io.sluice.runtime.SafetyTimes;
import io.sluice.shard.Crowding;
import io.sluice.shard.ReplicaDisk;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class TrackedCopiesTest {
    private static final long LIFETIME = SafetyTimes.DROPPED_COPY_SERVES;

    private final TrackedCopies trackedCopies =
            new TrackedCopies(new Owner.Base(null, null, List.of("a", "b"), List.of()));

    @Test
    void aDroppedCopyMayServeForAProofsLifetimeAfterTheHeadIsStored() {
        trackedCopies.assign(List.of("a"), _ -> true, 0);
        assertThat(trackedCopies.propose()).containsExactly("a");
        assertThat(trackedCopies.leaving()).containsExactly("b");

        long storedAt = 5 * LIFETIME;
        assertThat(trackedCopies.mayServe("b", storedAt)).isTrue();
        trackedCopies.onPublished(storedAt);
        trackedCopies.onPublished(storedAt + 1_000);
        assertThat(trackedCopies.mayServe("b", storedAt + LIFETIME - 1)).isTrue();
        assertThat(trackedCopies.mayServe("b", storedAt + LIFETIME)).isFalse();
    }

    @Test
    void aSuccessorWaitsForThoseThatItsPredecessorDropped() {
        TrackedCopies next = new TrackedCopies(new Owner.Base(null, null, List.of(), List.of("b")));
        next.assign(List.of(), _ -> true, 5 * LIFETIME);
        assertThat(next.mayServe("b", 5 * LIFETIME)).isTrue();
    }

    @Test
    void anAbsentNodeIsUnlistedButStillHoldsItsFiles() {
        report("a", 9);
        report("b", 4);
        trackedCopies.assign(List.of("a", "b"), "a"::equals, 100);
        assertThat(trackedCopies.needsPublishing()).as("while it still answers").isFalse();

        trackedCopies.assign(List.of("a", "b"), "a"::equals, LIFETIME);
        assertThat(trackedCopies.propose()).containsExactly("a");
        trackedCopies.onPublished(LIFETIME);
        trackedCopies.assign(List.of("a", "b"), "a"::equals, 3 * LIFETIME);
        assertThat(trackedCopies.mayServe("b", 3 * LIFETIME)).isFalse();
        assertThat(trackedCopies.oldestInUse()).isEqualTo(new CheckpointId(1, 4));
    }

    @Test
    void aSilentCopyHoldsEverythingAndALateReportChangesNothing() {
        report("a", 9);
        assertThat(trackedCopies.oldestInUse()).isEqualTo(CheckpointId.NONE);
        report("b", 7);
        report("b", 3);
        assertThat(trackedCopies.oldestInUse()).isEqualTo(new CheckpointId(1, 7));
    }

    @Test
    void theFullestDiskCountsOnlyWhileItsCopyMayTakeOver() {
        report("a", 1, true, -5L);
        report("b", 1, true, 70L);
        assertThat(trackedCopies.tightestReplica("self", _ -> false, 0)).isEqualTo(new ReplicaDisk("a", -5, 9));
        assertThat(trackedCopies.tightestReplica("self", "a"::equals, 0)).isEqualTo(new ReplicaDisk("b", 70, 9));
        assertThat(trackedCopies.tightestReplica("self", _ -> false, 10_000)).isNull();

        report("a", 1, false, -5L);
        report("b", 1, true, null);
        assertThat(trackedCopies.tightestReplica("self", _ -> false, 0)).isNull();
    }

    private void report(String node, long oldest) {
        report(node, oldest, true, null);
    }

    private void report(String node, long oldest, boolean serving, @Nullable Long spareDiskBytes) {
        var sent = new CopyReport(
                new ShardId("index", 0),
                new CheckpointId(1, oldest),
                serving,
                false,
                Crowding.NONE,
                List.of(),
                spareDiskBytes,
                9L);
        trackedCopies.onReport(
                node, CopyReport.decodeAll(CopyReport.encodeAll(List.of(sent))).getFirst(), 0);
    }
}
