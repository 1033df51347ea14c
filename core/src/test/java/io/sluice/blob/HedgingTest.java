package io.sluice.blob;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

final class HedgingTest {
    private static final int REQUESTS = 20_000;

    private final Hedging hedging = new Hedging(0.05);

    @Test
    void theDelaySettlesWhereOnlyTheSlowestAreSentTwice() {
        Random random = new Random(1);
        assertThat(hedgesAmong(() -> random.nextLong(1_000))).isBetween(REQUESTS * 35 / 1_000, REQUESTS * 5 / 100 + 1);
        assertThat(hedging.delayMillis(0)).isBetween(700L, 1_200L);
    }

    @Test
    void aStoreThatIsSlowForAllGetsNoMoreThanTheShare() {
        assertThat(hedgesAmong(() -> Long.MAX_VALUE)).isLessThanOrEqualTo(REQUESTS * 5 / 100 + 1);
    }

    private int hedgesAmong(LongSupplier latencies) {
        int hedges = 0;
        for (int i = 0; i < REQUESTS; i++) {
            boolean slow = latencies.getAsLong() > hedging.delayMillis(0);
            hedging.observe(slow);
            if (slow && hedging.spendCredit()) hedges++;
        }
        return hedges;
    }
}
