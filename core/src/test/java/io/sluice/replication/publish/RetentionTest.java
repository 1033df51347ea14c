package io.sluice.replication.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.format.Keys;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class RetentionTest {
    private static final ShardId SHARD = new ShardId("index", 0);
    private static final long GRACE = 1_000;
    private static final String OLD = Keys.segment(SHARD, 1, 0);
    private static final String FIRST = Keys.segment(SHARD, 2, 0);
    private static final String SECOND = Keys.segment(SHARD, 2, 1);

    private final Retention retention = new Retention(2, GRACE);

    @Test
    void anObjectGoesOnlyAfterBothTheGracePeriodAndEveryCopy() {
        publish(1, 0, FIRST, Keys.pack("w", 3));
        publish(2, 500, SECOND, Keys.pack("w", 4));

        retention.advance(id(2), 500 + GRACE - 1);
        assertThat(retention.garbage(Set.of())).isEmpty();
        retention.advance(id(1), 100 * GRACE);
        assertThat(retention.garbage(Set.of())).isEmpty();
        assertThat(retention.oldestPack()).isEqualTo(3);

        retention.advance(id(2), 100 * GRACE);
        assertThat(retention.garbage(Set.of())).containsExactly(FIRST);
        assertThat(retention.oldestPack()).isEqualTo(4);
        retention.onDeleted(List.of(FIRST));
        assertThat(retention.garbage(Set.of())).isEmpty();
    }

    @Test
    void anOrphanStaysWhileACopyIsInAnEarlierTermOrACheckpointMayStillUseIt() {
        retention.onFound(OLD);
        retention.onFound(SECOND);
        publish(1, 0, FIRST);
        retention.onFound(FIRST);

        retention.advance(new CheckpointId(1, 99), GRACE);
        assertThat(retention.garbage(Set.of())).isEmpty();

        retention.advance(id(1), GRACE);
        assertThat(retention.garbage(Set.of(SECOND))).containsExactly(OLD);
    }

    @Test
    void aShardSettlesWhenNoHeldCheckpointUsesAnInheritedPack() {
        assertThat(retention.settled()).isFalse();
        retention.onPublished(id(1), Set.of(Keys.pack("predecessor", 0)), "w", true, 0);
        publish(2, 0, FIRST);

        retention.advance(id(1), GRACE);
        assertThat(retention.settled()).isFalse();
        assertThat(retention.oldestPack()).isEqualTo(Retention.NO_PACK);

        retention.advance(id(2), GRACE);
        assertThat(retention.settled()).isTrue();
    }

    private void publish(long number, long now, String... keys) {
        retention.onPublished(id(number), Set.of(keys), "w", false, now);
    }

    private static CheckpointId id(long number) {
        return new CheckpointId(2, number);
    }
}
