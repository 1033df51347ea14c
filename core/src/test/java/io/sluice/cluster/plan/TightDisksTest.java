package io.sluice.cluster.plan;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.cluster.Layout;
import io.sluice.cluster.plan.FakeReplication.Traits;
import io.sluice.id.ShardId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Eight groups with one large shard each, and some small ones. A disk takes one large shard, and is full with two. */
class TightDisksTest {
    private static final int NODES = 32;
    private static final long LARGE_BYTES = 10_200_000_000L;
    private static final long SMALL_BYTES = 190_000_000;

    private final PlannedCluster cluster =
            new PlannedCluster(NODES, 3).index("small", 43, 3).index("large", 8, 3);

    TightDisksTest() {
        cluster.bucket.usableDiskBytes = 25_100_000_000L;
        cluster.bucket.largestFileBytes = 3_200_000_000L;
        for (ShardId shard : cluster.layout().shards().keySet())
            cluster.setTraits(shard, new Traits(isLarge(shard) ? LARGE_BYTES : SMALL_BYTES, 0, 0));
        cluster.settle();
    }

    @Test
    void largeShardsThatShareAGroupGoToTheGroupsThatHaveNone() {
        List<String> crowded = copiesOf(large(4));
        copiesOf(large(7)).subList(1, 4).forEach(node -> cluster.disks.get(node).remove(large(7)));
        cluster.disks.get(copiesOf(large(3)).getFirst()).remove(large(3));
        crowded.forEach(node -> cluster.disks.get(node).add(large(node.equals(crowded.getLast()) ? 3 : 7)));
        restartWithout(List.of());

        cluster.run(ofMinutes(3));

        assertAtRestWithNoFullDisk();
        assertThat(cluster.copySets()).hasSize(8);
    }

    /** No node has room for the copies of those that stay away. */
    @ParameterizedTest
    @CsvSource({"1,true", "2,true", "3,false", "4,false"})
    void aRestartWithoutAQuarterOfTheNodesFillsNoDiskAndTheirReturnRestoresEveryCopy(int seed, boolean allRestart) {
        List<String> nodes = new ArrayList<>(cluster.running.keySet());
        Collections.shuffle(nodes, new Random(seed));
        List<String> away = nodes.subList(0, NODES / 4);
        cluster.invariant = this::assertNoFullDisk;
        restartWithout(away);
        cluster.run(ofMinutes(3));

        if (allRestart) restartWithout(List.of());
        else away.forEach(cluster::start);
        cluster.run(ofMinutes(4));

        assertAtRestWithNoFullDisk();
    }

    @Test
    void shardsThatAreOnNoDiskAreRebuiltWhereThereIsRoom() {
        for (int number : List.of(1, 2)) {
            List<String> emptied = copiesOf(large(number));
            emptied.forEach(node -> cluster.disks.get(node).remove(large(number)));
        }
        // The group with the fewest shards is not one with room.
        copiesOf(large(0)).forEach(node -> cluster.disks.get(node).removeIf(shard -> !isLarge(shard)));
        cluster.invariant = this::assertNoFullDisk;
        restartWithout(List.of());

        cluster.run(ofMinutes(3));

        assertAtRestWithNoFullDisk();
    }

    @Test
    void aLostNodesCopyGoesToAnEmptyDiskLikeItsOwn() {
        String lost = copiesOf(large(0)).getLast();
        cluster.kill(lost);
        cluster.run(ofMinutes(2));
        cluster.disks.get(lost).clear();
        cluster.start(lost);

        cluster.run(ofMinutes(1));

        assertAtRestWithNoFullDisk();
    }

    /** A known issue: below feature level 4 copies do not tell their largest file, so the whole shard is taken for it. */
    @Test
    void belowLevelFourAnEmptyDiskSeemsTooSmallForThatCopy() {
        cluster.bucket.largestFileBytes = 0;

        assertThatThrownBy(this::aLostNodesCopyGoesToAnEmptyDiskLikeItsOwn)
                .as("an expected failure. If it is fixed, take it off the known issues")
                .isInstanceOf(AssertionError.class);
    }

    private void restartWithout(List<String> away) {
        List<String> nodes = IntStream.range(0, NODES)
                .mapToObj(PlannedCluster::name)
                .filter(node -> !away.contains(node))
                .toList();
        cluster.stopAll(nodes.getFirst());
        nodes.forEach(cluster::start);
    }

    private void assertAtRestWithNoFullDisk() {
        assertNoFullDisk();
        cluster.assertHealthy();
        Layout rested = cluster.layout();
        cluster.run(ofMinutes(5));
        assertThat(cluster.layout().shards()).isEqualTo(rested.shards());
    }

    private void assertNoFullDisk() {
        assertThat(cluster.running.keySet())
                .filteredOn(node -> Group.count(cluster.disks.get(node), TightDisksTest::isLarge) > 1)
                .as("nodes with two large shards")
                .isEmpty();
    }

    private List<String> copiesOf(ShardId shard) {
        return cluster.layout().shards().get(shard).copies();
    }

    private static ShardId large(int number) {
        return new ShardId("large", number);
    }

    private static boolean isLarge(ShardId shard) {
        return shard.indexUuid().equals("large");
    }
}
