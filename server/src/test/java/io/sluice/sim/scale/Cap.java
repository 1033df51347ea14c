package io.sluice.sim.scale;

import io.sluice.sim.World;

/** The store's limit on requests, across all clients. As in the standard store it allows one second of burst. */
final class Cap {
    private final World world;
    private double perSecond;
    private double tokens;
    private long filledAt;

    Cap(World world, double perSecond) {
        this.world = world;
        this.perSecond = perSecond;
        this.tokens = perSecond;
    }

    void set(double requestsPerSecond) {
        perSecond = requestsPerSecond;
    }

    boolean admits() {
        tokens = Math.min(perSecond, tokens + (double) (world.now() - filledAt) * perSecond / 1_000);
        filledAt = world.now();
        if (tokens < 1) return false;
        tokens--;
        return true;
    }
}
