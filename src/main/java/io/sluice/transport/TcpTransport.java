package io.sluice.transport;

import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The {@link Transport} over TCP. */
public final class TcpTransport implements Transport, AutoCloseable {
    /** Listens at once. */
    public TcpTransport(
            Vertx vertx,
            String localNode,
            String bindHost,
            int port,
            AddressBook addresses,
            @Nullable SSLContext tls) {}

    public int port() {
        throw new UnsupportedOperationException();
    }

    public long bytesSent(Lane lane) {
        throw new UnsupportedOperationException();
    }

    public long bytesReceived(Lane lane) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<byte[]> call(String node, Action action, byte[] request, Duration timeout) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void register(Action action, Handler handler) {}

    @Override
    public void close() {}
}
