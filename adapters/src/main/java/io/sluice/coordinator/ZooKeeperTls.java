package io.sluice.coordinator;

import io.sluice.security.Security;
import java.util.Map;

/** ZooKeeper's settings for mutual TLS, which are the same for clients, servers and peers but for their prefix. */
final class ZooKeeperTls {
    private ZooKeeperTls() {}

    static Map<String, String> settings(String prefix, Security security) {
        return Map.of(
                prefix + "keyStore.location", security.identityFile().toString(),
                prefix + "keyStore.type", "PEM",
                prefix + "trustStore.location", security.authorityFile().toString(),
                prefix + "trustStore.type", "PEM",
                prefix + "clientAuth", "need",
                // Every process shows the same certificate, so a host name would add nothing.
                prefix + "hostnameVerification", "false");
    }
}
