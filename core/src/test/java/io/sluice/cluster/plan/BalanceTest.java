package io.sluice.cluster.plan;

import static io.sluice.cluster.plan.PlannedCluster.name;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout;
import io.sluice.cluster.plan.FakeReplication.Traits;
import io.sluice.id.ShardId;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Placement by load. An ordinary shard has 1 GB, 0.4 cores of searches and 60 writes a second. */
class BalanceTest {
    private static final long GB = 1L << 30;
    private static final Traits ORDINARY = new Traits(GB, 0.4, 60);

    private PlannedCluster cluster = start(12, 16);

    @Test
    void underEvenLoadNothingMoves() {
        Layout before = cluster.layout();
        cluster.run(ofMinutes(20));
        assertThat(cluster.layout()).isEqualTo(before);
    }

    /** Code starts three times as slow, and each node compiles at its own pace. Each measurement is off by a sixth or so. */
    @ParameterizedTest
    @CsvSource({"12,16", "48,64", "300,400"})
    void norDoesItWhileNodesWarmUpAndTheirCostsWaver(int nodes, int shards) {
        cluster = start(nodes, shards);
        int downloads = cluster.bucket.downloads;
        SplittableRandom random = new SplittableRandom(1);
        double[] halfLives = random.doubles(nodes, 15, 60).toArray();
        for (int second = 0; second < 900; second += 5) {
            for (int node = 0; node < nodes; node++) {
                double coldness = 1 + 2 * Math.pow(0.5, second / halfLives[node]);
                cluster.setSpeed(name(node), Math.exp(0.15 * random.nextGaussian()) / coldness);
            }
            cluster.run(ofSeconds(5));
        }
        assertThat((cluster.bucket.downloads - downloads) / 4)
                .as("shards moved")
                .isZero();
    }

    @Test
    void aGroupOfHotShardsIsSharedOutWithinFiveMinutesAndThenLeftAlone() {
        firstGroup().forEach(shard -> cluster.setTraits(shard, new Traits(GB / 8, 1, 60)));
        assertThat(worst(this::searchCores)).isGreaterThan(1.7);
        cluster.invariant = () -> cluster.layout()
                .shards()
                .keySet()
                .forEach(shard -> assertThat(cluster.servingCopies(shard)).isGreaterThanOrEqualTo(4));
        cluster.run(ofMinutes(5));
        assertThat(worst(this::searchCores)).isLessThan(1.25);
        Layout balanced = cluster.layout();
        cluster.run(ofMinutes(30));
        assertThat(cluster.layout()).isEqualTo(balanced);
    }

    @Test
    void aGroupWithRoomToSpareIsLeftHeavyButOneWithoutIsEvenedOutInFull() {
        cluster.layout().shards().keySet().forEach(shard -> cluster.setTraits(shard, new Traits(GB / 8, 0.01, 20)));
        List<ShardId> hot = firstGroup();
        hot.forEach(shard -> cluster.setTraits(shard, new Traits(GB / 2, 0.3, 80)));
        Layout before = cluster.layout();
        cluster.run(ofMinutes(10));
        assertThat(cluster.layout()).isEqualTo(before);

        hot.forEach(shard -> cluster.setTraits(shard, new Traits(GB / 8, 0.5, 20)));
        cluster.run(ofMinutes(5));
        assertThat(worst(this::searchCores)).isLessThan(1.2);
    }

    @Test
    void aGroupWhoseWriterAnswersWhatItsReplicasDeclineIsRelievedThoughItsProcessorsSeemIdle() {
        cluster.layout().shards().keySet().forEach(shard -> cluster.setTraits(shard, new Traits(GB / 8, 0.01, 20)));
        for (ShardId shard : firstGroup()) {
            cluster.bucket.spilledShares.put(shard, 0.15);
            cluster.setTraits(shard, new Traits(GB / 8, 0.33, 20));
        }
        assertThat(worst(this::searchCores)).isGreaterThan(2.8);

        cluster.run(ofMinutes(2));

        assertThat(worst(this::searchCores)).isLessThan(1.2);
    }

