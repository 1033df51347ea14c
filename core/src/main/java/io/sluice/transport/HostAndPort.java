package io.sluice.transport;

import java.net.InetSocketAddress;

/** A node's address as people write it: {@code host:port}, with an IPv6 host in brackets. */
public record HostAndPort(String host, int port) {
    public static HostAndPort parse(String address) {
        int colon = address.lastIndexOf(':');
        String port = address.substring(colon + 1);
        if (colon < 1 || !port.matches("[1-9][0-9]{0,4}") || Integer.parseInt(port) > 0xFFFF) {
            throw new IllegalArgumentException("expected host:port, got [" + address + "]");
        }
        return new HostAndPort(address.substring(0, colon), Integer.parseInt(port));
    }

    public InetSocketAddress unresolved() {
        return InetSocketAddress.createUnresolved(host, port);
    }
}
