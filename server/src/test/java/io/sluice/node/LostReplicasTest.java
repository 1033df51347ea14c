package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout;
import io.sluice.cluster.plan.PlannedCluster;
import io.sluice.id.ShardId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LostReplicasTest {
    private static final ShardId SHARD = new ShardId("a", 0);

    private final LostReplicas lost = new LostReplicas();

    @Test
    void aReplicaThatNoNodeCanReplaceStaysLost() {
        PlannedCluster cluster = new PlannedCluster(2, 0).index("a", 1, 1);
        cluster.run(Duration.ofSeconds(30));
        assertThat(review(cluster.layout())).isFalse();
        cluster.kill(cluster.layout().shards().get(SHARD).replicas().getFirst());
        for (int minute = 0; minute < 30; minute++) {
            cluster.run(Duration.ofSeconds(minute == 0 ? 5 : 60));
            assertThat(review(cluster.layout())).isTrue();
        }
        assertThat(cluster.layout().shards().get(SHARD).replicas()).isEmpty();
        assertThat(review(cluster.index("a", 1, 0).layout())).isFalse();
    }

    @Test
    void aLoneNodeHasLostNone() {
        PlannedCluster cluster = new PlannedCluster(1, 0).index("a", 1, 1);
        cluster.run(Duration.ofSeconds(30));
        assertThat(review(cluster.layout())).isFalse();
    }

    private boolean review(Layout layout) {
        return lost.review(layout, List.of(SHARD));
    }
}
