package io.sluice.cluster.plan;

import static io.sluice.cluster.plan.PlannedCluster.name;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.id.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SearchOnlyNodesTest {
    private PlannedCluster cluster = new PlannedCluster(12, 3).index("i", 16, 3);

    private List<String> addSearchers(int count) {
        List<String> names = IntStream.range(2_000, 2_000 + count)
                .mapToObj(PlannedCluster::name)
                .toList();
        cluster.searchOnly.addAll(names);
        names.forEach(cluster::start);
        cluster.settle().assertHealthy();
        return names;
    }

    @Test
    void theSearchNodesDoubleAndShrinkAgainAndNothingElseMoves() {
        cluster = new PlannedCluster(300, 3).index("i", 400, 3);
        var before = cluster.layout().shards();
        Set<String> writers = cluster.writers();
        List<String> searchers = addSearchers(225);
        assertThat(cluster.writers()).isEqualTo(writers);
        assertThat(cluster.copySets()).hasSize(75).allMatch(copies -> copies.size() == 7);
        assertThat(searchers).allMatch(node -> cluster.share(node) >= 2);
        assertThat(writers).allMatch(node -> cluster.share(node) >= 14);

        searchers.forEach(cluster::kill);
        cluster.run(Duration.ofSeconds(62));
        assertThat(cluster.layout().nodes()).hasSize(300);
        before.forEach((shard, was) ->
                assertThat(cluster.layout().shards().get(shard).copies()).isEqualTo(was.copies()));
    }

    @Test
    void theyGoToTheGroupThatIsSearchedHardest() {
        List<ShardId> hot = cluster.primariesOn(List.copyOf(cluster.writers()).getLast());
        hot.forEach(shard -> cluster.setTraits(shard, new FakeReplication.Traits(1 << 20, 1, 0)));
        cluster.run(Duration.ofSeconds(30));
        for (String searcher : addSearchers(2))
            assertThat(cluster.copiesOn(searcher)).containsExactlyInAnyOrderElementsOf(hot);
    }

    @Test
    void noneLeadsEvenIfNoOtherNodeIsLeft() {
        addSearchers(3);
        IntStream.range(0, 12).forEach(node -> cluster.kill(name(node)));
        assertThat(cluster.settle().writers()).isEmpty();
    }

    @Test
    void aNewControllerChangesNothing() {
        addSearchers(4);
        var before = cluster.layout();
        cluster.elect(name(0), before);
        cluster.run(Duration.ofSeconds(90));
        assertThat(cluster.layout().shards()).isEqualTo(before.shards());
        assertThat(cluster.layout().nodes()).isEqualTo(before.nodes());
    }

    @Test
    void oneCanBeDrainedButItsCopiesCannotBeMoved() {
        String searcher = addSearchers(1).getFirst();
        ShardId shard = cluster.copiesOn(searcher).iterator().next();
        String primary = cluster.layout().shards().get(shard).primary();
        assertThatThrownBy(() -> cluster.planner.move(shard, primary, searcher)).hasMessageContaining("search-only");
        cluster.planner.drain(searcher, true);
        assertThat(cluster.settle().copiesOn(searcher)).isEmpty();
    }

    @Test
    void nodesMayChangeTheirPartAtAnyRestart() {
        for (int seed = 0; seed < 30; seed++) {
            cluster = new PlannedCluster(12, 3).index("i", 16, 2);
            Random random = new Random(seed);
            for (int restart = 0; restart < 12; restart++) {
                String node = name(3 + random.nextInt(9));
                cluster.kill(node);
                cluster.run(Duration.ofMillis(random.nextInt(500)));
                if (!cluster.searchOnly.remove(node)) cluster.searchOnly.add(node);
                cluster.start(node);
                if (random.nextInt(4) == 0) cluster.elect(name(0), cluster.layout());
                cluster.run(Duration.ofMillis(100 + random.nextInt(2_000)));
                assertThat(cluster.writers()).as("seed %d", seed).noneMatch(cluster.searchOnly::contains);
            }
            cluster.run(Duration.ofSeconds(60));
            cluster.settle().assertHealthy();
            assertThat(cluster.searchOnly)
                    .as("seed %d", seed)
                    .noneMatch(node -> cluster.copiesOn(node).isEmpty());
        }
    }
}
