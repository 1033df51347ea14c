package io.sluice.sim.load;

/** Ways to gather a whole-catalog search. All but the first leave out the round that fetches hits, so that they compare alike. */
enum Gathering {
    AS_SHIPPED,
    DIRECT,
    /** The gatherer calls one node in each section of groups, always the same, and that one calls the section's replicas. */
    TWO_LEVELS,
    /** Searches are passed to a fifth of the writers, which send their calls of 10 ms to one node together. */
    HUBS
}
