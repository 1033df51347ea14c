package io.sluice.teststore.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.sluice.teststore.fault.Fate.Mishap;
import io.sluice.teststore.protocol.S3Operation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultInjectorTest {
    private final AtomicLong nanos = new AtomicLong();

    @ParameterizedTest
    @CsvSource({"STANDARD, 30, 150, 20, 100", "SLOW, 100, 200, 60, 100"})
    void latenciesHaveThePublishedPercentiles(
            LatencyModel latency, long writeP50, long writeP99, long readP50, long readP99) {
        FaultInjector faults = new FaultInjector(latency, 0, 1, nanos::get);
        for (boolean write : new boolean[] {true, false}) {
            long[] micros = LongStream.range(0, 100_000)
                    .map(_ -> faults.decide("a", write ? S3Operation.PUT_OBJECT : S3Operation.GET_OBJECT, List.of("k"))
                                    .latency()
                                    .toNanos()
                            / 1000)
                    .sorted()
                    .toArray();
            assertThat(micros[50_000]).isCloseTo(1_000 * (write ? writeP50 : readP50), withinPercentage(3));
            assertThat(micros[99_000]).isCloseTo(1_000 * (write ? writeP99 : readP99), withinPercentage(3));
        }
    }

    @Test
    void capAllowsOneSecondOfBurstAndRefusalsUseNoQuota() {
        FaultInjector faults = new FaultInjector(LatencyModel.NONE, 100, 1, nanos::get);
        assertThat(admitted(faults, "a")).isEqualTo(100);
        nanos.addAndGet(500_000_000);
        assertThat(admitted(faults, "a")).isEqualTo(50);
        nanos.addAndGet(60_000_000_000L);
        assertThat(admitted(faults, "a")).isEqualTo(100);
        faults.setShare(0.25);
        nanos.addAndGet(1_000_000_000);
        assertThat(admitted(faults, "a")).isEqualTo(25);
    }

    @Test
    void aClientsOwnCapLeavesTheRestToOthers() throws IOException {
        FaultInjector faults = new FaultInjector(LatencyModel.NONE, 100, 1, nanos::get);
        faults.replace(rules("{\"rps\":200,\"rules\":[{\"clients\":[\"a\"],\"rps\":10}]}"));
        assertThat(admitted(faults, "a")).isEqualTo(10);
        assertThat(admitted(faults, "b")).isEqualTo(190);
    }

    @Test
    void aSeedReplaysItsFaultsAtTheirRate() throws IOException {
        assertThat(mishaps(7)).isEqualTo(mishaps(7)).isNotEqualTo(mishaps(8));
        assertThat(Collections.frequency(mishaps(7), Mishap.ERROR)).isCloseTo(1000, withinPercentage(10));
    }

    private List<Mishap> mishaps(long seed) throws IOException {
        FaultInjector faults = new FaultInjector(LatencyModel.NONE, 0, seed, nanos::get);
        faults.replace(rules("{\"errorRate\":0.1,\"lostReplyRate\":0.1}"));
        return Stream.generate(() ->
                        faults.decide("a", S3Operation.PUT_OBJECT, List.of("k")).mishap())
                .limit(10_000)
                .toList();
    }

    private static List<FaultRule> rules(String json) throws IOException {
        return FaultRule.parse(json.getBytes(StandardCharsets.UTF_8));
    }

    private static long admitted(FaultInjector faults, String client) {
        return Stream.generate(() -> faults.decide(client, S3Operation.GET_OBJECT, List.of("k")))
                .limit(1000)
                .filter(fate -> fate.mishap() == Mishap.NONE)
                .count();
    }
}
