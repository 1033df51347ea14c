package io.sluice.cluster.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.id.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class AnnouncementsTest {
    private final PlannedCluster cluster = new PlannedCluster(4, 3).index("a", 5, 3);
    private final String writer = cluster.writers().iterator().next();
    private final List<String> replicas =
            List.copyOf(cluster.layout().shards().get(new ShardId("a", 0)).replicas());
    private final String restarted = replicas.getFirst();

    @Test
    void eachCopyStartsOnceItIsWarm() {
        restartCold();
        cluster.run(Duration.ofMinutes(5));
        assertThat(started()).isZero();
        for (int copies = 1; copies <= 5; copies++) {
            warm(copies);
            assertThat(started()).isEqualTo(copies);
        }
        cluster.assertHealthy();
    }

    @Test
    void allStartEarlyWhenNoWarmReplicaIsLeft() {
        restartCold();
        cluster.kill(replicas.get(2));
        assertThat(started()).isZero();
        cluster.kill(replicas.get(1));
        assertThat(started()).isEqualTo(5);
    }

    @Test
    void aZoneThatReturnsGetsTheRequestsToCatchUpWhileEveryGroupMerges() {
        PlannedCluster large = new PlannedCluster(12, 3).index("a", 16, 3);
        List<String> zone = Stream.of(1, 4, 7, 10).map(PlannedCluster::name).toList();
        zone.forEach(large::kill);
        large.settle().writers().forEach(node -> large.change(node, it -> it.merging = _ -> true));
        zone.forEach(large::start);
        zone.forEach(node -> large.change(node, it -> it.heldBack = true));
        large.run(Duration.ofSeconds(10));
        assertThat(zone).allSatisfy(node -> assertThat(large.share(node)).isGreaterThan(15));
        assertThat(large.writers())
                .allSatisfy(node -> assertThat(large.share(node)).isGreaterThan(13));
    }

    @Test
    void nodesThatAreStillCatchingUpAfterTheirReturnCannotDeposeAWriter() {
        List<String> returning = replicas.subList(0, 2);
        returning.forEach(cluster::kill);
        cluster.settle();
        returning.forEach(cluster::start);
        returning.forEach(node -> cluster.change(node, it -> it.heldBack = true));
        returning.forEach(node -> cluster.complain(node, writer));
        cluster.run(Duration.ofSeconds(20));
        assertThat(cluster.writers()).containsExactly(writer);

        returning.forEach(node -> cluster.change(node, it -> it.heldBack = false));
        cluster.run(Duration.ofSeconds(5));
        assertThat(cluster.writers()).doesNotContain(writer);
    }

    @Test
    void coldNodesDoNotWaitForEachOther() {
        replicas.forEach(node -> cluster.change(node, it -> it.warm = false));
        restartCold();
        assertThat(started()).isEqualTo(5);
    }

    @Test
    void theOnlyReplicaOfAnIdleShardDoesNotWait() {
        cluster.index("a", 5, 1);
        restartCold();
        assertThat(cluster.copiesOn(restarted)).isNotEmpty();
        cluster.assertHealthy();
    }

    @Test
    void theOnlyReplicaWaitsWhileItsPrimaryTakesTheSearches() {
        cluster.index("a", 5, 1);
        cluster.layout()
                .shards()
                .keySet()
                .forEach(shard -> cluster.setTraits(shard, new FakeReplication.Traits(1 << 20, 0.1, 0)));
        restartCold();
        assertThat(started()).isLessThan(5);
        warm(5);
        cluster.assertHealthy();
    }

    @Test
    void theNextControllerGoesOnFromTheSameStep() {
        restartCold();
        warm(2);
        cluster.elect(writer, cluster.layout());
        assertThat(started()).isEqualTo(2);
    }

    @Test
    void aNodeThatIsWarmingUpIsTheLastChoiceAsWriter() {
        restartCold();
        cluster.run(Duration.ofSeconds(45));
        cluster.kill(writer);
        assertThat(cluster.settle().writers()).hasSize(1).doesNotContain(restarted, writer);
    }

    @Test
    void aPartialCopyIsSearchedOnceItIsWarmAndIsTheLastChoiceAsWriter() {
        restartCold();
        cluster.change(restarted, node -> node.partial = true);
        assertThat(started()).isZero();
        warm(5);
        assertThat(started()).isEqualTo(5);
        cluster.run(Duration.ofMinutes(5));
        cluster.kill(writer);
        assertThat(cluster.settle().writers()).hasSize(1).doesNotContain(restarted, writer);
    }

    @Test
    void aPartialCopyReplacesNoWholeOne() {
        String spare = PlannedCluster.name(4);
        cluster.start(spare);
        cluster.change(spare, node -> node.partial = true);
        cluster.planner.drain(restarted, true);
        cluster.run(Duration.ofMinutes(2));
        assertThat(cluster.copiesOn(restarted)).hasSize(5);
        assertThat(cluster.copiesOn(spare))
                .isNotEmpty()
                .allMatch(
                        shard -> cluster.layout().shards().get(shard).loading().contains(spare));
        cluster.change(spare, node -> node.partial = false);
        assertThat(cluster.settle().copiesOn(restarted)).isEmpty();
    }

    private void restartCold() {
        cluster.kill(restarted);
        cluster.settle().start(restarted, false);
        cluster.settle();
    }

    private void warm(int copies) {
        cluster.change(restarted, node -> {
            node.warm = true;
            node.coldCopies = IntStream.range(copies, 5)
                    .mapToObj(number -> new ShardId("a", number))
                    .toList();
        });
        cluster.settle();
    }

    private long started() {
        return cluster.settle().layout().shards().values().stream()
                .filter(shard -> !shard.loading().contains(restarted))
                .count();
    }
}
