package io.sluice.membership;

import io.sluice.cluster.Registration;
import io.sluice.format.Roll;
import java.time.Duration;

/**
 * How one process takes part in the cluster.
 *
 * @param lowestLevel the oldest feature level at which this release can work
 * @param highestLevel the newest
 * @param foundLevel what its bucket showed as it started. A new cluster begins at the highest
 * @param storeRps the store's cap on requests a second, for the whole cluster, or 0 for none
 * @param replaceAfter how long a node may be absent before its replicas are built elsewhere
 */
public record MemberSettings(
        Registration self, int lowestLevel, int highestLevel, int foundLevel, double storeRps, Duration replaceAfter) {
    public MemberSettings {
        if (lowestLevel < Roll.FIRST_LEVEL || highestLevel < lowestLevel)
            throw new IllegalArgumentException("no feature levels lie from " + lowestLevel + " to " + highestLevel);
    }
}
