package io.sluice.write.primary;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.catalog.IndexOrigin;
import io.sluice.catalog.Rebuild;
import io.sluice.write.FakeCatalog;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CopyRulesTest {
    @Test
    void aDeleteThatWasSentToTheSourceFindsOnlyItsOwnShardsDocument(@TempDir Path folder) throws IOException {
        try (ShardRig rig = new ShardRig(folder, "{}", 64 << 20)) {
            IndexOrigin origin = IndexOrigin.NONE.withSource("u0", false, List.of(new IndexOrigin.KeySpread(2, 1024)));
            rig.catalog
                    .update(catalog -> catalog.with(rig.catalog.index().with(origin)))
                    .join();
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
        try (ShardRig rig = targetOfTwoShards(folder)) {
            for (long version : List.of(5L, laterVersion)) {
                copy(rig, 0, Operations.delete("lamp", WriteCondition.copied(version)));
                rig.pass(40_000);
            }
            assertThat(writeAfterTheSwitch(rig, null, 4)).containsIgnoringCase("conflict");
        }
    }

    /** A known issue: the write should get a conflict. Release 0.4.0 knows no {@code Lineage}, so this target has none. */
    @Test
    void aRebuildFromFeatureLevelOneForgetsADeleteBesideAnotherShardsDocument(@TempDir Path folder) throws IOException {
        try (ShardRig rig = targetOfTwoShards(folder)) {
            int home = Routing.shardOf(2, "lamp");
            String otherKey = Stream.of("a", "b", "c", "d", "e")
                    .filter(key -> Routing.shardOf(2, key) != home)
                    .findFirst()
                    .orElseThrow();
            copy(rig, home, Operations.index("lamp", "{}", WriteCondition.copied(3)));
            copy(rig, 1 - home, Operations.delete("lamp", WriteCondition.copied(100)));
            assertThat(writeAfterTheSwitch(rig, otherKey, 50)).containsIgnoringCase("updated");
        }
    }

    @Test
    void aCompletionWithTooManyFormsIsRefusedOnlyAsNewInput(@TempDir Path folder) throws IOException {
        try (ShardRig rig = targetOfTwoShards(folder)) {
            rig.catalog.replaceSettings("""
                    {"analysis": {"filter": {"both": {"type": "asciifolding", "preserve_original": true}},
                      "analyzer": {"folded": {"tokenizer": "standard", "filter": ["both"]}}}}""");
            rig.catalog.replaceMappings("""
                    {"properties": {"hint": {"type": "completion", "analyzer": "folded"}}}""");
            String hint = "'hint':'" + "áo ".repeat(14) + "'";
            Operation old = Operations.index("old", "{" + hint + "}", WriteCondition.copied(3));
            var addressing = Addressing.of(0, new CopyStep(7, Routing.shardOf(2, "old"), 1));
            rig.send(new ShardRequest.Writes(BatchStamp.NONE, 2, addressing, List.of(old)), false)
                    .join();
            rig.catalog.update(catalog -> catalog.without(catalog.rebuild(7))).join();

            assertThat(rig.write(
                            Operations.index("new", "{'unmapped':1," + hint + "}"),
                            Operations.update("old", "{" + hint.replace('o', 'u') + "}")))
                    .containsExactly("failed 400", "failed 400");
            assertThat(rig.catalog.index().mappings().toString()).doesNotContain("unmapped");
            assertThat(rig.write(Operations.update("old", "{'colour':'red'}")).getFirst())
                    .containsIgnoringCase("updated");
        }
    }

    private static ShardRig targetOfTwoShards(Path folder) throws IOException {
        ShardRig rig = new ShardRig(folder, "{}", 64 << 20);
        var source = new FakeCatalog(2, "{}").index().copy("old", "u0", 0);
        rig.catalog
                .update(old -> old.with(source).with(Rebuild.begun(7, "u0", "u1", "{}")))
                .join();
        return rig;
    }

    private static void copy(ShardRig rig, int sourceShard, Operation operation) {
        var addressing = Addressing.of(0, new CopyStep(7, sourceShard, 1));
        rig.send(new ShardRequest.Writes(BatchStamp.NONE, 1, addressing, List.of(operation)), false)
                .join();
    }

    private static String writeAfterTheSwitch(ShardRig rig, @Nullable String key, long version) {
        rig.catalog.update(old -> old.without(old.rebuild(7))).join();
        return rig.write(new Operation(
                        "lamp", key, Operations.external(version), new Operation.Index(Operations.json("{}"))))
                .getFirst();
    }
}
