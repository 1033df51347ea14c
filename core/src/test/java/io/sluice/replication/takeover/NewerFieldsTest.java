package io.sluice.replication.takeover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Envelope;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.Stored;
import io.sluice.history.HistoryPlace;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.ThreadFibers;
import io.sluice.schema.Records;
import io.sluice.schema.Tag;
import io.sluice.sim.InstantStore;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Objects to which a newer release has added a field. This one keeps the field or leaves the object alone. */
final class NewerFieldsTest {
    private static final String WRITER = "a~1";

    private record NewerHead(
            String writer,
            long counter,
            boolean sealed,
            long logStart,
            long logEnd,
            List<Long> entries,
            List<Long> forfeits,
            @Tag(77) String note,
            @Tag(value = 78, critical = true) boolean rule) {}

    private record NewerHistory(
            long revision,
            long term,
            String writer,
            long followsTerm,
            long nextSlot,
            List<Long> entries,
            @Tag(77) String note) {}

    private final InstantStore store = new InstantStore();
    private final Fibers fibers = new ThreadFibers();
    private final Requests requests =
            new Bucket(fibers, _ -> store, Bucket.PART_BYTES).requests(Priority.URGENT, () -> true);
    private final Seals seals = new Seals(fibers, requests);

    @Test
    void aSealKeepsTheField() {
        storeHead(false);
        fibers.run(() -> seals.sealHead(Stored.head(requests, WRITER))).join();

        assertThat(Envelope.HEAD.decode(store.bytes(Keys.head(WRITER)), NewerHead.class))
                .isEqualTo(new NewerHead(WRITER, 2, true, 0, 0, List.of(), List.of(), "kept", false));
    }

    @Test
    void aHeadThatIsRefusedIsNotMended() {
        byte[] stored = storeHead(true);
        fibers.run(() -> seals.mendHead(Head.empty(WRITER))).join();

        assertThat(store.bytes(Keys.head(WRITER))).isEqualTo(stored);
    }

    @Test
    void aHistoryThatIsRefusedIsNotTakenForLost() {
        var history = new NewerHistory(1, 1, WRITER, 0, 0, List.of(), "kept");
        store.set("history", Envelope.HISTORY.wrapPacked(Records.toBytes(history)));

        assertThatThrownBy(fibers.run(() -> HistoryPlace.unknown("history").read(fibers, requests))::join)
                .hasMessageContaining("upgrade this node");
    }

    private byte[] storeHead(boolean critical) {
        byte[] bytes =
                Envelope.HEAD.encode(new NewerHead(WRITER, 1, false, 0, 0, List.of(), List.of(), "kept", critical));
        store.set(Keys.head(WRITER), bytes);
        return bytes;
    }
}
