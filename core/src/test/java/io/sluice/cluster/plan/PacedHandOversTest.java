package io.sluice.cluster.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout.Assignment;
import io.sluice.id.ShardId;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A shard takes no writes while it is handed over, so it must not wait in a long line at its successor. */
class PacedHandOversTest {
    private static final int SHARDS = 600;

    private final PlannedCluster cluster = new PlannedCluster(4, 0).index("a", SHARDS, 1);
    private final String writer = cluster.writers().iterator().next();
    private Map<ShardId, Assignment> before = cluster.layout().shards();
    private long mostAtOnce;

    @Test
    void aWriterThatReturnsGetsItsPrimariesInBatches() {
        cluster.kill(writer);
        cluster.run(Duration.ofSeconds(5));
        cluster.invariant = this::countHandOvers;
        cluster.start(writer);
        cluster.settle().assertHealthy();

        assertThat(cluster.writers()).hasSize(1);
        assertThat(mostAtOnce).isBetween(32L, 100L);
    }

    @Test
    void aWriterThatStopsGivesThemAwayInBatches() {
        cluster.invariant = this::countHandOvers;
        cluster.terminate(writer);

        assertThat(cluster.primariesOn(writer)).isEmpty();
        assertThat(mostAtOnce).isBetween(32L, 100L);
    }

    /** Its process ends after 30 s in any case, and a failover would leave the outcome of writes unknown. */
    @Test
    void aWriterThatStopsHasGivenThemAllAwayInTimeThoughItsSuccessorsAreSlow() {
        cluster.planner.onLeaving(writer);
        // None of them reports a takeover any more.
        cluster.running.clear();
        cluster.run(Duration.ofSeconds(20));

        assertThat(cluster.primariesOn(writer)).isEmpty();
    }

    private void countHandOvers() {
        Map<ShardId, Assignment> earlier = before;
        before = cluster.layout().shards();
        before.entrySet().stream()
                .filter(shard -> !Objects.equals(
                        shard.getValue().primary(), earlier.get(shard.getKey()).primary()))
                .map(Map.Entry::getValue)
                .filter(Assignment::handOver)
                .collect(Collectors.groupingBy(Assignment::primary, Collectors.counting()))
                .forEach((_, count) -> mostAtOnce = Math.max(mostAtOnce, count));
    }
}
