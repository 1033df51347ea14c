package io.sluice.cluster.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.ClusterAdmin;
import io.sluice.cluster.Layout;
import io.sluice.cluster.Layout.Assignment;
import io.sluice.cluster.StoredOrders;
import io.sluice.format.Orders;
import io.sluice.id.ShardId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves and drains that meet a failure, a lagging copy or one another. */
class InterruptedMovesTest {
    private static final ShardId FIRST = new ShardId("a", 0);
    private static final Duration MOMENT = Duration.ofSeconds(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOldCopyOutlastsTheDeathOfItsReplacement(boolean drain) {
        var cluster = new PlannedCluster(4, 0).index("a", 1, 1);
        String old = first(cluster).replicas().getFirst();
        List<String> spare = spareNodes(cluster);
        spare.forEach(name -> cluster.change(name, node -> node.slow = true));
        cluster.invariant = () -> assertThat(cluster.servingCopies(FIRST)).isGreaterThanOrEqualTo(2);
        if (drain) cluster.planner.drain(old, true);
        else cluster.planner.move(FIRST, old, spare.getFirst());
        cluster.run(MOMENT);
        cluster.kill(first(cluster).loading().getFirst());
        cluster.running.keySet().forEach(name -> cluster.change(name, node -> node.slow = false));
        cluster.run(Duration.ofSeconds(70));
        cluster.assertHealthy();
        if (drain) assertThat(cluster.copiesOn(old)).isEmpty();
    }

    @Test
    void aDrainWaitsForTheOnlyNodeThatCanTakeItsCopies() {
        var cluster = new PlannedCluster(3, 0).index("a", 8, 1);
        String old = first(cluster).replicas().getFirst();
        String target = spareNodes(cluster).getFirst();
        List<ShardId> held = List.copyOf(cluster.copiesOn(old));
        cluster.change(target, node -> node.slow = true);
        cluster.planner.drain(old, true);
        cluster.run(MOMENT);
        cluster.kill(target);
        cluster.run(Duration.ofSeconds(20));
        assertThat(cluster.copiesOn(old)).hasSize(4).containsExactlyElementsOf(held);
        cluster.start(target);
        cluster.settle().assertHealthy();
        assertThat(cluster.copiesOn(old)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 7})
    void copiesThatCannotBeLoadedHoldUpNoOthers(int nodes) {
        var cluster = new PlannedCluster(nodes, 0).index("a", 4 * nodes, 1);
        String old = first(cluster).replicas().getFirst();
        List<ShardId> damaged = cluster.copiesOn(old).stream().limit(2).toList();
        cluster.running.keySet().forEach(name -> cluster.change(name, node -> node.damaged = damaged::contains));
        assertThat(cluster.copiesOn(old)).hasSizeGreaterThan(2);
        cluster.planner.drain(old, true);
        cluster.run(Duration.ofSeconds(15));
        assertThat(cluster.copiesOn(old)).containsExactlyElementsOf(damaged);
    }

    @Test
    void anOperatorsMoveOverridesTheClustersOwn() {
        var cluster = new PlannedCluster(4, 0).index("a", 1, 1);
        String old = first(cluster).replicas().getFirst();
        spareNodes(cluster).forEach(name -> cluster.change(name, node -> node.slow = true));
        cluster.planner.drain(old, true);
        cluster.run(MOMENT);
        String chosen = spareNodes(cluster).getFirst();
        cluster.planner.move(FIRST, old, chosen);
        cluster.running.keySet().forEach(name -> cluster.change(name, node -> node.slow = false));
        cluster.settle().assertHealthy();
        assertThat(first(cluster).replicas()).containsExactly(chosen);
    }

    @Test
    void aReplicasMoveOutlastsAFailover() {
        for (int choice = 0; choice < 2; choice++) {
            var cluster = new PlannedCluster(4, 0).index("a", 1, 1);
            Assignment before = first(cluster);
            String chosen = spareNodes(cluster).get(choice);
            cluster.elect(chosen, cluster.layout());
            cluster.change(chosen, node -> node.slow = true);
            cluster.planner.move(FIRST, before.replicas().getFirst(), chosen);
            cluster.run(MOMENT);
            cluster.kill(before.primary());
            cluster.run(MOMENT);
            cluster.start(before.primary());
            cluster.change(chosen, node -> node.slow = false);
            cluster.settle().assertHealthy();
            assertThat(first(cluster).copies()).containsExactlyInAnyOrder(before.primary(), chosen);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHandOverWaitsUntilItCanBeBrief(boolean successorLags) {
        var cluster = new PlannedCluster(3, 0).index("a", 1, 1);
        String old = first(cluster).primary();
        String next = first(cluster).replicas().getFirst();
        if (successorLags) cluster.change(next, node -> node.lagMillis = 4_000);
        else cluster.change(old, node -> node.backlog = true);
        cluster.run(MOMENT);
        cluster.planner.move(FIRST, old, next);
        cluster.run(Duration.ofSeconds(10));
        assertThat(first(cluster).primary()).isEqualTo(old);
        cluster.change(next, node -> node.lagMillis = 0);
        cluster.change(old, node -> node.backlog = false);
        cluster.run(MOMENT);
        assertThat(first(cluster).primary()).isEqualTo(next);
    }

    @Test
    void aLoadThatNeverEndsOnlyDelaysAHandOver() {
        var cluster = new PlannedCluster(3, 0).index("a", 1, 1);
        Assignment before = first(cluster);
        cluster.change(before.primary(), node -> node.backlog = true);
        cluster.planner.move(FIRST, before.primary(), before.replicas().getFirst());
        cluster.run(Duration.ofSeconds(13));
        assertThat(first(cluster).primary()).isEqualTo(before.replicas().getFirst());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aFailoverPassesOverAReplicaThatLags(int lagging) {
        var cluster = new PlannedCluster(3, 0).index("a", 2, 2);
        Assignment before = first(cluster);
        cluster.change(before.replicas().get(lagging), node -> node.lagMillis = 4_000);
        cluster.run(MOMENT);
        cluster.kill(before.primary());
        cluster.run(Duration.ofSeconds(20));
        assertThat(cluster.writers()).containsExactly(before.replicas().get(1 - lagging));
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "0, 100000000", "1, 100000000"})
    void aFailoverPassesOverAReplicaThatHasJustBegunToFetchAMerge(int lagging, long othersBytes) {
        var cluster = new PlannedCluster(3, 0).index("a", 2, 2);
        Assignment before = first(cluster);
        String ahead = before.replicas().get(1 - lagging);
        cluster.change(ahead, node -> node.bytesBehind = othersBytes);
        cluster.change(before.replicas().get(lagging), node -> {
            node.lagMillis = 1_400;
            node.bytesBehind = FakeReplication.SHARD_BYTES;
        });
        cluster.run(MOMENT);
        cluster.kill(before.primary());
        cluster.step();
        assertThat(cluster.writers()).containsExactly(ahead);
        cluster.run(Duration.ofSeconds(20));
        assertThat(cluster.writers()).containsExactly(ahead);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void aMoveThatADeposedControllerBeganAndNeverStoredCanBeRepeated(boolean primary, boolean toSpare) {
        for (int begunMillis : List.of(200, 1_000, 10_000)) {
            for (int undoneMillis : List.of(0, 200, 1_000, 10_000)) {
                var cluster = new PlannedCluster(4, 0).index("a", 1, 1);
                cluster.planner.move(
                        FIRST,
                        first(cluster).primary(),
                        first(cluster).replicas().getFirst());
                Orders stored = StoredOrders.of(cluster.settle().layout());
                Assignment before = first(cluster);
                String from = primary ? before.primary() : before.replicas().getFirst();
                String to = (toSpare ? spareNodes(cluster) : before.replicas()).getFirst();
                cluster.planner.move(FIRST, from, to);
                cluster.run(Duration.ofMillis(begunMillis));
                cluster.elect(to, withOrders(cluster.layout(), stored));
                cluster.run(Duration.ofMillis(undoneMillis));

                cluster.planner.move(List.of(new ClusterAdmin.Move(FIRST, from, to)), true);

                cluster.settle().assertHealthy();
                assertThat(first(cluster).primary()).isEqualTo(primary ? to : before.primary());
                assertThat(first(cluster).copies()).hasSize(2).contains(to);
                assertThat(first(cluster).copies().contains(from)).isEqualTo(!toSpare);
            }
        }
    }

    /** Keeps the stamp, since these nodes take only deltas. */
    private static Layout withOrders(Layout layout, Orders orders) {
        Layout ordered = StoredOrders.applyTo(layout, orders);
        return new Layout(layout.epoch(), layout.version(), layout.controller(), ordered.nodes(), ordered.shards());
    }

    private static Assignment first(PlannedCluster cluster) {
        return cluster.layout().shards().get(FIRST);
    }

    private static List<String> spareNodes(PlannedCluster cluster) {
        return cluster.running.keySet().stream()
                .filter(node -> !first(cluster).copies().contains(node))
                .toList();
    }
}
