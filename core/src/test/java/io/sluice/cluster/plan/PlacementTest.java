package io.sluice.cluster.plan;

import static io.sluice.cluster.plan.PlannedCluster.name;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.cluster.ClusterAdmin;
import io.sluice.cluster.Layout;
import io.sluice.cluster.Layout.Assignment;
import io.sluice.id.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where copies go while nothing is broken. */
class PlacementTest {
    private static final ShardId FIRST = new ShardId("a", 0);

    @Test
    void twelveNodesFormThreeGroupsThatSpanTheZones() {
        var cluster = new PlannedCluster(12, 3).index("a", 16, 3);
        cluster.assertHealthy();
        assertThat(cluster.writers()).hasSize(3).doesNotContain(name(0));
        assertThat(cluster.writers())
                .allSatisfy(writer -> assertThat(cluster.primariesOn(writer)).hasSizeBetween(5, 6));
        assertThat(cluster.copySets())
                .hasSize(3)
                .allSatisfy(nodes -> assertThat(zonesOf(cluster, nodes)).hasSize(3));
    }

    @ParameterizedTest
    @CsvSource({"1,1", "16,1", "16,3"})
    void aShardThatBorrowsFilesStartsWhereTheyAre(int shards, int replicas) {
        var cluster = new PlannedCluster(12, 3).index("a", shards, replicas);
        Layout before = cluster.layout();
        cluster.branch("b", "a");
        before.shards()
                .forEach((shard, lender) -> assertThat(cluster.layout()
                                .shards()
                                .get(new ShardId("b", shard.number()))
                                .goal()
                                .copies())
                        .containsExactlyInAnyOrderElementsOf(lender.copies()));
        cluster.settle().assertHealthy();
    }

    @ParameterizedTest
    @CsvSource({
        "1,0", "1,2", "2,1", "3,0", "3,2", "4,1", "5,1", "5,3", "7,2", "7,8", "12,0", "12,1", "12,8", "13,3", "30,5"
    })
    void anySizeSettlesAndStaysPut(int nodes, int replicas) {
        var cluster = new PlannedCluster(nodes, 3).index("a", 24, replicas).index("b", 3, 2);
        cluster.assertHealthy();
        assertThat(cluster.writers()).hasSize(Math.max(1, nodes / 4));
        // Zones come before an even spread, so a node may be idle only if its zone has all its group's shards already.
        if (replicas > 0)
            assertThat(cluster.running.keySet())
                    .filteredOn(node -> cluster.copiesOn(node).isEmpty())
                    .hasSizeLessThanOrEqualTo(replicas < 3 ? nodes / 3 : 0)
                    .allMatch(node -> zoneHasAllOfItsGroup(cluster, node));
        var zoneless = new PlannedCluster(nodes, 0).index("a", 24, replicas);
        if (replicas > 0)
            assertThat(zoneless.running.keySet())
                    .allMatch(node -> !zoneless.copiesOn(node).isEmpty());
        var before = cluster.layout().shards();
        cluster.run(Duration.ofSeconds(20));
        cluster.elect(name(nodes - 1), cluster.layout());
        cluster.run(Duration.ofSeconds(20));
        assertThat(cluster.layout().shards()).isEqualTo(before);
    }

    @Test
    void aSingleReplicaIsInAnotherZone() {
        var cluster = new PlannedCluster(12, 2).index("a", 18, 1);
        assertThat(cluster.copySets())
                .allSatisfy(nodes -> assertThat(zonesOf(cluster, nodes)).hasSize(2));
    }

    @Test
    void theReplicaCountChangesWithoutTouchingPrimaries() {
        var cluster = new PlannedCluster(12, 3).index("a", 16, 1);
        for (int replicas : new int[] {8, 3, 0, 3})
            cluster.index("a", 16, replicas).assertHealthy();
        assertThat(cluster.bucket.owners.values()).allMatch(owner -> owner.term() == 1);
        assertThat(cluster.copySets()).hasSize(3);
        cluster.deleteIndex("a");
        assertThat(cluster.settle().layout().shards()).isEmpty();
    }

    @Test
    void joinsRebalanceAtABoundedPaceAndNeverLowerRedundancy() {
        var cluster = new PlannedCluster(12, 3).index("a", 32, 3);
        cluster.invariant = () -> {
            assertThat(cluster.layout().shards().keySet()).allMatch(shard -> cluster.servingCopies(shard) >= 4);
            assertThat(cluster.layout().shards().values().stream()
                            .filter(it -> !it.loading().isEmpty()))
                    .hasSizeLessThanOrEqualTo(4);
        };
        for (int i = 12; i < 16; i++) {
            cluster.start(name(i));
            assertThat(cluster.settle().copiesOn(name(i))).isNotEmpty();
        }
        cluster.assertHealthy();
        assertThat(cluster.copySets()).hasSize(4);
        assertThat(cluster.writers())
                .hasSize(4)
                .allMatch(writer -> cluster.primariesOn(writer).size() == 8);
        assertThat(cluster.bucket.seals).isZero();
    }

