package io.sluice.blob.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashSet;
import java.util.Set;
import org.apache.hc.client5.http.impl.InMemoryDnsResolver;
import org.junit.jupiter.api.Test;

final class StoreAddressesTest {
    @Test
    void eachAddressIsDialledFirstBySomeConnection() throws UnknownHostException {
        InetAddress[] all = {InetAddress.ofLiteral("127.0.0.1"), InetAddress.ofLiteral("127.0.0.2")};
        InMemoryDnsResolver names = new InMemoryDnsResolver();
        names.add("store", all);
        Set<InetAddress> first = new HashSet<>();
        for (int connection = 0; connection < 100; connection++) {
            InetAddress[] order = new StoreAddresses(names).resolve("store");
            assertThat(order).containsExactlyInAnyOrder(all);
            first.add(order[0]);
        }
        assertThat(first).containsExactlyInAnyOrder(all);
    }
}
