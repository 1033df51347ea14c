package io.sluice.client;

import io.sluice.option.Arguments.MistakeException;
import java.net.URI;
import java.util.List;

/** One server. {@link Topology} or {@link Liveness} keeps its health current. */
public final class Endpoint {
    final String host;
    final int port;
    final boolean tls;
    volatile boolean up = true;

    private final URI url;

    public Endpoint(URI url) {
        boolean bare = url.getRawUserInfo() == null
                && (url.getPath() == null || url.getPath().length() <= 1);
        if (url.getHost() == null || !bare || !List.of("http", "https").contains(String.valueOf(url.getScheme()))) {
            throw new MistakeException("a URL is http://HOST:PORT or https://HOST:PORT, with no user or path");
        }
        this.url = url;
        this.host = url.getHost();
        this.tls = url.getScheme().equals("https");
        int defaultPort = tls ? 443 : 80;
        this.port = url.getPort() > 0 ? url.getPort() : defaultPort;
    }

    @Override
    public String toString() {
        return url.toString();
    }
}