    @ParameterizedTest
    @CsvSource({"12,3", "2,0", "5,1"})
    void drainingEmptiesANodeAndUndrainingFillsItAgain(int nodes, int replicas) {
        var cluster = new PlannedCluster(nodes, 3).index("a", 16, replicas);
        String writer = cluster.writers().iterator().next();
        cluster.invariant = () -> assertThat(cluster.layout().shards().keySet())
                .allMatch(shard -> cluster.servingCopies(shard) > replicas);
        cluster.planner.drain(writer, true);
        cluster.settle().assertHealthy();
        assertThat(cluster.copiesOn(writer)).isEmpty();
        cluster.planner.drain(writer, false);
        cluster.settle().assertHealthy();
        if (replicas > 0) assertThat(cluster.copiesOn(writer)).isNotEmpty();
        assertThat(cluster.bucket.seals).isZero();
    }

    @Test
    void theOnlyNodeKeepsItsShardsWhenDrained() {
        var cluster = new PlannedCluster(1, 0).index("a", 2, 0);
        cluster.planner.drain(name(0), true);
        assertThat(cluster.settle().primariesOn(name(0))).hasSize(2);
    }

    @Test
    void explicitMovesStickThroughAChangeOfController() {
        var cluster = new PlannedCluster(12, 3).index("a", 16, 3);
        Assignment before = cluster.layout().shards().get(FIRST);
        List<String> strangers = cluster.running.keySet().stream()
                .filter(node -> !before.copies().contains(node))
                .toList();
        cluster.planner.move(FIRST, before.primary(), strangers.get(0));
        cluster.planner.move(FIRST, before.replicas().getFirst(), strangers.get(1));
        cluster.step();
        cluster.elect(name(5), cluster.layout());
        cluster.run(Duration.ofMinutes(3));
        cluster.assertHealthy();
        Assignment after = cluster.layout().shards().get(FIRST);
        assertThat(after.primary()).isEqualTo(strangers.get(0));
        assertThat(after.replicas())
                .containsExactlyInAnyOrder(
                        strangers.get(1),
                        before.replicas().get(1),
                        before.replicas().get(2));
        assertThat(cluster.bucket.seals).isZero();
        assertThat(cluster.bucket.downloads).isEqualTo(16 * 4 + 2);
    }

    @Test
    void aPrimaryMovedToItsReplicaSwapsRoles() {
        var cluster = new PlannedCluster(4, 0).index("a", 2, 3);
        Assignment before = cluster.layout().shards().get(FIRST);
        cluster.planner.move(FIRST, before.primary(), before.replicas().getFirst());
        cluster.run(Duration.ofSeconds(20));
        assertThat(cluster.primariesOn(before.replicas().getFirst())).containsExactly(FIRST);
        assertThat(cluster.copiesOn(before.primary())).hasSize(2);
    }

    @Test
    void senselessMovesAreRefused() {
        var cluster = new PlannedCluster(4, 0).index("a", 1, 1);
        Assignment now = cluster.layout().shards().get(FIRST);
        String idle = cluster.running.keySet().stream()
                .filter(node -> !now.copies().contains(node))
                .findFirst()
                .orElseThrow();
        List<ClusterAdmin.Move> goodThenBad = List.of(
                new ClusterAdmin.Move(FIRST, now.primary(), now.replicas().getFirst()),
                new ClusterAdmin.Move(FIRST, idle, idle));
        assertThatThrownBy(() -> cluster.planner.move(goodThenBad, false)).hasMessageContaining("has no copy");
        cluster.run(Duration.ofSeconds(20));
        assertThat(cluster.layout().shards().get(FIRST)).isEqualTo(now);
        assertThatThrownBy(() -> cluster.planner.move(FIRST, idle, now.primary()))
                .hasMessageContaining("has no copy");
        assertThatThrownBy(() -> cluster.planner.move(FIRST, now.replicas().getFirst(), now.primary()))
                .hasMessageContaining("already has");
        assertThatThrownBy(() -> cluster.planner.move(FIRST, now.primary(), "nobody"))
                .hasMessageContaining("no node is named");
        cluster.change(idle, node -> node.freeDiskBytes = 0);
        cluster.step();
        assertThatThrownBy(() -> cluster.planner.move(FIRST, now.primary(), idle))
                .hasMessageContaining("too little free disk");
    }