    @Test
    void aGroupOnStarvedHostsGivesUpShardsThoughOneOfItsNodesIsAside() {
        cluster = start(48, 64);
        List<String> nodes = copiesOf(new ShardId("a", 0));
        int before = firstGroup().size();
        nodes.subList(1, 3).forEach(name -> cluster.change(name, node -> node.processors = 1));
        cluster.setSlow(nodes.get(1), true);

        cluster.run(ofMinutes(5));

        assertThat(cluster.primariesOn(nodes.getFirst())).hasSizeBetween(3, before - 1);
    }

    @Test
    void aBurstShorterThanTheCopyingMovesNothing() {
        cluster.layout().shards().keySet().forEach(shard -> cluster.setTraits(shard, new Traits(100 * GB, 0.4, 60)));
        Layout before = cluster.layout();
        ShardId hot = firstGroup().getFirst();
        cluster.setTraits(hot, new Traits(100 * GB, 4, 600));
        cluster.run(ofMinutes(10));
        cluster.setTraits(hot, new Traits(100 * GB, 0.4, 60));
        cluster.run(ofMinutes(30));
        assertThat(cluster.layout()).isEqualTo(before);
    }

    @Test
    void aHotShardIsLentReplicasThatOutlastTheControllerAndAreTakenBack() {
        ShardId hot = firstGroup().getFirst();
        cluster.setTraits(hot, new Traits(GB, 6, 60));
        cluster.run(ofMinutes(5));
        List<String> copies = copiesOf(hot);
        assertThat(copies)
                .hasSizeGreaterThan(5)
                .filteredOn(cluster.writers()::contains)
                .hasSize(1);
        assertThat(worst(this::searchCores)).isLessThan(1.4);

        cluster.elect(name(5), cluster.layout());
        cluster.run(ofMinutes(3));
        assertThat(copiesOf(hot)).isEqualTo(copies);

        cluster.setTraits(hot, ORDINARY);
        cluster.run(ofMinutes(15));
        cluster.settle().assertHealthy();
    }

    @Test
    void loansKeepToTheRequestBudget() {
        cluster = start(48, 64);
        cluster.setTraits(firstGroup().getFirst(), new Traits(GB, 500, 60));
        cluster.cap = 380;
        cluster.elect(name(5), cluster.layout());
        cluster.run(ofMinutes(10));
        // Twelve groups need 216 requests a second, and each loan 2.
        assertThat(cluster.layout().shards().values().stream()
                        .mapToInt(shard -> shard.copies().size() - 4)
                        .sum())
                .isEqualTo(6);
    }

    @Test
    void aLostLenderOrAnOperatorsMoveEndsTheLoan() {
        ShardId hot = firstGroup().getFirst();
        List<String> own = copiesOf(hot);
        cluster.setTraits(hot, new Traits(GB, 6, 60));
        cluster.run(ofMinutes(3));
        String lender = copiesOf(hot).stream()
                .filter(node -> !own.contains(node))
                .findFirst()
                .orElseThrow();
        cluster.kill(lender);
        assertThat(cluster.settle().layout().shards().get(hot).copies()).doesNotContain(lender);

        cluster.start(lender);
        cluster.planner.move(hot, own.getFirst(), own.getLast());
        cluster.run(ofMinutes(3));
        assertThat(copiesOf(hot)).startsWith(own.getLast()).containsExactlyInAnyOrderElementsOf(own);
    }

    @Test
    void unevenShardsAreEvenedOutAFewAtATimeAndStayThroughARestart() {
        cluster = start(120, 160);
        SplittableRandom random = new SplittableRandom(1);
        for (ShardId shard : cluster.layout().shards().keySet()) {
            double size = Math.exp(0.4 * random.nextGaussian());
            cluster.setTraits(shard, new Traits((long) (size * GB), 0.4 * size, 60 * size));
        }
        assertThat(worst(this::bytes)).isGreaterThan(1.35);
        int downloads = cluster.bucket.downloads;
        cluster.invariant = () -> assertThat(cluster.layout().shards().values())
                .filteredOn(shard -> shard.copies().size() > 4)
                .hasSizeLessThanOrEqualTo(4);
        cluster.run(ofMinutes(10));
        assertThat(worst(this::bytes)).isLessThan(1.21);
        assertThat(cluster.bucket.downloads - downloads).isLessThan(160 * 4 / 8);

        Set<Set<String>> placed = cluster.copySets();
        downloads = cluster.bucket.downloads;
        cluster.stopAll(name(0));
        cluster.disks.keySet().forEach(cluster::start);
        cluster.run(ofMinutes(5));
        assertThat(cluster.copySets()).isEqualTo(placed);
        assertThat(cluster.bucket.downloads).isEqualTo(downloads);
    }

