package io.sluice.write.primary;

import static io.sluice.Waiting.eventually;
import static io.sluice.write.Operations.delete;
import static io.sluice.write.Operations.index;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.index.IndexResources;
import io.sluice.index.ShardView;
import io.sluice.index.folder.SegmentFiles;
import io.sluice.memory.MemoryLedger;
import io.sluice.write.Operation;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.ShardReply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A segment of 900 fields takes over 400 KB of heap while it is open. */
class WideSegmentsTest {
    private static final String WIDE =
            IntStream.range(0, 900).mapToObj(n -> "'f" + n + "':1").collect(Collectors.joining(",", "{", "}"));

    @TempDir
    Path folder;

    @Test
    void writesWaitWhileOpenSegmentsFillTheHeapAndGoOnOnceTheyAreMerged() throws IOException {
        try (ShardRig rig = new ShardRig(folder, "{}", 1 << 30, 4, new IndexResources(new MemoryLedger(3 << 20)))) {
            for (String id : List.of("a", "b")) {
                rig.write(index(id, WIDE));
                rig.publish();
            }
            try (ShardView _ = rig.storage.acquire()) {
                assertThat(send(rig, index("c", WIDE)))
                        .isInstanceOfSatisfying(
                                ShardReply.Refused.class,
                                refused -> assertThat(refused.reason()).contains("open segments take"));
                assertThat(send(rig, delete("c", WriteCondition.NONE))).isInstanceOf(ShardReply.Done.class);
            }
            rig.pass(LoadPace.PERIOD_MILLIS);
            eventually(() -> assertThat(rig.publish().files())
                    .filteredOn(file -> file.name().endsWith(SegmentFiles.DATA))
                    .hasSize(1));
            eventually(() -> assertThat(send(rig, index("c", WIDE))).isInstanceOf(ShardReply.Done.class));
        }
    }

    @Test
    void segmentsCountFromTheirFirstWriteAndAnEmptyShardIsSparedOnlyIfItsIndexIsNarrow() throws IOException {
        IndexResources node = new IndexResources(new MemoryLedger(1 << 20));
        String mappings = IntStream.range(0, 900)
                .mapToObj(n -> "'f" + n + "':{'type':'long'}")
                .collect(Collectors.joining(",", "{'properties':{", "}}"));
        try (ShardRig first = new ShardRig(folder.resolve("first"), mappings, 1 << 30, 4, node);
                ShardRig empty = new ShardRig(folder.resolve("empty"), mappings, 1 << 30, 4, node);
                ShardRig narrow = new ShardRig(folder.resolve("narrow"), "{}", 1 << 30, 4, node)) {
            assertThat(send(first, index("a", WIDE))).isInstanceOf(ShardReply.Done.class);
            assertThat(send(empty, index("b", WIDE))).isInstanceOf(ShardReply.Refused.class);
            assertThat(send(narrow, index("c", "{'n':1}"))).isInstanceOf(ShardReply.Done.class);
        }
        assertThat(node.segmentMemory().problem()).isNull();
    }

    private static ShardReply send(ShardRig rig, Operation operation) {
        return rig.send(rig.batch(operation), false).join();
    }
}
