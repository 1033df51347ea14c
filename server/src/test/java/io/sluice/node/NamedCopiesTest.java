package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.id.ShardId;
import io.sluice.index.LocalCopies;
import io.sluice.shard.Freshness;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NamedCopiesTest {
    private record ProvenAgo(long millis) implements LocalCopies {
        @Override
        public ProvenView acquire(ShardId shard) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Freshness freshness(ShardId shard) {
            return () -> millis;
        }

        @Override
        public CompletableFuture<Void> awaitSeqNo(ShardId shard, long seqNo) {
            throw new UnsupportedOperationException();
        }
    }

    @ParameterizedTest
    @CsvSource({"500, 501, 500", "500, 499, 10001", "0, -1, 10001", "20000, -1, 20000"})
    void aProofCountsOnlyIfNoTwinCanHaveConfirmedARefreshSince(long proofAge, long soleFor, long expected) {
        LocalCopies copies = new NamedCopies(new ProvenAgo(proofAge), () -> soleFor);
        assertThat(copies.freshness(new ShardId("items", 0)).ageMillis()).isEqualTo(expected);
    }
}
