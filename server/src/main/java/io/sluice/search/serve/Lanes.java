package io.sluice.search.serve;

import io.sluice.load.LoadMeter;
import io.sluice.memory.MemoryBudget;
import java.time.Duration;

/**
 * The threads that search. Cheap and costly searches queue apart, so neither waits behind the other. Replication has threads of
 * its own, and these run at a lower priority than those.
 */
public record Lanes(Lane cheap, Lane costly, LoadMeter load) implements AutoCloseable {
    public static Lanes forProcessors(int processors, MemoryBudget budget) {
        int threads = Math.max(1, processors - processors / 8);
        int costlyThreads = Math.max(1, processors * 3 / 4);
        Lane cheap = new Lane("cheap", threads, Math.max(1, threads / 2), 64 * threads, Duration.ofMillis(25), budget);
        Lane costly = new Lane("costly", costlyThreads, 0, 4 * costlyThreads, Duration.ofMillis(100), budget);
        IdleCores idle = new IdleCores(cheap, costly, costlyThreads);
        cheap.helpedBy(idle);
        costly.helpedBy(idle);
        return new Lanes(cheap, costly, new LoadMeter(processors, cheap.meter(), costly.meter(), System::nanoTime));
    }

    @Override
    public void close() {
        cheap.close();
        costly.close();
    }
}
