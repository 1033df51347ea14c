package io.sluice.control;

import io.sluice.option.Arguments.MistakeException;
import io.sluice.security.Security;
import io.sluice.transport.HostAndPort;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How one node takes part in the cluster.
 *
 * @param transportAddress the {@code host:port} at which other nodes reach it, which need not be the one it binds
 * @param coordinators a ZooKeeper connect string
 * @param storeRps the store's cap on requests a second, for the whole cluster, or 0 for none
 * @param replaceAfter how long a node may be absent before its replicas are built elsewhere
 */
public record ClusterSettings(
        String name,
        String zone,
        String httpUrl,
        String transportAddress,
        String coordinators,
        double storeRps,
        Duration replaceAfter,
        @Nullable Security security) {
    public ClusterSettings {
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}")) {
            throw new MistakeException(
                    "a node name is 1 to 64 letters, digits, dots, dashes or underscores, and starts with a letter or digit: ["
                            + name + "]");
        }
        HostAndPort.parse(transportAddress);
        if (!(storeRps >= 0)) throw new MistakeException("the store's request cap must be 0 or more, was " + storeRps);
        if (replaceAfter.isNegative())
            throw new MistakeException("the time before an absent node is replaced is negative");
    }
}
