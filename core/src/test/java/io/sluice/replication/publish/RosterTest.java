package io.sluice.replication.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.format.Owner;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.replication.message.CopyReport;
import io.sluice.shard.Crowding;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RosterTest {
    private static final long LIFETIME = Roster.PROOF_LIFETIME_MILLIS;

    private final Roster roster = new Roster(new Owner.Base(null, null, List.of("a", "b"), List.of()));

    @Test
    void aDroppedCopyMayServeForAProofsLifetimeAfterTheHeadIsStored() {
        roster.assign(List.of("a"), _ -> true, 0);
        assertThat(roster.propose()).containsExactly("a");
        assertThat(roster.leaving()).containsExactly("b");

        long storedAt = 5 * LIFETIME;
        assertThat(roster.mayServe("b", storedAt)).isTrue();
        roster.onPublished(storedAt);
        roster.onPublished(storedAt + 1_000);
        assertThat(roster.mayServe("b", storedAt + LIFETIME - 1)).isTrue();
        assertThat(roster.mayServe("b", storedAt + LIFETIME)).isFalse();
    }

    @Test
    void aSuccessorWaitsForThoseThatItsPredecessorDropped() {
        Roster next = new Roster(new Owner.Base(null, null, List.of(), List.of("b")));
        next.assign(List.of(), _ -> true, 5 * LIFETIME);
        assertThat(next.mayServe("b", 5 * LIFETIME)).isTrue();
    }

    @Test
    void anAbsentNodeIsUnlistedButStillHoldsItsFiles() {
        report("a", 9);
        report("b", 4);
        roster.assign(List.of("a", "b"), "a"::equals, 100);
        assertThat(roster.needsPublishing()).as("while it still answers").isFalse();

        roster.assign(List.of("a", "b"), "a"::equals, LIFETIME);
        assertThat(roster.propose()).containsExactly("a");
        roster.onPublished(LIFETIME);
        roster.assign(List.of("a", "b"), "a"::equals, 3 * LIFETIME);
        assertThat(roster.mayServe("b", 3 * LIFETIME)).isFalse();
        assertThat(roster.oldestInUse()).isEqualTo(new CheckpointId(1, 4));
    }

    @Test
    void aSilentCopyHoldsEverythingAndALateReportChangesNothing() {
        report("a", 9);
        assertThat(roster.oldestInUse()).isEqualTo(CheckpointId.NONE);
        report("b", 7);
        report("b", 3);
        assertThat(roster.oldestInUse()).isEqualTo(new CheckpointId(1, 7));
    }

    private void report(String node, long oldest) {
        roster.onReport(
                node,
                new CopyReport(
                        new ShardId("index", 0), new CheckpointId(1, oldest), true, false, Crowding.NONE, List.of()),
                0);
    }
}
