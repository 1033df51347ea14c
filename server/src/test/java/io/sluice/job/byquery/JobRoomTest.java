package io.sluice.job.byquery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexExpression;
import io.sluice.json.Json;
import io.sluice.memory.MemoryLedger;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class JobRoomTest {
    @Test
    void aRunningJobsViewsOfAliasesKeepNewJobsOut() {
        ObjectNode aliases = Json.object();
        for (int n = 0; n < 10_000; n++) aliases.putObject("as" + n);
        var index = new IndexMetadata("shop", "u1", 0, 40, 0, 1000, Json.object(), Json.object(), 1, aliases);
        Catalog catalog = new Catalog("cluster", 1, new TreeMap<>(), List.of()).with(index);
        var order = new QueryOrder(
                QueryOrder.Verb.UPDATE,
                IndexExpression.of(List.of("as*"), Scope.ALL),
                List.of(),
                "{}",
                null,
                1,
                true,
                true,
                1,
                0,
                0,
                null);
        var sources = List.of(new MatchSource("shop", index.shard(0), null, List.of(), null));
        byte[] stored = JobRoom.stored(order, sources);
        JobRoom room = new JobRoom(new MemoryLedger(64 << 20).requests());

        try (var _ = room.holdViews(order, sources, catalog)) {
            assertThatThrownBy(() -> room.admit(stored))
                    .isInstanceOfSatisfying(
                            SluiceException.class, e -> assertThat(e.status()).isEqualTo(429));
        }
        try (var admitted = room.admit(stored)) {
            assertThat(admitted.bytes()).isPositive();
        }
    }
}
