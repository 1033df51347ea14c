package io.sluice.warmup;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.sluice.http.Vertxes;
import io.sluice.memory.MemoryBudget;
import io.sluice.rest.RestResponse;
import io.sluice.rest.RestServer;
import io.sluice.rest.Route;
import io.sluice.security.Role;
import io.sluice.security.Security;
import io.sluice.security.Users;
import io.sluice.transport.AddressBook;
import io.sluice.transport.Vetting;
import io.sluice.transport.tcp.TcpTransport;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpResponseExpectation;
import io.vertx.core.net.TrustOptions;
import java.io.Closeable;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Puts HTTP, TLS and the transport between a rehearsal and its stage, or the first two before a replay's routes. It listens on loopback, on ports of its own. On a secure
 * node those need the cluster's certificate, or a password that never leaves this process.
 */
final class LoopbackNetwork implements Closeable {
    private static final String LOOPBACK = "127.0.0.1";
    private static final String USER = "rehearsal";

    /** Every client connects anew to a node that has restarted, and a cold handshake takes tens of milliseconds. */
    private static final int REQUESTS_PER_CONNECTION = 64;

    private final Deque<Closeable> parts = new ArrayDeque<>();
    private final String password = UUID.randomUUID().toString();
    private final String authorization = Security.basicAuthorization(USER, password);
    private final Context loop;
    private final HttpClient client;
    private final AtomicInteger requests = new AtomicInteger();

    LoopbackNetwork(ScratchNode scratchNode, @Nullable Security security) throws IOException {
        this(scratchNode.routes(), scratchNode.cluster(), MemoryBudget.UNLIMITED, security);
    }

    LoopbackNetwork(List<Route> routes, MemoryBudget memory, @Nullable Security security) throws IOException {
        this(routes, null, memory, security);
    }

    private LoopbackNetwork(
            List<Route> routes, @Nullable SingleNodeCluster cluster, MemoryBudget memory, @Nullable Security security)
            throws IOException {
        Vertx vertx = Vertxes.start(new VertxOptions().setEventLoopPoolSize(2));
        parts.push(() -> vertx.close().await());
        try {
            if (cluster != null) connectNodes(vertx, cluster, security);
            RestServer server = RestServer.start(
                    vertx,
                    new RestServer.Options(LOOPBACK, 0, security, memory).lingering(Duration.ofMillis(1)),
                    security == null ? null : Users.only(USER, Role.WRITE, password),
                    routes,
                    new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
                    () -> true);
            parts.push(server::close);
            HttpClientOptions options =
                    new HttpClientOptions().setDefaultHost(LOOPBACK).setDefaultPort(server.port());
            // The node's certificate need not name loopback.
            if (security != null)
                options.setSsl(true)
                        .setVerifyHost(false)
                        .setTrustOptions(TrustOptions.wrap(security.trustManagers()[0]));
            loop = vertx.getOrCreateContext();
            client = vertx.createHttpClient(options);
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(parts);
            throw e;
        }
    }

    private void connectNodes(Vertx vertx, SingleNodeCluster cluster, @Nullable Security security) {
        AddressBook addresses = new AddressBook();
        TcpTransport other = new TcpTransport(
                vertx, SingleNodeCluster.OTHER, LOOPBACK, 0, addresses, Vetting.NONE, security, MemoryBudget.UNLIMITED);
        parts.push(other::close);
        addresses.put(SingleNodeCluster.OTHER, LOOPBACK + ":" + other.port());
        TcpTransport own = new TcpTransport(
                vertx, cluster.localNode(), LOOPBACK, 0, addresses, Vetting.NONE, security, MemoryBudget.UNLIMITED);
        parts.push(own::close);
        cluster.connect(own, other);
        parts.push(cluster::disconnect);
    }

    /** Waits for the answer's body, and throws unless it is a success. Any thread may call it. */
    byte[] send(WarmUpRequests.Request request) {
        String uri = request.params().entrySet().stream()
                .map(param -> param.getKey() + "=" + encoded(param.getValue()))
                .collect(Collectors.joining("&", "/" + encoded(request.index()) + "/_" + request.route() + "?", ""));
        boolean last = requests.incrementAndGet() % REQUESTS_PER_CONNECTION == 0;
        CompletableFuture<Buffer> answer = new CompletableFuture<>();
        loop.runOnContext(_ -> client.request(HttpMethod.POST, uri)
                .compose(opened -> exchange(opened, request.body(), last))
                .onComplete(answer::complete, answer::completeExceptionally));
        return answer.orTimeout(ScratchNode.PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .join()
                .getBytes();
    }

    /** No name or preference that it is given has a space, which a path would need written otherwise. */
    private static String encoded(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8);
    }

    private Future<Buffer> exchange(HttpClientRequest opened, String body, boolean last) {
        if (last) opened.putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
        return opened.putHeader(HttpHeaders.AUTHORIZATION, authorization)
                .putHeader(HttpHeaders.CONTENT_TYPE, RestResponse.JSON)
                .send(body)
                .expecting(HttpResponseExpectation.SC_OK)
                .compose(response -> response.body());
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(parts);
    }
}
