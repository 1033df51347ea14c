package io.sluice.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.binary.AtFeatureLevel;
import io.sluice.format.Extent;
import io.sluice.format.Owner;
import io.sluice.format.Pointer;
import io.sluice.id.Ancestry;
import io.sluice.id.CheckpointId;
import io.sluice.shard.Imported;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DescentTest {
    /** The next term's record, once that of {@code last} has published up to that checkpoint. */
    private static Owner next(Owner last, long published, String writer) {
        return next(last, new CheckpointId(last.term(), published), writer);
    }

    private static Owner next(Owner last, CheckpointId base, String writer) {
        Pointer pointer = new Pointer(base, new Extent("key", 0, 1), 1);
        return Owner.decode(
                Owner.after(last, last.term() + 1, writer, new Owner.Base(pointer, null, List.of(), List.of()))
                        .encode());
    }

    private static Owner first() {
        return Owner.after(null, 1, "a-1", Owner.Base.EMPTY);
    }

    private static Imported taken(Owner owner, long number) {
        var origin = new CheckpointId(owner.term(), number);
        return new Imported(
                1, origin, List.of(), 0, 0, 0, false, owner.ancestry().authorOf(number));
    }

    @Test
    void aBackupThatHasOvertakenTheFollowerIsAFork() {
        Owner second = next(first(), 5, "a-2");
        Imported had = taken(second, 8);
        Owner restored = next(first(), 5, "a-3");

        assertThat(Descent.forkOf(0, had, second)).isNull();
        assertThat(Descent.forkOf(0, had, next(next(second, 8, "b-1"), 20, "b-2")))
                .isNull();
        for (Owner fork : List.of(first(), restored, next(restored, 20, "b-1"), next(second, 7, "b-1")))
            assertThat(Descent.forkOf(0, had, fork)).contains("put back from a backup");
    }

    @Test
    void onlyTermsThatPublishPushAnAuthorOutOfMemory() {
        Imported had = taken(first(), 5);
        Owner failing = first();
        Owner moving = first();
        for (int terms = 0; terms < Ancestry.AUTHORS_KEPT; terms++) {
            failing = next(failing, new CheckpointId(1, 5), "b-" + terms);
            assertThat(Descent.forkOf(0, had, moving)).isNull();
            moving = next(moving, 5 + terms, "b-" + terms);
        }
        assertThat(Descent.forkOf(0, had, failing)).isNull();
        assertThat(Descent.forkOf(0, had, moving)).contains("over 256 primaries");
    }

    @Test
    @AtFeatureLevel(3)
    void withoutAuthorsTheNumbersStillShowALeaderThatIsBehind() {
        Owner second = next(first(), 5, "a-2");
        assertThat(second.authors()).isEmpty();

        assertThat(Descent.forkOf(0, taken(second, 8), next(second, 8, "b-1"))).isNull();
        assertThat(Descent.forkOf(0, taken(second, 8), next(second, 7, "b-1"))).isNotNull();
        assertThat(Descent.forkOf(0, taken(second, 8), first())).isNotNull();
    }
}
