package io.sluice.bench.sale;

import java.util.List;

/**
 * What is sent each second.
 *
 * @param aimed costly searches, each of one of the {@code aimedShards} of the short listings
 */
public record Demand(double routed, double searchBox, double updates, double aimed, List<Integer> aimedShards) {
    Demand times(double searchFactor, double updateFactor) {
        return new Demand(routed * searchFactor, searchBox * searchFactor, updates * updateFactor, aimed, aimedShards);
    }

    Demand aiming(double perSecond, List<Integer> shards) {
        return new Demand(routed, searchBox, updates, perSecond, shards);
    }

    double searches() {
        return routed + searchBox + aimed;
    }
}
