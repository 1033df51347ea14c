package io.sluice.membership;

import io.sluice.cluster.Registration;
import java.time.Duration;

/**
 * How one process takes part in the cluster.
 *
 * @param highestLevel the newest feature level at which this release can work
 * @param foundLevel what its bucket showed as it started. A new cluster begins at the highest
 * @param storeRps the store's cap on requests a second, for the whole cluster, or 0 for none
 * @param replaceAfter how long a node may be absent before its replicas are built elsewhere
 */
public record MemberSettings(
        Registration self, int highestLevel, int foundLevel, double storeRps, Duration replaceAfter) {}
