package io.sluice.bench.sale;

import java.util.List;

/**
 * What is sent each second.
 *
 * @param aimed costly searches, each of one of the {@code aimedShards} of the short listings
 */
public record SaleDemand(double routed, double searchBox, double updates, double aimed, List<Integer> aimedShards) {
    SaleDemand times(double searchFactor, double updateFactor) {
        return new SaleDemand(
                routed * searchFactor, searchBox * searchFactor, updates * updateFactor, aimed, aimedShards);
    }

    SaleDemand aiming(double perSecond, List<Integer> shards) {
        return new SaleDemand(routed, searchBox, updates, perSecond, shards);
    }

    double searches() {
        return routed + searchBox + aimed;
    }
}