    @Test
    void aNodeThatIsFirstBackFromAFullRestartIsNotGivenEveryShard() {
        Set<Set<String>> placed = cluster.copySets();
        int downloads = cluster.bucket.downloads;
        cluster.stopAll(name(0));
        cluster.start(name(0));
        cluster.run(ofSeconds(10));
        for (int number = 1; number < 12; number++) cluster.start(name(number));
        cluster.settle().assertHealthy();
        assertThat(cluster.copySets()).isEqualTo(placed);
        assertThat(cluster.bucket.downloads).isEqualTo(downloads);
    }

    @Test
    void aNodeThatKeepsRestartingDoesNotHoldUpTheFirstPlacement() {
        cluster.stopAll(name(0));
        cluster.start(name(0));
        for (int restarts = 0; restarts < 15; restarts++) {
            cluster.start(name(1));
            cluster.run(ofSeconds(1));
            cluster.kill(name(1));
            cluster.run(ofSeconds(1));
        }
        assertThat(cluster.layout().shards().values()).hasSize(16).allMatch(shard -> shard.primary() != null);
    }

    @Test
    void aWriterWithMostOfTheWritesGivesSomeUp() {
        List<ShardId> written = firstGroup();
        written.forEach(shard -> cluster.setTraits(shard, new Traits(GB, 0.4, 600)));
        cluster.run(ofMinutes(5));
        assertThat(written.stream().collect(groupingBy(shard -> copiesOf(shard).getFirst(), counting())))
                .allSatisfy((_, count) -> assertThat(count).isEqualTo(2));
    }

    @ParameterizedTest
    @CsvSource({"24,2", "24,3", "48,3", "32,4"})
    void noZoneHoldsOverHalfAShardsCopiesEvenIfTheZonesJoinedInTurn(int nodes, int zones) {
        cluster = new PlannedCluster(1, zones).index("a", 2 * nodes, 3);
        for (int zone = 0; zone < zones; zone++) {
            for (int number = zone == 0 ? zones : zone; number < nodes; number += zones) cluster.start(name(number));
            cluster.run(ofSeconds(20));
        }
        cluster.run(ofMinutes(1));
        cluster.settle().assertHealthy();
        for (Set<String> copies : cluster.copySets()) {
            Map<String, Long> byZone = copies.stream()
                    .collect(groupingBy(
                            node -> cluster.layout().nodes().get(node).zone(), counting()));
            assertThat(byZone.values()).allMatch(count -> count <= 2);
        }
    }

    private static PlannedCluster start(int nodes, int shards) {
        PlannedCluster started = new PlannedCluster(nodes, 3).index("a", shards, 3);
        started.layout().shards().keySet().forEach(shard -> started.setTraits(shard, ORDINARY));
        return started;
    }

    private List<ShardId> firstGroup() {
        return cluster.primariesOn(copiesOf(new ShardId("a", 0)).getFirst());
    }

    private List<String> copiesOf(ShardId shard) {
        return cluster.layout().shards().get(shard).copies();
    }

    private double searchCores(String node) {
        return cluster.copiesOn(node).stream()
                .mapToDouble(shard -> cluster.bucket.traitsOf(shard).searchCores()
                        / (copiesOf(shard).size() - 1))
                .sum();
    }

    private double bytes(String node) {
        return cluster.copiesOn(node).stream()
                .mapToDouble(shard -> (double) cluster.bucket.traitsOf(shard).bytes())
                .sum();
    }

    /** The busiest replica node, against their mean. */
    private double worst(ToDoubleFunction<String> load) {
        Set<String> writers = cluster.writers();
        DoubleSummaryStatistics loads = cluster.running.keySet().stream()
                .filter(node -> !writers.contains(node))
                .mapToDouble(load)
                .summaryStatistics();
        return loads.getMax() / loads.getAverage();
    }
}
