package io.sluice.cluster.plan;

import static io.sluice.cluster.plan.FakeReplication.INDEXED_BYTES_A_SECOND;
import static io.sluice.cluster.plan.FakeReplication.SHARD_BYTES;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout;
import io.sluice.cluster.plan.FakeReplication.Traits;
import io.sluice.id.ShardId;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each node has two processors. */
class FeedSpreadTest {
    private PlannedCluster cluster = start(4, 8, 3, 3_000);

    @ParameterizedTest
    @CsvSource({"4,3", "8,3", "13,3", "12,2", "12,1"})
    void aFeedIsSpreadAndGatheredWithNothingCopied(int shards, int replicas) {
        cluster = start(4, shards, replicas, 3_000);
        Set<String> writer = cluster.writers();
        int downloads = cluster.bucket.downloads;

        feed(5, 0);
        cluster.run(ofSeconds(20));
        assertThat(cluster.running.keySet())
                .allSatisfy(node -> assertThat(cluster.primariesOn(node)).hasSizeBetween(shards / 4, shards / 4 + 1));
        Layout spread = cluster.layout();
        cluster.run(ofMinutes(5));
        assertThat(cluster.layout()).isEqualTo(spread);

        feed(0.3, 0);
        cluster.run(ofSeconds(20));
        assertThat(cluster.writers()).isEqualTo(writer);
        assertThat(cluster.bucket.downloads).isEqualTo(downloads);
        assertThat(cluster.bucket.seals).isZero();
    }

    @Test
    void aFeedThatTheWriterKeepsUpWithMovesNothingAndNorDoesABurst() {
        Layout before = cluster.layout();
        feed(0.9, 0);
        cluster.run(ofMinutes(2));
        feed(5, 0);
        cluster.run(ofSeconds(4));
        feed(0, 0);
        cluster.run(ofMinutes(1));
        assertThat(cluster.layout()).isEqualTo(before);
    }

    @ParameterizedTest
    @CsvSource({"4,0.05,2", "6,0.05,3", "8,0.05,3", "8,0.3,2"})
    void enoughMembersAreKeptForSearches(int shards, double searched, int writers) {
        cluster = start(4, shards, 3, 3_000);
        feed(0, searched);
        cluster.run(ofMinutes(10));
        feed(5, searched);
        cluster.invariant = () -> assertThat(cluster.writers()).hasSizeLessThanOrEqualTo(writers);
        cluster.run(ofMinutes(2));
        assertThat(cluster.writers()).hasSize(writers);
    }

    @Test
    void searchesComeFirst() {
        feed(5, 0);
        cluster.run(ofSeconds(20));
        assertThat(cluster.writers()).hasSize(4);
        feed(5, 0.6);
        cluster.run(ofMinutes(1));
        assertThat(cluster.writers()).hasSize(1);
        cluster.invariant = () -> assertThat(cluster.writers()).hasSize(1);
        cluster.run(ofMinutes(5));
    }

    @Test
    void onlyAsManyGroupsSpreadAsTheCapAffords() {
        // Three groups need 54 requests a second, and each that is spread 54 more.
        cluster = start(12, 12, 3, 200);
        feed(15, 0);
        cluster.invariant = () -> assertThat(cluster.writers()).hasSizeLessThanOrEqualTo(6);
        cluster.run(ofMinutes(2));
        assertThat(cluster.writers()).hasSize(6);
    }

    /** Under a feed no moment is good for a hand-over, and a new primary's first report may come ten seconds after it. */
    @Test
    void lateHandOversAreNotTakenForTheEndOfTheFeed() {
        cluster.running.keySet().forEach(node -> cluster.change(node, it -> it.backlog = true));
        feed(5, 0);
        for (int second = 0; second < 60 && cluster.writers().size() == 1; second++) cluster.run(ofSeconds(1));
        feed(0, 0);
        cluster.invariant = () -> assertThat(cluster.writers()).hasSize(4);
        cluster.run(ofSeconds(9));
        feed(5, 0);
        cluster.run(ofMinutes(1));
    }

    @ParameterizedTest
    @CsvSource({"0,4", "0.05,3"})
    void aNewControllerGoesOnWithIt(double searched, int writers) {
        feed(5, searched);
        cluster.run(ofSeconds(20));
        cluster.invariant = () -> assertThat(cluster.writers()).hasSize(writers);
        cluster.elect(PlannedCluster.name(3), cluster.layout());
        cluster.run(ofMinutes(1));
    }

    @ParameterizedTest
    @CsvSource({"0,4", "0.05,3"})
    void aLostNodeOrControllerLeavesEveryShardAPrimaryAndAllAreGatheredInTheEnd(double searched, int writers) {
        feed(5, searched);
        cluster.run(ofSeconds(20));
        String lost = PlannedCluster.name(2);
        cluster.kill(lost);
        cluster.run(ofSeconds(10));
        assertThat(cluster.layout().shards().values())
                .allSatisfy(placed -> assertThat(placed.primary()).isNotNull().isNotEqualTo(lost));
        cluster.start(lost);
        cluster.elect(PlannedCluster.name(1), cluster.layout());
        cluster.run(ofMinutes(1));
        assertThat(cluster.writers()).hasSize(writers);
        feed(0, searched);
        cluster.run(ofMinutes(1));
        assertThat(cluster.writers()).hasSize(1);
    }

    private static PlannedCluster start(int nodes, int shards, int replicas, double cap) {
        PlannedCluster started = new PlannedCluster(nodes, 3);
        started.cap = cap;
        started.elect(PlannedCluster.name(0), started.layout());
        return started.index("a", shards, replicas);
    }

    /** The first is in multiples of what one node can index, and the second a share of all processors. */
    private void feed(double nodesWorth, double searched) {
        List<ShardId> shards = List.copyOf(cluster.layout().shards().keySet());
        for (ShardId shard : shards) {
            cluster.bucket.feeds.put(shard, Math.round(nodesWorth * INDEXED_BYTES_A_SECOND / shards.size()));
            cluster.setTraits(
                    shard, new Traits(SHARD_BYTES, searched * 2 * cluster.running.size() / shards.size(), 60));
        }
    }
}
