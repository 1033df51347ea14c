package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.ThreadFibers;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SeqNoWaitsTest {
    private static final ShardId SHARD = new ShardId("u", 0);
    private static final Duration LONG = Duration.ofSeconds(30);

    private volatile long applied = -1;

    @Test
    void aCrowdSharesOneFiberAndGoesOnOutsideIt() {
        Fibers fibers = new ThreadFibers();
        Set<Thread> watchers = ConcurrentHashMap.newKeySet();
        SeqNoWaits waits = new SeqNoWaits(fibers, (_, _) -> {
            watchers.add(Thread.currentThread());
            fibers.sleep(1);
            return applied;
        });
        List<CompletableFuture<Void>> crowd = IntStream.range(0, 1_000)
                .mapToObj(seqNo -> waits.add(SHARD, seqNo))
                .toList();
        CompletableFuture<Thread> goesOn = crowd.getFirst().thenApply(_ -> Thread.currentThread());
        applied = 499;
        assertThat(goesOn).succeedsWithin(LONG).isNotIn(watchers);
        assertThat(crowd.get(499)).succeedsWithin(LONG);
        assertThat(crowd.get(500)).isNotDone();
        applied = 999;
        assertThat(crowd.getLast()).succeedsWithin(LONG);
        assertThat(watchers).hasSize(1);
    }
}
