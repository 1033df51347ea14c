package io.sluice.rest.document;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.write.Outcome;
import io.sluice.write.Revision;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The alias [shop] has moved to [green] under a bulk whose items all have one id. */
final class BulkOrderTest {
    private static WriteRequest item(String name) {
        WriteRequest write = new WriteRequest(WriteRequest.Verb.INDEX);
        write.index = name;
        write.id = "x";
        if (!name.equals("shop"))
            write.outcome = new Outcome.Written(Outcome.Result.CREATED, new Revision(1, 0, 1), null);
        return write;
    }

    /** Whether each item for the alias is sent again. */
    private static List<Boolean> resent(String... names) {
        List<WriteRequest> writes =
                List.of(names).stream().map(BulkOrderTest::item).toList();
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
}
