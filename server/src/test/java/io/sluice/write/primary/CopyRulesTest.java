package io.sluice.write.primary;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.catalog.Rebuild;
import io.sluice.write.Operation;
import io.sluice.write.Operations;
import io.sluice.write.Routing;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.Addressing;
import io.sluice.write.message.BatchStamp;
import io.sluice.write.message.CopyStep;
import io.sluice.write.message.ShardRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CopyRulesTest {
    @Test
    void aDeleteThatWasSentToTheSourceFindsOnlyItsOwnShardsDocument(@TempDir Path folder) throws IOException {
        try (ShardRig rig = new ShardRig(folder, "{}", 64 << 20)) {
            rig.catalog.replaceSettings("{\"lineage\":\"u0 2/1024\"}");
            var ownShard = new WriteCondition(WriteCondition.Kind.OWN_SHARD, 0, 0);
            for (String key : List.of("a", "b", "c", "d", "e", "lamp")) {
                rig.write(Operations.index("lamp", "{}"));
                String before = rig.get("lamp");
                rig.write(new Operation("lamp", key, ownShard, new Operation.Delete()));
                assertThat(rig.get("lamp").equals(before))
                        .as(key)
                        .isEqualTo(Routing.shardOf(2, key) != Routing.shardOf(2, "lamp"));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 5})
    void aLaterDeleteRenewsTheMarkerAndNeverLowersIt(long laterVersion, @TempDir Path folder) throws IOException {
        try (ShardRig rig = new ShardRig(folder, "{}", 64 << 20)) {
            rig.catalog
                    .update(old ->
                            old.with(rig.catalog.index().copy("old", "u0", 0)).with(Rebuild.begun(7, "u0", "u1", "{}")))
                    .join();
            for (long version : List.of(5L, laterVersion)) {
                var copy = new ShardRequest.Writes(
                        BatchStamp.NONE,
                        1,
                        Addressing.of(0, new CopyStep(7, 0, 1)),
                        List.of(Operations.delete("lamp", WriteCondition.copied(version))));
                rig.send(copy, false).join();
                rig.pass(40_000);
            }
            rig.catalog.update(old -> old.without(old.rebuild(7))).join();
            assertThat(rig.write(Operations.index("lamp", "{}", Operations.external(4)))
                            .getFirst())
                    .containsIgnoringCase("conflict");
        }
    }
}
