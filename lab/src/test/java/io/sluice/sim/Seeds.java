package io.sluice.sim;

import java.util.stream.LongStream;

/** The schedules that a simulation on {@link SimThreads} runs. */
final class Seeds {
    static final long FIRST = Long.getLong("sim.first", 0);

    private Seeds() {}

    /**
     * Schedules that run side by side meet at the JVM's own locks, which can change their course. So the usual ones run in turn, and
     * only a search with {@code -Dsim.count} takes all cores.
     */
    static LongStream of(long count) {
        LongStream seeds = LongStream.range(FIRST, FIRST + count);
        return System.getProperty("sim.count") == null ? seeds : seeds.parallel();
    }
}
