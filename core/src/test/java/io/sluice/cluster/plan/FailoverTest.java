package io.sluice.cluster.plan;

import static io.sluice.cluster.plan.PlannedCluster.name;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.cluster.Layout;
import io.sluice.cluster.Layout.Assignment;
import io.sluice.id.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the planner does when nodes, disks and links break. */
class FailoverTest {
    private final PlannedCluster cluster = new PlannedCluster(12, 3).index("a", 16, 3);
    private final String writer = cluster.writers().iterator().next();
    private final List<ShardId> shards = cluster.primariesOn(writer);
    private final String replica = order().replicas().getLast();

    @ParameterizedTest
    @CsvSource({"12,3", "12,2", "5,2", "7,3", "12,8", "2,1"})
    void aWritersShardsFailOverTogetherAndItReturnsAsTheirReplica(int nodes, int replicas) {
        var sized = new PlannedCluster(nodes, 3).index("a", 16, replicas);
        String dead = sized.writers().iterator().next();
        List<ShardId> lost = sized.primariesOn(dead);
        int downloads = sized.bucket.downloads;
        sized.kill(dead);
        sized.step();
        String successor = sized.layout().shards().get(lost.getFirst()).primary();
        assertThat(sized.primariesOn(successor)).isEqualTo(lost);
        assertThat(sized.bucket.owners.get(lost.getFirst()).node().name).isEqualTo(successor);
        if (nodes > 2) assertThat(successor).isNotEqualTo(name(0));
        sized.run(Duration.ofSeconds(50));
        sized.start(dead);
        sized.settle().assertHealthy();
        assertThat(sized.primariesOn(successor)).isEqualTo(lost);
        assertThat(sized.copiesOn(dead)).containsAll(lost);
        assertThat(sized.bucket.downloads).isEqualTo(downloads);
    }

    @ParameterizedTest
    @CsvSource({"5, false", "60, true"})
    void aNodeThatHasJustRestartedIsTheLastChoiceAsWriter(int secondsAgo, boolean chosen) {
        var sized = new PlannedCluster(4, 0).index("a", 4, 3);
        String writer = sized.writers().iterator().next();
        String nextInLine = Stream.of(name(1), name(2), name(3))
                .filter(node -> !node.equals(writer))
                .findFirst()
                .orElseThrow();
        sized.kill(nextInLine);
        sized.step();
        sized.start(nextInLine);
        sized.run(Duration.ofSeconds(secondsAgo));
        sized.assertHealthy();
        sized.terminate(writer);
        sized.run(Duration.ofSeconds(5));
        assertThat(sized.writers()).hasSize(1).doesNotContain(writer);
        assertThat(sized.writers().contains(nextInLine)).isEqualTo(chosen);
    }

    @Test
    void singleReplicasThatScatterAreGatheredAgainWithoutCopying() {
        var sized = new PlannedCluster(4, 0).index("a", 9, 1);
        String dead = sized.writers().iterator().next();
        sized.kill(dead);
        sized.run(Duration.ofSeconds(30));
        assertThat(sized.writers()).hasSize(3);
        sized.start(dead);
        sized.settle().assertHealthy();
        assertThat(sized.writers()).hasSize(1);
        assertThat(sized.bucket.downloads).isEqualTo(18);
    }

    @Test
    void aShardWithNoReplicaIsRebuiltElsewhereAtOnce() {
        var sized = new PlannedCluster(3, 0).index("a", 4, 0);
        sized.kill(sized.writers().iterator().next());
        sized.run(Duration.ofSeconds(1));
        sized.assertHealthy();
    }

    @Test
    void aLongAbsenceIsReplacedAndANewNodeMakesTheGroupWholeAgain() {
        cluster.kill(replica);
        cluster.run(Duration.ofSeconds(59));
        assertThat(cluster.copiesOn(replica)).hasSameElementsAs(shards);
        cluster.run(Duration.ofSeconds(5));
        cluster.assertHealthy();
        assertThat(cluster.layout().nodes()).doesNotContainKey(replica);
        assertThat(cluster.bucket.downloads).isEqualTo(64 + shards.size());
        cluster.start(name(12));
        cluster.settle().assertHealthy();
        assertThat(cluster.copiesOn(name(12))).hasSameElementsAs(shards);
    }

