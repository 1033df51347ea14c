package io.sluice.bench.measure;

import java.util.Locale;

/** What is timed. Latencies run from the instant at which the request was due, whenever it was sent. */
public enum Timing {
    FRESHNESS,
    /** The same markers, without waiting for the node that the run holds back on purpose. */
    HEALTHY_FRESHNESS,
    ACK,
    /** The bulks of 500 from one seller. They are in {@link #ACK} too. */
    ACK_FEED,
    /** From a write to a shard being due until the next acknowledgment by that shard. */
    WRITE_GAP,
    ROUTED,
    FEW,
    CATALOG,
    /** This and the next three are routed searches, by kind. */
    TEXT,
    FILTER_SORT,
    FACET,
    LOOKUP,
    /** Searches that got a 429. */
    REFUSED,
    /** How long a search, answered or not, waited for one of the generator's connections. Its latency includes that. */
    CONNECTION_WAIT,
    /** How long after it was due the generator got to a request. */
    GENERATOR_DELAY;

    String key() {
        return name().toLowerCase(Locale.ROOT);
    }
}
