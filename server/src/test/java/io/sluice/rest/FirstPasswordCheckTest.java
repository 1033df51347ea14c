package io.sluice.rest;

import static io.sluice.Waiting.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.Channel;
import io.sluice.http.VertxInternals;
import io.sluice.http.Vertxes;
import io.sluice.memory.MemoryBudget;
import io.sluice.metrics.Metrics;
import io.sluice.security.Role;
import io.sluice.security.Security;
import io.sluice.security.SecurityFiles;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.internal.VertxInternal;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import org.assertj.core.extractor.Extractors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that leave while a server hashes their password, which it has not seen before. */
class FirstPasswordCheckTest {
    private static final String WHOLE = "Content-Length: 2\r\n\r\n{}";

    private final MemoryBudget budget = new MemoryBudget(16 << 20);
    private final PrometheusMeterRegistry metrics = Metrics.newRegistry();
    private final List<String> written = new CopyOnWriteArrayList<>();
    private final Vertx vertx = Vertxes.start();
    private Security security;
    private RestServer server;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        security = SecurityFiles.generate(folder.resolve("security"), List.of());
        Route write = Route.named("write", Role.WRITE).on("PUT", "/doc").body().to(request -> {
            written.add(new String(request.body(), UTF_8));
            return CompletableFuture.completedFuture(RestResponse.empty(201));
        });
        var options = new RestServer.Options("127.0.0.1", 0, security, budget).lingering(Duration.ZERO);
        server = RestServer.start(vertx, options, List.of(write), metrics, () -> true);
    }

    @AfterEach
    void stop() {
        server.close();
        vertx.close().await();
    }

    @ParameterizedTest
    @ValueSource(strings = {WHOLE, "Transfer-Encoding: chunked\r\n\r\n1\r\n{\r\n1\r\n}\r\n0\r\n\r\n"})
    void aWholeWriteRunsToItsEnd(String body) throws IOException {
        sendAndLeave(security.authorization("write"), body, 201);
        assertThat(written).containsExactly("{}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Content-Length: 3\r\n\r\n{}",
                "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n",
                "Content-Length: 2\r\nExpect: 100-continue\r\n\r\n"
            })
    void aWriteThatWasCutShortIsDropped(String body) throws IOException {
        sendAndLeave(security.authorization("write"), body, 499);
        assertThat(written).isEmpty();
    }

    @Test
    void aWrongPasswordWritesNothing() throws IOException {
        sendAndLeave(Security.basicAuthorization("write", "wrong"), WHOLE, 401);
        assertThat(written).isEmpty();
    }

    @Test
    void aCloseJustAfterTheCheckDropsNoWriteEither() throws IOException {
        CompletableFuture<Boolean> hashing = holdHashing();
        try (Socket wire = connect()) {
            send(wire, security.authorization("write"), WHOLE);
            eventually(() -> assertThat(connections().values())
                    .singleElement()
                    .extracting("requestsUnderWay")
                    .hasToString("1"));
            Channel channel = VertxInternals.handlerOf(
                            (HttpConnection) connections().keySet().iterator().next())
                    .channel();
            // The loop's next tasks are then the verdict and the close, both ahead of the body.
            channel.eventLoop()
                    .submit(() -> {
                        hashing.complete(true);
                        CompletableFuture.runAsync(() -> {}, hasher()).join();
                        channel.pipeline().firstContext().close();
                    })
                    .syncUninterruptibly();
        }
        awaitEnd(201);
        assertThat(written).containsExactly("{}");
    }

    private void sendAndLeave(String authorization, String body, int countedStatus) throws IOException {
        CompletableFuture<Boolean> hashing = holdHashing();
        try (Socket wire = connect();
                Socket client = send(wire, authorization, body)) {
            // A full close with a session ticket unread would reset the connection, perhaps before the request is read.
            client.shutdownOutput();
            awaitCloseByServer(wire);
        } finally {
            hashing.complete(true);
        }
        awaitEnd(countedStatus);
    }

    private Socket connect() throws IOException {
        return new Socket(InetAddress.getLoopbackAddress(), server.port());
    }

    private Socket send(Socket wire, String authorization, String body) throws IOException {
        Socket client =
                security.clientContext().getSocketFactory().createSocket(wire, "127.0.0.1", server.port(), true);
        String head = "PUT /doc HTTP/1.1\r\nHost: here\r\nContent-Type: application/json\r\nAuthorization: ";
        client.getOutputStream().write((head + authorization + "\r\n" + body).getBytes(UTF_8));
        return client;
    }

    private CompletableFuture<Boolean> holdHashing() {
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        hasher().execute(released::join);
        return released;
    }

    private Executor hasher() {
        return (Executor) Extractors.byName("services.authenticator.hasher").apply(server);
    }

    private Map<?, ?> connections() {
        return (Map<?, ?>) Extractors.byName("connections.open").apply(server);
    }

    private void awaitEnd(int countedStatus) {
        eventually(() -> assertThat(metrics.scrape()).contains("status=\"" + countedStatus + "\""));
        eventually(() -> assertThat(budget.usedBytes()).isZero());
    }

    /** Also waits out that turn of its event loop, so that the news is queued ahead of the verdict on the password. */
    private void awaitCloseByServer(Socket wire) throws IOException {
        wire.setSoTimeout(90_000);
        wire.getInputStream().transferTo(OutputStream.nullOutputStream());
        ((VertxInternal) vertx)
                .nettyEventLoopGroup()
                .forEach(loop -> CompletableFuture.runAsync(() -> {}, loop).join());
    }
}