    @Test
    void aHandOverTurnsIntoATakeoverWhenTheOldOwnerDies() {
        cluster.planner.move(shards.getFirst(), writer, replica);
        cluster.running.remove(writer);
        cluster.run(Duration.ofSeconds(2));
        assertThat(order().handOver()).isTrue();
        cluster.kill(writer);
        cluster.step();
        assertThat(cluster.bucket.owners.get(shards.getFirst()).node().name).isEqualTo(replica);
    }

    @Test
    void aDeposedPrimaryThatIsStillWantedGetsItsOrderAgain() {
        cluster.bucket.owners.put(shards.getFirst(), new FakeReplication.Owner(7, null, false));
        cluster.change(writer, _ -> {});
        cluster.settle().assertHealthy();
        assertThat(order().primary()).isEqualTo(writer);
        assertThat(order().replacesTerm()).isEqualTo(7);
    }

    @Test
    void aSlowWriterHandsOver() {
        cluster.change(writer, node -> node.reportsSlowness = true);
        for (int steps = 0; steps < 5 && writer.equals(order().primary()); steps++) cluster.step();
        assertThat(order().handOver()).isTrue();
        cluster.settle().assertHealthy();
        assertThat(cluster.primariesOn(writer)).isEmpty();
    }

    @Test
    void nothingMovesIfEveryNodeCallsItselfSlow() {
        var before = cluster.writers();
        List.copyOf(cluster.running.keySet())
                .forEach(name -> cluster.change(name, node -> node.reportsSlowness = true));
        cluster.settle().assertHealthy();
        assertThat(cluster.writers()).isEqualTo(before);
    }

    @Test
    void aWriterWhoseDiskHangsIsReplacedWithoutItsHelp() {
        cluster.change(writer, node -> node.diskHangs = true);
        cluster.run(Duration.ofSeconds(2));

        assertThat(shards)
                .allSatisfy(shard ->
                        assertThat(cluster.bucket.owners.get(shard).node().name).isNotEqualTo(writer));
    }

    @Test
    void aWriterWhoseDiskHasBeenFilledHandsItsPrimariesOver() {
        cluster.change(writer, node -> node.freeDiskBytes = 1 << 20);
        cluster.run(Duration.ofSeconds(5));

        assertThat(shards)
                .allSatisfy(shard ->
                        assertThat(cluster.bucket.owners.get(shard).node().name).isNotEqualTo(writer));
    }

    @ParameterizedTest
    @CsvSource({"12, 3", "4, 1", "3, 2"})
    void aNodeWhoseDiskHangsKeepsItsReplicasAndGetsNoMore(int nodes, int replicas) {
        var sized = new PlannedCluster(nodes, 3).index("a", 6, replicas);
        String hung =
                sized.layout().shards().values().iterator().next().replicas().getLast();
        List<ShardId> held = List.copyOf(sized.copiesOn(hung));
        sized.change(hung, node -> node.diskHangs = true);
        sized.step();
        sized.index("b", 6, replicas);
        assertThat(sized.copiesOn(hung)).containsExactlyInAnyOrderElementsOf(held);
        assertThat(sized.layout().shards().get(new ShardId("b", 0)).replicas()).hasSize(Math.min(replicas, nodes - 2));

        sized.change(hung, node -> node.diskHangs = false);
        sized.run(Duration.ofSeconds(10));
        sized.settle().assertHealthy();
    }

    @Test
    void aMoveToAHungDiskIsRefusedAndADrainWaitsForIt() {
        var sized = new PlannedCluster(3, 0).index("a", 1, 1);
        ShardId shard = new ShardId("a", 0);
        var before = sized.layout().shards().get(shard);
        String from = before.replicas().getFirst();
        String hung = sized.running.keySet().stream()
                .filter(node -> !before.copies().contains(node))
                .findFirst()
                .orElseThrow();
        sized.change(hung, node -> node.diskHangs = true);
        sized.step();
        assertThatThrownBy(() -> sized.planner.move(shard, from, hung)).hasMessageContaining("disk");
        sized.planner.drain(from, true);
        assertThat(sized.settle().layout().shards().get(shard).replicas()).containsExactly(from);
    }

    @Test
    void nobodyIsReplacedIfEveryDiskHangs() {
        var before = cluster.layout().shards();
        cluster.running.keySet().forEach(name -> cluster.change(name, node -> node.diskHangs = true));
        cluster.run(Duration.ofSeconds(10));

        assertThat(cluster.layout().shards()).isEqualTo(before);
    }