    @Test
    void aNodeTakesOnlyTheCopiesThatFitItsDisk() {
        var cluster = new PlannedCluster(3, 0).index("a", 8, 3);
        cluster.start(name(3));
        cluster.change(name(3), node -> node.freeDiskBytes = 0);
        cluster.planner.onStatus(name(3), cluster.running.get(name(3)).step(cluster.layout(), List.of()), 0);
        assertThat(cluster.settle().copiesOn(name(3))).isEmpty();
        cluster.change(name(3), node -> {
            // Three of those are the reserve: the floor, and room to rewrite a shard.
            node.freeDiskBytes = 6 * FakeReplication.SHARD_BYTES;
            node.slow = true;
        });
        assertThat(cluster.settle().copiesOn(name(3))).hasSize(2);
    }

    @Test
    void oneCopyAtATimeLeavesAFullDiskAndNoneComesBack() {
        var cluster = new PlannedCluster(4, 0).index("a", 8, 1);
        String full = cluster.layout().shards().get(FIRST).replicas().getFirst();
        int before = cluster.copiesOn(full).size();
        cluster.invariant = () -> assertThat(cluster.servingCopies(FIRST)).isGreaterThanOrEqualTo(2);
        cluster.change(full, node -> node.freeDiskBytes = 5 * FakeReplication.SHARD_BYTES / 2);
        cluster.run(Duration.ofSeconds(50));
        assertThat(cluster.copiesOn(full)).hasSize(before);
        cluster.run(Duration.ofSeconds(50));
        assertThat(cluster.copiesOn(full)).hasSize(before - 1);
        cluster.change(full, node -> node.freeDiskBytes += FakeReplication.SHARD_BYTES + 1);
        cluster.run(Duration.ofMinutes(10));
        assertThat(cluster.copiesOn(full)).hasSize(before - 1);
        cluster.assertHealthy();
    }

    @Test
    void aNewControllerDoesNotUndoAMoveOffAFullDisk() {
        var cluster = new PlannedCluster(3, 0).index("a", 1, 0);
        String full = cluster.layout().shards().get(FIRST).primary();
        cluster.change(full, node -> node.freeDiskBytes = 5 * FakeReplication.SHARD_BYTES / 2);
        for (int step = 0; cluster.layout().shards().get(FIRST).copies().size() == 1; step++) {
            assertThat(step).isLessThan(2_000);
            cluster.step();
        }
        cluster.elect(name(1), cluster.layout());
        cluster.run(Duration.ofSeconds(30));
        assertThat(cluster.copiesOn(full)).isEmpty();
    }

    @Test
    void sharesFollowNeed() {
        var cluster = new PlannedCluster(12, 3).index("a", 16, 3);
        cluster.run(Duration.ofSeconds(10));
        cluster.layout()
                .nodes()
                .values()
                .forEach(node -> assertThat(cluster.share(node.name()))
                        .isGreaterThan(cluster.writers().contains(node.name()) ? 12 : 2));
        cluster.start(name(12));
        cluster.change(name(12), node -> node.slow = true);
        cluster.run(Duration.ofSeconds(1));
        assertThat(cluster.share(name(12))).isGreaterThan(25);
    }

    private static boolean zoneHasAllOfItsGroup(PlannedCluster cluster, String node) {
        Layout.Member member = cluster.layout().nodes().get(node);
        List<Assignment> group = cluster.layout().shards().values().stream()
                .filter(shard -> shard.goal().group() == member.seat().group())
                .toList();
        return !group.isEmpty()
                && group.stream()
                        .allMatch(shard ->
                                zonesOf(cluster, Set.copyOf(shard.copies())).contains(member.zone()));
    }

    private static Set<String> zonesOf(PlannedCluster cluster, Set<String> nodes) {
        return nodes.stream()
                .map(node -> cluster.layout().nodes().get(node).zone())
                .collect(Collectors.toSet());
    }

    @Test
    void aNewShardGetsAPrimaryWhileEveryNodeIsBeingDrained() {
        var cluster = new PlannedCluster(1, 0).index("a", 2, 0);
        cluster.planner.drain(name(0), true);
        assertThat(cluster.settle().index("b", 1, 0).primariesOn(name(0))).hasSize(3);
        cluster.start(name(1));
        cluster.settle().assertHealthy();
        assertThat(cluster.copiesOn(name(0))).isEmpty();
    }
}
