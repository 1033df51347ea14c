package io.sluice.blob.s3;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Collections;
import org.apache.hc.client5.http.DnsResolver;

/**
 * Gives each new connection the store's addresses in an order of its own. The client dials them in order, so one silent address
 * would otherwise take every request, with its hedges and retries.
 */
record StoreAddresses(DnsResolver names) implements DnsResolver {
    @Override
    public InetAddress[] resolve(String host) throws UnknownHostException {
        InetAddress[] addresses = names.resolve(host).clone();
        Collections.shuffle(Arrays.asList(addresses));
        return addresses;
    }

    @Override
    public String resolveCanonicalHostname(String host) throws UnknownHostException {
        return names.resolveCanonicalHostname(host);
    }
}
