package io.sluice.script.library;

import io.sluice.script.runtime.Run;
import java.util.Date;

/** The clock and random numbers. Both come from the run, so that a script that has to run again does the same. */
public final class ClockAndRandom {
    private ClockAndRandom() {}

    @Static(Math.class)
    public static double random(Run run) {
        return run.random();
    }

    @Static(System.class)
    public static long currentTimeMillis(Run run) {
        return run.nowMillis();
    }

    @Static(value = Date.class, name = Member.NEW)
    @SuppressWarnings("JavaUtilDate")
    public static Date today(Run run) {
        return new Date(run.nowMillis());
    }
}
