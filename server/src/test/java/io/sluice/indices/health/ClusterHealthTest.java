package io.sluice.indices.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.catalog.IndexMetadata;
import io.sluice.cluster.ClusterAdmin.ClusterStatus;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.cluster.NodeStatus.CopyStatus;
import io.sluice.cluster.NodeStatus.PrimaryState;
import io.sluice.cluster.NodeStatus.PrimaryStatus;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.json.Json;
import io.sluice.load.NodeLoad;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClusterHealthTest {
    private static final IndexMetadata INDEX =
            new IndexMetadata("items", "uuid", 0, 1, 1, 1000, Json.object(), Json.object(), 1, Json.object());
    private static final ShardId SHARD = INDEX.shard(0);
    private static final CheckpointId APPLIED = new CheckpointId(1, 5);

    private final SortedMap<String, NodeStatus> nodes =
            new TreeMap<>(Map.of("a", primary(PrimaryState.ACTIVE, true), "b", replica(true)));

    @Test
    void greenNeedsEveryCopyToServe() {
        assertThat(health(false, "b").status()).isEqualTo(Status.GREEN);
        assertThat(health(false).status()).isEqualTo(Status.YELLOW);
        assertThat(health(false).count(WantedCopy.State.UNASSIGNED)).isOne();
    }

    @Test
    void aRefusingOrSilentReplicaIsYellowAndSaysWhy() {
        nodes.put("b", replica(false));
        assertThat(health(false, "b").status()).isEqualTo(Status.YELLOW);
        assertThat(health(false, "b").copies().toList().getLast().reason()).startsWith("refuses searches");
        nodes.remove("b");
        assertThat(health(false, "b").status()).isEqualTo(Status.YELLOW);
        assertThat(health(false, "b").copies().toList().getLast().reason()).isEqualTo("b does not answer");
    }

    /** The creation of an index waits for copies that are initializing. */
    @Test
    void aReplicaThatIsStillToLoadOnAHungDiskIsUnassigned() {
        List<NodeStatus.Problem> hung = List.of(NodeStatus.Problem.hungDisk("hung"));
        nodes.put("loading", new NodeStatus(0, 0, 0, 0, 0, List.of(), List.of(), List.of(), NodeLoad.IDLE, hung));
        WantedCopy copy = health(false, "loading").copies().toList().getLast();
        assertThat(copy.state()).isEqualTo(WantedCopy.State.UNASSIGNED);
        assertThat(copy.reason()).isEqualTo("the disk of loading does not answer");
    }

    @Test
    void aShardThatTakesNoWritesOrNoSearchesIsRed() {
        nodes.put("a", primary(PrimaryState.TAKING_OVER, true));
        assertThat(health(false, "b").status()).isEqualTo(Status.RED);
        nodes.put("a", primary(PrimaryState.ACTIVE, false));
        assertThat(health(false, "b").status()).isEqualTo(Status.YELLOW);
        nodes.put("b", replica(false));
        assertThat(health(false, "b").status()).isEqualTo(Status.RED);
    }

    @Test
    void aPrimaryThatRefusesWritesIsRed() {
        nodes.put(
                "a",
                primary(new PrimaryStatus(SHARD, PrimaryState.ACTIVE, 1, APPLIED, 0, false, true, List.of()), true));
        assertThat(health(false, "b").status()).isEqualTo(Status.RED);
    }

    @Test
    void aPlannedMoveIsRelocatingAndNeverRed() {
        nodes.put("loading", replica(false));
        assertThat(health(false, "b", "loading").status()).isEqualTo(Status.GREEN);
        assertThat(health(false, "b", "loading").relocating()).isOne();
        assertThat(health(false, "loading").status())
                .as("a loading replica that replaces none")
                .isEqualTo(Status.YELLOW);
        nodes.put("a", primary(PrimaryState.TAKING_OVER, true));
        assertThat(health(true, "b").status()).isEqualTo(Status.YELLOW);
        assertThat(health(true, "b").relocating()).isOne();
    }

    @Test
    void lagCountsFromThePublicationThoughTheReplicaHasNotHeardOfIt() {
        List<Long> ages = List.of(400L, 1_400L, 2_400L);
        nodes.put(
                "a",
                primary(
                        new PrimaryStatus(SHARD, PrimaryState.ACTIVE, 1, new CheckpointId(1, 7), 0, false, false, ages),
                        true));
        ShardHealth shard = health(false, "b").shards().findFirst().orElseThrow();
        assertThat(shard.lagMillis(nodes.get("b").copies().getFirst())).isEqualTo(1_400);
    }

    @Test
    void aNodeThatHasHeardFromNoControllerIsRed() {
        assertThat(ClusterHealth.of(new ClusterStatus(Layout.NONE, nodes), List.of(), false)
                        .status())
                .isEqualTo(Status.RED);
    }

    private ClusterHealth health(boolean handOver, String... replicas) {
        List<String> loading = Stream.of(replicas).filter("loading"::equals).toList();
        var shards = new TreeMap<>(Map.of(SHARD, new Layout.Assignment("a", 0, handOver, List.of(replicas), loading)));
        return ClusterHealth.of(
                new ClusterStatus(new Layout(1, 1, "a", new TreeMap<>(), shards), nodes), List.of(INDEX), false);
    }

    private static NodeStatus primary(PrimaryState state, boolean serving) {
        return primary(new PrimaryStatus(SHARD, state, 1, APPLIED, 0), serving);
    }

    private static NodeStatus primary(PrimaryStatus status, boolean serving) {
        return new NodeStatus(
                0, 0, 0, 0, 0, List.of(), replica(serving).copies(), List.of(status), NodeLoad.IDLE, List.of());
    }

    private static NodeStatus replica(boolean serving) {
        return new NodeStatus(
                0,
                0,
                0,
                0,
                0,
                List.of(),
                List.of(new CopyStatus(SHARD, APPLIED, APPLIED, serving, 0, 0, 0, 0, 0, 0, null)),
                List.of(),
                NodeLoad.IDLE,
                List.of());
    }
}
