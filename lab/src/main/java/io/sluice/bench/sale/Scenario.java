package io.sluice.bench.sale;

import java.util.Locale;

/** The rows of the benchmark, in the order in which they run. The last two change the layout for good. */
public enum Scenario {
    STARVED,
    STUTTER,
    FROZEN,
    STARVED_WRITER,
    SLOW_STORE,
    OVERLOAD,
    SLOW_GROUP,
    ZONE,
    ZONE_AFTER_RESTART,
    RAMP,
    HOT_GROUP,
    SALE;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
