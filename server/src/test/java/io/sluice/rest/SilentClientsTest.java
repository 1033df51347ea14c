package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.sluice.http.Vertxes;
import io.sluice.json.Json;
import io.sluice.memory.MemoryBudget;
import io.sluice.metrics.Metrics;
import io.sluice.security.Role;
import io.sluice.security.Security;
import io.sluice.security.SecurityFiles;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SilentClientsTest {
    private static final int MAX_CONNECTIONS = 16;
    private static final String WHOLE = "POST /work HTTP/1.1\r\nHost: x\r\n\r\n";

    private final Vertx vertx = Vertxes.start();
    private final MemoryBudget budget = new MemoryBudget(1 << 24);
    private final List<Socket> sockets = new ArrayList<>();
    private final RestServer server = RestServer.start(
            vertx,
            new RestServer.Options("127.0.0.1", 0, null, budget, Duration.ZERO, MAX_CONNECTIONS),
            List.of(Route.named("work", Role.WRITE)
                    .on("POST", "/work")
                    .body()
                    .to(_ -> CompletableFuture.completedFuture(RestResponse.ok(Json.object())))),
            Metrics.newRegistry(),
            () -> true);

    SilentClientsTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        for (Socket socket : sockets) socket.close();
        server.close();
        vertx.close().await();
    }

    @Test
    void connectionsThatWereNeverServedGiveWayToNewOnes() throws IOException {
        Socket user = open("");
        assertThat(ask(user, WHOLE)).startsWith("HTTP/1.1 200");
        for (int i = 0; i < 4 * MAX_CONNECTIONS; i++)
            assertThat(ask(open(""), "GET /_ready HTTP/1.1\r\nHost: x\r\n\r\n")).startsWith("HTTP/1.1 200");
        assertThat(ask(user, WHOLE)).startsWith("HTTP/1.1 200");
    }

    @Test
    void headersAndBodiesThatNeverComeHaveADeadlineAndAnIdleUserHasNone() throws IOException {
        Socket user = open("");
        assertThat(ask(user, WHOLE)).startsWith("HTTP/1.1 200");
        List<Socket> noHeaders = List.of(open(""), open("POST /work HTTP/1.1\r\nHo"));
        List<Socket> noBody = List.of(
                open("POST /work HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\n"),
                open("POST /work HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n"));

        for (Socket socket : noBody) assertThat(ask(socket, "")).startsWith("HTTP/1.1 408");
        for (Socket socket : noHeaders)
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        assertThat(ask(user, WHOLE)).startsWith("HTTP/1.1 200");
    }

    @Test
    void aClientThatSendsAheadAndReadsNothingIsCutOffAtOnceAndItsRoomComesBack() throws IOException {
        assertThat(probeWithoutReading()).succeedsWithin(Duration.ofSeconds(25));

        int fewEnough = 3 * Pipelining.SHARE;
        Socket next = open("");
        for (int round = 0; round < 5; round++) {
            next.getOutputStream().write(WHOLE.repeat(fewEnough).getBytes(StandardCharsets.UTF_8));
            for (int i = 0; i < fewEnough; i++) assertThat(ask(next, "")).startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void tooManyHeadersAreRefusedBeforeTheyEndHoweverShort() throws IOException {
        Socket user = open("");
        for (int i = 0; i < 3; i++)
            assertThat(ask(user, headWith(RestServer.MAX_HEADERS - 1) + "\r\n")).startsWith("HTTP/1.1 200");
        Socket flood = open(headWith(RestServer.MAX_HEADERS + 1));
        flood.setSoTimeout(20_000);
        assertThat(new String(flood.getInputStream().readNBytes(12), StandardCharsets.UTF_8))
                .endsWith(" 431");
    }

    @Test
    void aChunkOrTrailerThatCannotBeReadGetsAnAnswer() throws IOException {
        String begun = """
                POST /work HTTP/1.1\r
                Host: x\r
                Content-Type: application/json\r
                Transfer-Encoding: chunked\r
                \r
                2\r
                {}\r
                """;
        assertThat(ask(open(""), begun + "0\r\n" + "a:\r\n".repeat(RestServer.MAX_HEADERS) + "\r\n"))
                .startsWith("HTTP/1.1 431");
        assertThat(ask(open(""), begun + "zz\r\n")).startsWith("HTTP/1.1 400");
    }

    @Test
    void handshakesThatNeverEndGiveWayToNewOnes(@TempDir Path folder) throws IOException {
        Security security = SecurityFiles.generate(folder.resolve("security"), List.of());
        var options = new RestServer.Options("127.0.0.1", 0, security, budget, Duration.ZERO, MAX_CONNECTIONS);
        try (RestServer secured = RestServer.start(vertx, options, List.of(), Metrics.newRegistry(), () -> true)) {
            for (int i = 0; i <= MAX_CONNECTIONS; i++)
                sockets.add(new Socket(InetAddress.getLoopbackAddress(), secured.port()));
            // A handshake is given up after 10 s in any case.
            sockets.getFirst().setSoTimeout(8_000);
            sockets.getFirst().getInputStream().readAllBytes();
            for (Socket socket : sockets) socket.close();
        }
    }

    @Test
    void requestsThatAreSentAheadCountByTheirHeaders() {
        assertThat(staysOpenWithAShareOfRequests(10)).isTrue();
        assertThat(staysOpenWithAShareOfRequests(RestServer.MAX_HEADERS)).isFalse();
    }

    private static boolean staysOpenWithAShareOfRequests(int headers) {
        EmbeddedChannel channel = new EmbeddedChannel(new Pipelining(1).newCounter());
        HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
        request.headers().add("a", Collections.nCopies(headers, ""));
        for (int i = 0; i < Pipelining.SHARE && channel.isOpen(); i++)
            channel.pipeline().fireChannelRead(request);
        return channel.isOpen();
    }

    @Test
    void aRequestThatCannotBeReadGetsAnErrorLikeAnyOther() throws IOException {
        String text = "a".repeat((16 << 10) + 1);
        assertThat(ask(open(""), "GET /" + text)).contains(" 414 ", "root_cause", "16384");
        assertThat(ask(open(""), "GET / HTTP/1.1\r\nA: " + text)).contains(" 431 ", "root_cause", "16384");
        assertThat(ask(open(""), "nonsense\r\n")).contains(" 400 ", "root_cause");
        for (String header : List.of("Authorization: Basic c2VjcmV0\1", "Authorization Basic c2VjcmV0:"))
            assertThat(ask(open(""), "GET / HTTP/1.1\r\n" + header + "\r\n\r\n"))
                    .contains(" 400 ", "prohibited character")
                    .doesNotContain("c2VjcmV0");
    }

    private static String headWith(int moreHeaders) {
        return "POST /work HTTP/1.1\r\nHost: x\r\n" + "a:\r\n".repeat(moreHeaders);
    }

    /** Completes once the server has closed the connection. */
    private CompletableFuture<Void> probeWithoutReading() throws IOException {
        Socket deaf = new Socket();
        sockets.add(deaf);
        deaf.setReceiveBufferSize(1024);
        deaf.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.port()));
        byte[] probes = "GET /_ready HTTP/1.1\r\nHost: x\r\n\r\n".repeat(900).getBytes(StandardCharsets.UTF_8);
        return CompletableFuture.runAsync(() -> assertThatIOException().isThrownBy(() -> {
            while (true) deaf.getOutputStream().write(probes);
        }));
    }

    private Socket open(String start) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
        sockets.add(socket);
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(start.getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    /** Reads to the first closing brace, which ends each short answer here. */
    private static String ask(Socket socket, String request) throws IOException {
        socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
        StringBuilder answer = new StringBuilder();
        for (int next; (next = socket.getInputStream().read()) >= 0 && next != '}'; ) answer.append((char) next);
        return answer.toString();
    }
}
