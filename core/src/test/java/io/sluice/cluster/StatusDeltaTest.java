package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.NodeStatus.CopyStatus;
import io.sluice.cluster.NodeStatus.PrimaryState;
import io.sluice.cluster.NodeStatus.PrimaryStatus;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.load.NodeLoad;
import io.sluice.load.ShardCost;
import io.sluice.schema.Records;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StatusDeltaTest {
    @Test
    void aStatusIsRebuiltFromAnyEarlierOne() {
        NodeStatus before = status(100, 1, false);
        NodeStatus after = status(60, 2, false);
        assertThat(Records.fromBytes(difference(before, after), StatusDelta.class)
                        .applyTo(before))
                .isEqualTo(after);
        assertThat(Records.fromBytes(difference(StatusDelta.NOTHING, after), StatusDelta.class)
                        .applyTo(StatusDelta.NOTHING))
                .isEqualTo(after);
    }

    @Test
    void refreshesOfHealthyCopiesCostTheControllerNothing() {
        byte[] sent = difference(
                StatusDelta.forController(status(100, 1, true)), StatusDelta.forController(status(100, 2, true)));
        assertThat(sent).hasSameSizeAs(difference(status(0, 1, true), status(0, 1, true)));
    }

    @Test
    void theControllerLearnsOfTheLargestFileToWithinAnEighth() {
        CheckpointId at = new CheckpointId(3, 1);
        long largest = 3_128_000_000L;
        var copy = new CopyStatus(new ShardId("a", 0), at, at, true, 0, 0, 10L << 30, 0, 0, 0, null, false, largest);
        NodeStatus told = StatusDelta.forController(StatusDelta.NOTHING.with(List.of(copy), List.of()));
        assertThat(told.copies().getFirst().largestFileBytes()).isBetween(largest, largest + largest / 8);
    }

    private static byte[] difference(NodeStatus before, NodeStatus after) {
        return Records.toBytes(StatusDelta.between(before, after));
    }

    private static NodeStatus status(int shards, long refresh, boolean serving) {
        List<ShardId> ids = IntStream.range(0, shards)
                .mapToObj(number -> new ShardId("a", number))
                .toList();
        CheckpointId at = new CheckpointId(3, refresh);
        return new NodeStatus(
                5,
                6,
                7,
                8.5,
                9.5,
                ids,
                ids.stream()
                        .map(id -> new CopyStatus(
                                id,
                                at,
                                at,
                                serving,
                                refresh,
                                refresh - 1,
                                1_000 * refresh,
                                9,
                                100 * refresh,
                                100 * refresh,
                                serving ? null : "full"))
                        .toList(),
                ids.stream()
                        .map(id ->
                                new PrimaryStatus(id, PrimaryState.ACTIVE, 3, at, 2, true, false, List.of(5L, 1_000L)))
                        .toList(),
                new NodeLoad(
                        false, List.of(new ShardId("a", 0)), 4, Map.of(new ShardId("a", 0), new ShardCost(shards, 60))),
                List.of());
    }
}
