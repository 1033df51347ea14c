package io.sluice.rest.document;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.error.SluiceException;
import io.sluice.memory.MemoryClaim;
import io.sluice.write.FakeCatalog;
import io.sluice.write.Operations;
import io.sluice.write.Outcome;
import io.sluice.write.Revision;
import io.sluice.write.route.WriteRouter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The alias [shop] has moved to [green] under a bulk whose items all have one id. */
final class BulkOrderTest {
    private static WriteRequest item(String name) {
        WriteRequest write = new WriteRequest(WriteRequest.Verb.INDEX, MemoryClaim.uncounted());
        write.index = name;
        write.id = "x";
        if (!name.equals("shop"))
            write.outcome = new Outcome.Written(Outcome.Result.CREATED, new Revision(1, 0, 1), null);
        return write;
    }

    private static WriteRequest answeredByGreen(Outcome outcome) {
        WriteRequest write = item("green");
        write.item = WriteRouter.Item.of(new FakeCatalog(1, "{}").index(), Operations.index("x", "{}"));
        write.outcome = outcome;
        return write;
    }

    private static Outcome failed(int status) {
        return new Outcome.Failed(new SluiceException(status, "some_exception", "some reason"));
    }

    /** Whether each item for the alias is sent again. */
    private static List<Boolean> resent(String... names) {
        return resent(List.of(names).stream().map(BulkOrderTest::item).toList());
    }

    private static List<Boolean> resent(List<WriteRequest> writes) {
        BulkOrder order = new BulkOrder(writes);
        for (WriteRequest write : writes) {
            if (write.outcome == null) order.check(write, "green");
            order.pass(write);
        }
        return writes.stream()
                .filter(write -> "shop".equals(write.index))
                .map(write -> write.outcome == null)
                .toList();
    }

    @Test
    void onlyALaterItemInTheNewIndexStopsOneAndThenItsFollowersToo() {
        assertThat(resent("shop", "audit", "shop")).containsExactly(true, true);
        assertThat(resent("green", "shop")).containsExactly(true);
        assertThat(resent("shop", "green", "shop")).containsExactly(false, false);
    }

    @Test
    void anItemThatCouldUndoALaterOneGetsNoStatusThatClientsRetry() {
        List<WriteRequest> writes = List.of(item("shop"), item("green"));
        resent(writes);
        assertThat(writes.getFirst().error()).extracting("status").isEqualTo(409);
    }

    @Test
    void aLaterItemThatSawTheDocumentOrMayHaveChangedItStopsOne() {
        for (Outcome later : List.of(new Outcome.Missing(), new Outcome.Conflict(null), failed(503)))
            assertThat(resent(List.of(item("shop"), answeredByGreen(later)))).containsExactly(false);
        for (Outcome later : List.of(failed(400), failed(429)))
            assertThat(resent(List.of(item("shop"), answeredByGreen(later)))).containsExactly(true);
    }

    @Test
    void anEarlierItemThatWasLeftUnfinishedUnderTheIndexsOwnNameStopsOne() {
        assertThat(resent(List.of(answeredByGreen(failed(429)), item("shop")))).containsExactly(false);
        assertThat(resent(List.of(answeredByGreen(new Outcome.Missing()), item("shop"))))
                .containsExactly(true);
    }
}
