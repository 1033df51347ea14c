package io.sluice.rest.admin.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.load.NodeLoad;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DrainObstaclesTest {
    private static final ShardId SHARD = new ShardId("items", 0);

    @Test
    void theLastNodeSaysThatNobodyCanTakeItsPrimary() {
        assertThat(obstacle(List.of("old"), false, null)).contains("no other node can take its primary");
    }

    @Test
    void anAbsentOrFailingTargetIsNamed() {
        assertThat(obstacle(List.of("new"), false, null)).get().asString().contains("node [new] to return");
        assertThat(obstacle(List.of("new"), true, "bad checksum")).contains("node [new] cannot load it: bad checksum");
    }

    @Test
    void aLoadUnderWayIsNoObstacle() {
        assertThat(obstacle(List.of("new"), true, null)).isEmpty();
    }

    private static Optional<String> obstacle(List<String> goal, boolean targetAlive, String failure) {
        var members = Map.of(
                "old", new Layout.Member("old", "", "", "", true, true),
                "new", new Layout.Member("new", "", "", "", targetAlive, false));
        var assignment = new Layout.Assignment(
                "old", 0, false, List.of("new"), List.of("new"), new Layout.Goal(1, 0, goal, Layout.Pin.NONE));
        var layout = new Layout(1, 1, "old", new TreeMap<>(members), new TreeMap<>(Map.of(SHARD, assignment)));
        var copy = new NodeStatus.CopyStatus(
                SHARD, CheckpointId.NONE, CheckpointId.NONE, false, 0, 0, 0, 0, 0, 0, failure);
        var status = new NodeStatus(0, 0, 0, 0, 0, List.of(), List.of(copy), List.of(), NodeLoad.UNKNOWN, List.of());
        return new DrainObstacles("old", layout, Map.of("new", status)).of(SHARD);
    }
}
