package io.sluice.transport.tcp;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.sluice.security.FileWatch;
import io.sluice.security.Security;
import io.sluice.transport.Transport;
import io.vertx.core.Vertx;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** TLS in which both ends show a certificate from the cluster's authority. Netty does it with BoringSSL. */
final class MutualTls implements AutoCloseable {
    private record Ends(SslContext calling, SslContext called, X509TrustManager trust) {}

    private final AtomicReference<Ends> ends = new AtomicReference<>();
    private final AtomicInteger loads = new AtomicInteger();
    private final Map<Channel, SslHandler> callers = new ConcurrentHashMap<>();
    private final FileWatch certificates;

    /** New connections use the certificates that the folder has then, and resume no session from before a change. */
    MutualTls(Vertx vertx, Security security) {
        certificates = security.watchCertificates(() -> {
            ends.set(load(vertx, security));
            loads.incrementAndGet();
            callers.forEach(
                    (channel, tls) -> EventLoops.run(channel.eventLoop(), () -> closeUnlessTrusted(channel, tls)));
        });
    }

    /** It rises when the certificates change. Callers then move to new connections, so that a replacement cuts off no call. */
    int loads() {
        return loads.get();
    }

    @Override
    public void close() {
        certificates.close();
    }

    private static Ends load(Vertx vertx, Security security) {
        try {
            KeyManagerFactory keys = security.keyCertOptions().getKeyManagerFactory(vertx);
            // A node proves its name in its greeting, and all nodes have one certificate.
            return new Ends(
                    build(
                            SslContextBuilder.forClient().keyManager(keys).endpointIdentificationAlgorithm(null),
                            security),
                    build(SslContextBuilder.forServer(keys).clientAuth(ClientAuth.REQUIRE), security),
                    (X509TrustManager) security.trustManagers()[0]);
        } catch (Exception e) {
            throw new IllegalArgumentException("cannot use the key in " + security.identityFile(), e);
        }
    }

    private static SslContext build(SslContextBuilder end, Security security) throws SSLException {
        return end.trustManager(security.trustManagers()[0])
                .protocols("TLSv1.3")
                .build();
    }

    /** @param calledNode null at the called end. By that name a caller resumes the session of an earlier connection */
    SslHandler handler(ByteBufAllocator buffers, @Nullable String calledNode, Transport.Lane lane) {
        Executor handshake = Handshakes.forConnectionIn(lane);
        Ends now = Objects.requireNonNull(ends.get());
        if (calledNode != null) return now.calling().newHandler(buffers, calledNode, 1, handshake);
        SslHandler tls = now.called().newHandler(buffers, handshake);
        tls.handshakeFuture().addListener(done -> {
            if (!done.isSuccess()) return;
            Channel channel = tls.handshakeFuture().getNow();
            callers.put(channel, tls);
            channel.closeFuture().addListener(_ -> callers.remove(channel));
            if (!now.equals(ends.get())) closeUnlessTrusted(channel, tls);
        });
        return tls;
    }

    private void closeUnlessTrusted(Channel channel, SslHandler tls) {
        try {
            Certificate[] chain = tls.engine().getSession().getPeerCertificates();
            Objects.requireNonNull(ends.get())
                    .trust()
                    .checkClientTrusted(Arrays.copyOf(chain, chain.length, X509Certificate[].class), "UNKNOWN");
        } catch (CertificateException | SSLException _) {
            channel.close();
        }
    }
}