    @Test
    void aWriterCutOffFromTheStoreIsReplaced() {
        cluster.change(writer, node -> node.storeFailingMillis = 3_100);
        cluster.settle().assertHealthy();
        assertThat(cluster.primariesOn(writer)).isEmpty();
        assertThat(cluster.writers()).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({"5, 3100, false", "5, 10000, true", "31, 3100, true"})
    void aPairThatHasLatelyBeenSlowGivesItsWriterLongerToReachTheStore(
            int secondsAgo, long failingMillis, boolean replaced) {
        var pair = new PlannedCluster(2, 0).index("a", 1, 1);
        String first = pair.writers().iterator().next();
        String witness = name(first.equals(name(0)) ? 1 : 0);
        pair.change(witness, node -> node.storeFailingMillis = 900);
        pair.run(Duration.ofSeconds(1));
        pair.change(witness, node -> node.storeFailingMillis = 0);
        pair.run(Duration.ofSeconds(secondsAgo));
        pair.change(first, node -> node.storeFailingMillis = failingMillis);
        pair.run(Duration.ofSeconds(2));
        assertThat(pair.primariesOn(first).isEmpty()).isEqualTo(replaced);
    }

    @ParameterizedTest
    @CsvSource({"3, 5, 3100, false", "3, 5, 10000, true", "3, 11, 3100, true", "2, 5, 3100, true"})
    void aStoreThatHasLatelyBeenSlowForSeveralNodesGivesAWriterLonger(
            int nodes, int secondsAgo, long failingMillis, boolean replaced) {
        List<String> others = cluster.running.keySet().stream()
                .filter(name -> !name.equals(writer))
                .limit(nodes)
                .toList();
        others.forEach(name -> cluster.change(name, node -> node.storeFailingMillis = 2_000));
        cluster.run(Duration.ofSeconds(1));
        others.forEach(name -> cluster.change(name, node -> node.storeFailingMillis = 0));
        cluster.run(Duration.ofSeconds(secondsAgo));
        cluster.change(writer, node -> node.storeFailingMillis = failingMillis);
        cluster.run(Duration.ofSeconds(2));
        assertThat(cluster.primariesOn(writer).isEmpty()).isEqualTo(replaced);
    }

    @Test
    void whenEverySuccessorIsSlowEachGetsLongerThanTheLast() {
        cluster.change(writer, node -> node.storeFailingMillis = 3_100);
        List<String> tried = new ArrayList<>();
        cluster.running.keySet().stream()
                .filter(name -> !name.equals(writer))
                .forEach(name -> cluster.change(name, node -> node.storeFailingMillis = 1));
        for (int second = 0; second < 60; second++) {
            cluster.run(Duration.ofSeconds(1));
            String successor = order().primary();
            if (!tried.isEmpty() && tried.getLast().equals(successor)) continue;
            if (!tried.isEmpty()) cluster.change(tried.getLast(), node -> node.storeFailingMillis = 1);
            tried.add(successor);
            cluster.change(successor, node -> node.storeFailingMillis = 3_100);
        }
        assertThat(tried).as("after 0, 5 and 20 s").hasSize(4).doesNotHaveDuplicates();
    }

    @Test
    void nobodyIsReplacedInOrJustAfterAnOutageOfTheStore() {
        var before = cluster.layout().shards();
        cluster.running
                .keySet()
                .forEach(name -> cluster.change(name, node -> {
                    node.storeFailingMillis = 20_000;
                    node.stalled = true;
                }));
        cluster.run(Duration.ofMillis(200));
        cluster.change(replica, node -> node.storeFailingMillis = 0);
        cluster.run(Duration.ofSeconds(1));
        assertThat(cluster.layout().shards()).isEqualTo(before);
    }

    @Test
    void aWriterThatOthersCannotReachIsReplacedButOneCutOffNodeBlamesNobody() {
        cluster.run(Duration.ofSeconds(5));
        cluster.complain(replica, cluster.writers().toArray(String[]::new));
        assertThat(cluster.settle().bucket.seals).isZero();
        cluster.complain(replica);
        order().replicas().forEach(node -> cluster.complain(node, writer));
        cluster.settle().assertHealthy();
        assertThat(cluster.primariesOn(writer)).isEmpty();
    }

    @Test
    void failedPrimariesGoElsewhereTogether() {
        cluster.change(writer, node -> node.primariesFail = true);
        cluster.run(Duration.ofSeconds(5));
        cluster.assertHealthy();
        assertThat(cluster.primariesOn(order().primary())).isEqualTo(shards);
        assertThat(order().primary()).isNotEqualTo(writer);
    }

    @Test
    void aFailedPrimaryWithNowhereToGoGetsANewOrder() {
        var alone = new PlannedCluster(1, 0).index("a", 1, 0);
        alone.change(name(0), node -> node.primariesFail = true);
        alone.run(Duration.ofSeconds(1));
        assertThat(alone.writers()).isEmpty();
        alone.change(name(0), node -> node.primariesFail = false);
        alone.run(Duration.ofSeconds(3));
        alone.assertHealthy();
    }

    @Test
    void aCopyIsReplacedForAFailedDiskOrNoProgressButNotForBeingSlow() {
        cluster.kill(replica);
        cluster.disks.remove(replica);
        cluster.start(replica);
        cluster.change(replica, node -> node.slow = true);
        cluster.run(Duration.ofMinutes(5));
        assertThat(cluster.copiesOn(replica)).hasSameElementsAs(shards);
        cluster.change(replica, node -> node.stalled = true);
        cluster.run(Duration.ofSeconds(70));
        assertThat(cluster.copiesOn(replica)).isEmpty();
        cluster.assertHealthy();

        String other = order().replicas().getFirst();
        cluster.change(other, node -> node.diskFailed = true);
        cluster.run(Duration.ofSeconds(10));
        assertThat(cluster.copiesOn(other)).doesNotContainAnyElementsOf(shards);
    }

    @Test
    void aCopyThatIsHeldBackIsLeftToCatchUpWhileAnotherReplicaServes() {
        cluster.change(replica, node -> node.heldBack = true);
        cluster.run(Duration.ofMinutes(9));
        assertThat(cluster.copiesOn(replica)).hasSameElementsAs(shards);
        assertThat(cluster.bucket.downloads).isEqualTo(64);
        cluster.run(Duration.ofSeconds(70));
        assertThat(cluster.copiesOn(replica)).isEmpty();
        cluster.assertHealthy();
    }

    @Test
    void aShardsOnlyReplicaIsReplacedAfterAMinuteOfBeingHeldBack() {
        var sized = new PlannedCluster(4, 0).index("a", 1, 1);
        String only =
                sized.layout().shards().get(new ShardId("a", 0)).replicas().getFirst();
        sized.change(only, node -> node.heldBack = true);
        sized.run(Duration.ofSeconds(70));
        assertThat(sized.copiesOn(only)).isEmpty();
        sized.assertHealthy();
    }

    @Test
    void aReturningCopyCountsAsLoadingUntilItHasCaughtUp() {
        cluster.kill(replica);
        cluster.disks.remove(replica);
        cluster.settle().start(replica);
        cluster.change(replica, node -> node.lagMillis = 7_000);
        assertThat(cluster.settle().layout().shards().get(shards.getFirst()).loading())
                .containsExactly(replica);
        cluster.change(replica, node -> node.lagMillis = 100);
        cluster.settle().assertHealthy();
    }

    @Test
    void aLostZoneIsWaitedForAndSoAreItsLastNodesToReturn() {
        var before = cluster.copySets();
        List<String> zone = List.of(name(1), name(4), name(7), name(10));
        zone.forEach(cluster::kill);
        cluster.run(Duration.ofMinutes(5));
        for (String node : zone) {
            cluster.start(node);
            cluster.run(Duration.ofSeconds(15));
        }
        cluster.assertHealthy();
        assertThat(cluster.copySets()).isEqualTo(before);
        assertThat(cluster.bucket.downloads).isEqualTo(64);
    }

    @Test
    void drainingTheNodesOfALostZoneEndsTheWait() {
        List<String> zone = List.of(name(1), name(4), name(7), name(10));
        zone.forEach(cluster::kill);
        zone.forEach(node -> cluster.planner.drain(node, true));
        cluster.run(Duration.ofSeconds(30));
        cluster.assertHealthy();
        zone.forEach(node -> assertThat(cluster.copiesOn(node)).isEmpty());
    }

    @Test
    void afterAFullRestartCopiesReturnToTheirDisks() {
        var before = cluster.copySets();
        cluster.stopAll(name(7));
        restartOneByOne();
        cluster.assertHealthy();
        assertThat(cluster.copySets()).isEqualTo(before);
        assertThat(cluster.bucket.downloads).isEqualTo(64);
        assertThat(cluster.writers()).hasSize(3).doesNotContain(name(7));
    }

    @Test
    void afterAFullRestartTheOnlyNodeWithEveryShardWritesThemEvenIfItIsTheController() {
        var small = new PlannedCluster(4, 3).index("a", 12, 1);
        String holder = small.writers().iterator().next();
        int downloads = small.bucket.downloads;
        small.stopAll(holder);
        for (int i = 0; i < 4; i++) small.start(name(i));
        small.run(Duration.ofSeconds(5));
        small.settle().assertHealthy();
        assertThat(small.writers()).containsExactly(holder);
        assertThat(small.bucket.downloads).isEqualTo(downloads);
    }

    @Test
    void withEveryDiskWipedShardsArePlacedAfreshInHigherTerms() {
        cluster.stopAll(name(7));
        cluster.disks.clear();
        restartOneByOne();
        cluster.assertHealthy();
        assertThat(cluster.copySets()).hasSize(3);
        assertThat(cluster.bucket.owners.values()).allMatch(owner -> owner.term() == 2);
    }

    @Test
    void aNodeDoesNotStayForATakeoverThatIsStuck() {
        List.copyOf(cluster.running.keySet()).forEach(node -> cluster.change(node, it -> it.storeFailingMillis = 1));
        cluster.kill(writer);
        cluster.step();
        String stuck = Objects.requireNonNull(order().primary());
        cluster.terminate(stuck);
        assertThat(order().primary()).isNotIn(writer, stuck, null);
    }

    @Test
    void theLastNodeLeavesAtOnce() {
        List.copyOf(cluster.running.keySet()).forEach(cluster.planner::onLeaving);
        cluster.step();
        assertThat(cluster.layout().nodes().values()).noneMatch(Layout.Member::alive);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void anyHistoryEndsHealthyAndAtRestAndReplaysExactly(long seed) {
        assertThat(randomHistory(seed)).isEqualTo(randomHistory(seed));
    }

    private static Layout randomHistory(long seed) {
        Random random = new Random(seed);
        int nodes = 2 + random.nextInt(16);
        var chaos = new PlannedCluster(nodes, random.nextInt(4))
                .index("a", 12, random.nextInt(5))
                .index("b", 5, 2);
        for (int i = 0; i < 60; i++) {
            String node = name(random.nextInt(nodes));
            if (!chaos.running.containsKey(node)) {
                if (random.nextBoolean()) chaos.disks.remove(node);
                chaos.start(node);
            } else {
                switch (random.nextInt(6)) {
                    case 0, 1 -> chaos.kill(node);
                    case 2 -> chaos.terminate(node);
                    case 3 -> chaos.elect(node, chaos.layout());
                    case 4 -> chaos.planner.drain(node, random.nextBoolean());
                    default -> chaos.index("a", 12, random.nextInt(5));
                }
            }
            chaos.run(Duration.ofMillis(100 + random.nextInt(random.nextInt(8) == 0 ? 90_000 : 500)));
        }
        for (int i = 0; i < nodes; i++) {
            if (!chaos.running.containsKey(name(i))) chaos.start(name(i));
            chaos.planner.drain(name(i), false);
        }
        chaos.run(Duration.ofSeconds(40));
        chaos.assertHealthy();
        assertThat(chaos.writers()).hasSizeLessThanOrEqualTo(Math.ceilDiv(nodes, 4));
        var atRest = chaos.layout().shards();
        chaos.run(Duration.ofSeconds(20));
        assertThat(chaos.layout().shards()).isEqualTo(atRest);
        return chaos.layout();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void copiesSpanTheZonesAgainOnceFailedDisksAreForgiven(long seed) {
        Random random = new Random(seed);
        var zoned = new PlannedCluster(8, 3).index("a", 6, 2);
        for (int i = 0; i < 20; i++) {
            String node = name(random.nextInt(8));
            boolean crash = random.nextBoolean();
            if (crash) zoned.kill(node);
            else zoned.change(node, it -> it.diskFailed = true);
            zoned.run(Duration.ofSeconds(1 + random.nextInt(random.nextInt(4) == 0 ? 90 : 15)));
            if (crash) zoned.start(node);
            else zoned.change(node, it -> it.diskFailed = false);
        }
        zoned.run(Duration.ofSeconds(150));
        zoned.assertHealthy();
        assertThat(zoned.copySets())
                .allSatisfy(copies -> assertThat(copies)
                        .map(node -> zoned.layout().nodes().get(node).zone())
                        .doesNotHaveDuplicates());
    }

    private void restartOneByOne() {
        for (int i = 11; i >= 0; i--) {
            cluster.start(name(i));
            cluster.run(Duration.ofSeconds(1));
        }
        cluster.run(Duration.ofSeconds(5));
    }

    private Assignment order() {
        return cluster.layout().shards().get(shards.getFirst());
    }
}
